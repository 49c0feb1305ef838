package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Settings;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Patience helps a reader behind a filter only if the items that pass it by are for it. */
class IdleReaderTest {
    private static final String SORTED = "filter<\"value == 0\">(m, out0) filter<\"value == 1\">(m, out1)";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "sync(in, m) " + SORTED + "|''",
                "sync(in, m) " + SORTED + "|in=0 m=0 out0=1 out1=2 rare=1",
                "fifo<9>(in, m) " + SORTED + "|''",
                "sync(in, m) xrouter(m, out0, out1)|''",
                "sync(in, m) xrouter(m, out0, out1)|in=1 m=1 out0=1 out1=1 rare=0",
                "sync(in, m) xrouter(m, out0, out1)|in=2 m=0 out0=1 out1=1 rare=0",
                "sync(in, m) xrouter(in, out0, out1)|in=1 m=0 out0=1 out1=1 rare=0",
                "sync(in, m) xrouter(m, out0, out1)|in=0 m=0 out0=1 out1=2 rare=1"
            })
    void itHoldsBackNoItemOfAnotherKind(String channels, String placement) {
        Lockstep cluster =
                patient("(in, out0, out1, rare) { filter<\"value == 2\">(m, rare) " + channels + " }", placement);
        serveInTurn(cluster, Service::item);
    }

    private static void serveInTurn(Lockstep cluster, IntFunction<Value> itemOfKind) {
        Service writer = cluster.open("in");
        List<Service> readers = Stream.of("out0", "out1").map(cluster::open).toList();
        cluster.open("rare").take();
        for (int turn = 0; turn < 10; turn++) {
            Service reader = readers.get(turn % 2);
            reader.take();
            cluster.run(200);
            writer.put(itemOfKind.apply(turn % 2));
            cluster.run(50);
            assertThat(reader.taken).hasSize(turn / 2 + 1);
            cluster.run(2000);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "filter<\"value == 2\">(m, rare) filter<\"value > 1\">(m, p) syncdrain(p, n)",
                "filter<\"value == 2\">(m, p) filter<\"value == 2\">(n, q) syncdrain(p, q) sync(p, rare)"
            })
    void itGetsTwoPartnersWhoseItemsRivalsTakeAtOnce(String channels) {
        for (String placement : List.of("", "in0=0 out0=0 in1=1 out1=1 m=2 n=2 rare=2")) {
            Lockstep cluster = patient(
                    "(in0, in1, out0, out1, rare) { xrouter(in0, m, out0) xrouter(in1, n, out1) " + channels + " }",
                    placement);
            List<Service> writers = Stream.of("in0", "in1").map(cluster::open).toList();
            Service rare = cluster.open("rare");
            rare.take();
            cluster.run(100);
            Stream.of("out0", "out1").map(cluster::open).forEach(rival -> rival.takeAll(20));
            for (int turn = 0; turn < 20; turn++) {
                cluster.run(200);
                writers.get(turn % 2).put(item(2));
            }
            assertThat(rare.taken).as(placement).hasSize(1);
        }
    }

    @Test
    void norDoesItBesideALargeItemThatWaitsForItsReader() {
        Lockstep cluster =
                sortingLargeItems("filter<\"value.kind == 0\">(m, out0) filter<\"value.kind == 1\">(m, out1)");
        Service writer = cluster.open("in");
        List<Service> readers = Stream.of("out0", "out1").map(cluster::open).toList();
        cluster.open("rare").take();
        for (int turn = 0; turn < 10; turn++) {
            writer.put(largeItem(turn % 2));
            cluster.run(500);
            Service reader = readers.get(turn % 2);
            reader.take();
            cluster.run(100);
            assertThat(reader.completions()).isEqualTo(turn / 2 + 1);
        }
    }

    @Test
    void norIfItWouldNeedOneOfTheWorkersForThatItem() {
        Lockstep cluster = sortingLargeItems(
                "filter<\"value.kind < 9\">(in, p) filter<\"value.kind < 8\">(in, q) syncdrain(p, q) xrouter(p, out0, out1)");
        serveInTurn(cluster, IdleReaderTest::largeItem);
    }

    private static Lockstep sortingLargeItems(String channels) {
        return patient(
                "(in, out0, out1, rare) { sync(in, m) filter<\"value.kind == 2\">(m, rare) " + channels + " }", "");
    }

    private static Value largeItem(int kind) {
        return Value.json("{\"kind\": %d, \"pad\": \"%s\"}".formatted(kind, "x".repeat(900_000)));
    }

    private static Lockstep patient(String definition, String placement) {
        return Lockstep.withPatience(Settings.DEFAULT.patienceMs(), definition, placement);
    }
}
