package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import dev.tidelock.sim.cluster.Change.Step;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Saved requests are served oldest first after failovers, full restarts and changes, whatever the leaders' clocks read. */
class SavedOrderTest {
    private static final String MERGER =
            "(a, b, c, low, out) { sync(a, m) sync(b, high) sync(m, high) sync(c, high) prioritymerger(high, low, out) }";
    private static final String PLAIN_MERGER = "(a, b, out) { sync(a, out) sync(b, out) }";
    private static final String TOGETHER = "a=0 b=0 c=0 m=0 high=0 low=0 out=0";
    private static final List<String> WRITERS = List.of("a", "b", "c");
    private static final long SECOND = 1000 * Clock.MILLISECOND;

    private final List<Value> sent = new ArrayList<>();
    private Lockstep cluster = new Lockstep(MERGER, TOGETHER);
    private boolean forwarded;

    static IntStream seeds() {
        return IntStream.range(0, 200);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void throughRandomEventsUnderRandomClocks(int seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        cluster = new Lockstep(MERGER, placement(random));
        cluster.clocks = random.split();
        for (int event = 0; event < 12; event++) {
            List<Integer> shards = new ArrayList<>(cluster.shards());
            Collections.shuffle(shards, random);
            switch (random.nextInt(6)) {
                case 0 -> cluster.elect(shards.getFirst());
                case 1 -> {
                    shards.forEach(shard -> cluster.host(shard).paused = true);
                    for (int shard : shards) {
                        cluster.run(random.nextInt(1000));
                        cluster.restart(shard);
                    }
                }
                case 2 -> {
                    Change change = cluster.change(MERGER, placement(random));
                    List<Step> steps = List.of(Step.values());
                    change.through(steps.get(random.nextInt(steps.size())));
                    put(WRITERS.get(random.nextInt(3)));
                    change.finish();
                }
                default -> put(WRITERS.get(random.nextInt(3)));
            }
            cluster.run(random.nextInt(300, 1500));
        }
        assertServedInOrder();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 185})
    void unsavedRequestsKeepTheirOrderHoweverSlowlyRepeatsAndOffersTravel(int seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        cluster = new Lockstep(
                "(a, b, c, low, out) { sync(a, m) sync(b, m) sync(m, high) sync(c, high) sync(high, out) sync(low, out) }",
                seed % 10 == 0 ? TOGETHER : placement(random));
        cluster.clocks = random.split();
        List<String> ports =
                random.ints(6, 0, seed % 20 == 0 ? 1 : 3).mapToObj(WRITERS::get).toList();
        ports.forEach(this::put);
        cluster.shards().forEach(shard -> cluster.host(shard).paused = true);
        cluster.run(3000);
        for (int shard : cluster.shards()) {
            cluster.restart(shard);
            cluster.host(shard).distance = random.nextInt(400);
        }
        List<Integer> numbers = new ArrayList<>(List.of(1, 2, 3, 4, 5, 6));
        Collections.shuffle(numbers, random);
        for (int number : numbers) {
            int waitedMillis = 3000 + 100 * (7 - number + numbers.indexOf(number));
            repeat(ports.get(number - 1), number, (waitedMillis - random.nextInt(800)) * Clock.MILLISECOND);
        }
        cluster.run(5000);
        cluster.shards().forEach(shard -> cluster.host(shard).distance = 0);

        assertServedInOrder();
    }

    @Test
    void thoughATimeWasOnceSlowOnItsWay() {
        cluster = new Lockstep(MERGER, "a=1 b=0 c=0 m=0 high=0 low=0 out=0");
        put("b");
        cluster.run(3000);
        cluster.host(0).distance = 400;
        cluster.elect(1);
        cluster.run(2000);
        cluster.host(0).distance = 0;
        cluster.run(1500);
        put("b");
        put("a");
        cluster.elect(1);

        assertServedInOrder();
    }

    @Test
    void thoughClocksHaveDriftedApart() {
        cluster = new Lockstep(MERGER, "a=1 b=0 c=2 m=3 high=0 low=0 out=0");
        cluster.host(1).driftPerMillion = 10_000;
        put("b");
        cluster.run(60_000);
        put("a");
        put("c");
        cluster.elect(1);
        cluster.elect(2);

        assertServedInOrder();
    }

    @Test
    void aRepeatPassesNoOlderRequestWhoseClientIsAway() {
        put("a");
        put("b");
        cluster.run(5000);
        cluster.elect(0);
        repeat("b", 2, 5 * SECOND);

        assertServedInOrder();
    }

    @Test
    void norDoesOneThatWasSentDuringTheOutage() {
        put("a");
        cluster.run(5000);
        cluster.elect(0);
        sent.add(item(2));
        repeat("b", 2, SECOND);

        assertServedInOrder();
    }

    @Test
    void aSavedRequestsRepeatTellsHowItStandsToAnUnsavedRival() {
        cluster = new Lockstep("(a, b, low, out) { prioritymerger(a, low, m) sync(m, out) sync(b, out) }", "");
        put("a");
        cluster.run(4000);
        put("b");
        cluster.run(1000);
        cluster.elect(0);
        repeat("b", 2, SECOND);
        repeat("a", 1, 5 * SECOND);

        assertServedInOrder();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a=0 b=0 low=0 m=0 out=0",
                "a=0 b=1 low=0 m=0 out=0",
                "a=1 b=0 low=1 m=1 out=0",
                "a=1 b=2 low=0 m=0 out=0"
            })
    void unsavedRivalsKeepTheirPlacesAroundASavedRequestThatIsNeverRepeated(String placement) throws IOException {
        cluster = new Lockstep("(a, b, low, out) { prioritymerger(a, low, m) sync(m, out) sync(b, out) }", placement);
        for (String port : List.of("b", "a", "b")) {
            put(port);
            cluster.run(900);
        }
        cluster.shards().forEach(shard -> cluster.host(shard).paused = true);
        cluster.run(10_000);
        for (int shard : cluster.shards()) {
            cluster.restart(shard);
        }
        sent.add(item(4));
        repeat("b", 4, 9 * SECOND);
        Service reader = cluster.open("out", "early");
        reader.take();
        cluster.run(2000);
        assertThat(reader.taken).containsExactly(sent.remove(1));

        repeat("b", 3, 13 * SECOND);
        repeat("b", 1, 15 * SECOND);
        assertServedInOrder();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a=0 b=0 low=0 m=0 out=0", "a=1 b=2 low=0 m=0 out=0"})
    void andAnOlderOneStaysAheadOfIt(String placement) {
        cluster = new Lockstep("(a, b, low, out) { prioritymerger(a, low, m) sync(m, out) sync(b, out) }", placement);
        for (String port : List.of("b", "a", "b")) {
            put(port);
            cluster.run(4900);
        }
        cluster.shards().forEach(cluster::elect);
        repeat("b", 3, 5 * SECOND);
        repeat("b", 1, 15 * SECOND);

        assertServedInOrder();
    }

    @Test
    void soDoesOneThatWasSentBehindAnotherAndItTakesOlderSavedRequestsAlong() {
        cluster = new Lockstep("(a, b, low, out) { prioritymerger(a, low, m) sync(m, out) sync(b, out) }", "");
        Service pipelining = cluster.open("a", "pipelining");
        pipelining.session.put(1, item(0), 3600 * SECOND);
        pipelining.session.put(2, item(2), 3600 * SECOND);
        put("a");
        cluster.open("out", "early").take();
        cluster.run(4000);
        sent.add(item(2));
        put("b");
        cluster.run(1000);
        cluster.elect(0);
        repeat("b", 3, SECOND);
        Service back = cluster.open("a", "pipelining");
        back.session.put(2, item(2), 3600 * SECOND);
        back.session.waited(2, 5 * SECOND);

        assertServedInOrder();
    }

    @Test
    void aChangeKeepsTheOrderOfForwardedRequestsAtPortsThatSaveNothing() {
        forwarded = true;
        changeAndRepeatTheYoungerWriter();

        assertServedInOrder();
    }

    @Test
    void aStreamsRequestGetsItsPlaceBackThereWhenItIsRepeated() {
        changeAndRepeatTheYoungerWriter();
        repeat("a", 1, 5400 * Clock.MILLISECOND);

        assertServedInOrder();
    }

    private void changeAndRepeatTheYoungerWriter() {
        cluster = new Lockstep(PLAIN_MERGER, "a=1 b=0 out=0");
        put("a");
        put("b");
        cluster.run(5000);
        cluster.change(PLAIN_MERGER, "a=2 b=0 out=0").finish();
        repeat("b", 2, 5 * SECOND);
        sent.add(item(3));
        repeat("b", 3, SECOND);
    }

    private static String placement(SplittableRandom random) {
        return "a=%d b=%d c=%d m=%d high=%d low=%d out=%d"
                .formatted(random.ints(7, 0, 6).boxed().toArray());
    }

    private void put(String port) {
        sent.add(item(sent.size() + 1L));
        repeat(port, sent.size(), 0);
    }

    private void repeat(String port, int number, long waitedNanos) {
        Service writer = cluster.open(port, "writer " + number);
        if (forwarded) {
            writer.session.identify(number);
        }
        writer.session.put(1, item(number), 3600 * SECOND);
        writer.session.waited(1, waitedNanos);
        cluster.run(100);
    }

    private void assertServedInOrder() {
        cluster.run(500);
        Service reader = cluster.open("out");
        for (int take = 0; take < sent.size(); take++) {
            reader.take();
            cluster.run(200);
        }
        assertThat(reader.taken).isEqualTo(sent);
    }
}
