package dev.tidelock.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import dev.tidelock.treo.Treo;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Histories of the example connectors in which hundreds of operations overlap, and each port has several clients. Set
 * the property {@code items} for longer ones.
 */
class LargeHistoriesTest {
    private static final int ITEMS = Integer.getInteger("items", 3000);
    private static final long GAP_NS = 1000;
    private static final int OVERLAP_NS = 200_000;

    private record Event(Operation op, String port, int item, String step, long timeNs) {}

    private final Random random = new Random(1);
    private final List<Event> events = new ArrayList<>();

    private static Connector example(String file, Map<String, String> params) {
        return Treo.compile(Path.of("..", "examples", file + ".treo"), List.of(), params);
    }

    private void put(String port, int item) {
        events.add(new Event(Operation.PUT, port, item, "p" + item, item * GAP_NS));
    }

    private void takeAtOnce(String port, int item) {
        events.add(new Event(Operation.TAKE, port, item, "p" + item, item * GAP_NS));
    }

    private void takeLater(String port, int item, int itemsLater) {
        events.add(new Event(Operation.TAKE, port, item, "t" + item, (item + itemsLater) * GAP_NS + 1));
    }

    private Findings check(Connector connector, int clients, IntConsumer journey) {
        events.clear();
        IntStream.range(0, ITEMS).forEach(journey);
        events.sort(Comparator.comparingLong(Event::timeNs));
        HistoryChecker checker = new HistoryChecker(Map.of("c", connector));
        Map<String, Long> seqs = new HashMap<>();
        for (Event event : events) {
            String client = event.port() + random.nextInt(clients);
            checker.add(new Call(
                    event.op(),
                    "c/" + event.port(),
                    client,
                    seqs.merge(client, 1L, Long::sum),
                    Value.json("{\"id\":" + event.item() + ",\"tonnes\":" + event.item() % 35 + "}"),
                    event.timeNs() - random.nextInt(OVERLAP_NS),
                    event.timeNs() + random.nextInt(OVERLAP_NS),
                    Outcome.COMPLETED,
                    event.step()));
        }
        // Readers leave takes behind when they stop.
        connector.ports().stream()
                .filter(port -> port.operation() == Operation.TAKE)
                .forEach(port -> checker.add(new Call(
                        Operation.TAKE,
                        "c/" + port.name(),
                        port.name() + 0,
                        Long.MAX_VALUE,
                        null,
                        0,
                        Call.NEVER,
                        Outcome.UNKNOWN,
                        null)));
        long startNs = System.nanoTime();
        Findings findings = checker.check();
        System.out.printf(
                "%d channels, %d calls, %d clients a port: %d ms%n",
                connector.channels().size(), checker.calls(), clients, (System.nanoTime() - startNs) / 1_000_000);
        return findings;
    }

    private void assertExplained(Connector connector, IntConsumer journey) {
        for (int clients : List.of(1, 3)) {
            assertThat(check(connector, clients, journey)).isEqualTo(new Findings(List.of(), List.of()));
        }
    }

    @Test
    void manifest() {
        assertExplained(example("quaymark/manifest", Map.of()), item -> {
            put("in", item);
            List.of("customs", "berth", "carrier").forEach(port -> takeAtOnce(port, item));
            takeLater("audit", item, 1023);
        });
    }

    @Test
    void dispatch() {
        assertExplained(example("quaymark/dispatch", Map.of()), item -> {
            int crane = 1 + random.nextInt(14);
            put("in", item);
            takeLater("crane[" + crane + "]", item, 200 + crane);
        });
    }

    @Test
    void gate() {
        assertExplained(example("quaymark/gate", Map.of()), item -> {
            put(List.of("east", "west", "north").get(random.nextInt(3)) + "[" + (1 + random.nextInt(13)) + "]", item);
            takeAtOnce("yard", item);
        });
    }

    @Test
    void berthing() {
        Connector berthing = example("quaymark/berthing", Map.of());
        assertExplained(berthing, item -> {
            put("in", item);
            takeAtOnce("berth[" + (1 + item % 5) + "]", item);
        });
        Findings skipped = check(berthing, 1, item -> {
            put("in", item);
            takeAtOnce("berth[" + (1 + (item < ITEMS / 2 ? item : item + 1) % 5) + "]", item);
        });
        assertThat(skipped.violations()).singleElement().asString().contains("step p" + ITEMS / 2);
    }

    @Test
    void bays() {
        assertExplained(example("hard/bays", Map.of("n", "25")), item -> {
            put("in", item);
            takeLater("out", item, random.nextInt(25));
        });
    }

    @Test
    void broadcast() {
        assertExplained(example("hard/broadcast", Map.of("n", "25")), item -> {
            put("in", item);
            IntStream.rangeClosed(1, 25)
                    .filter(_ -> random.nextInt(4) == 0)
                    .forEach(reader -> takeAtOnce("out[" + reader + "]", item));
        });
    }

    @Test
    void funnel() {
        assertExplained(example("hard/funnel", Map.of("n", "400")), item -> {
            put("in[" + (1 + random.nextInt(400)) + "]", item);
            takeAtOnce("out", item);
        });
    }
}
