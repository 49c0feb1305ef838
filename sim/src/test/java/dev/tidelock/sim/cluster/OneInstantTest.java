package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A step across a cut takes effect at one instant: it never serves a request and misses one that was saved before it. */
class OneInstantTest {
    private static final String BROADCAST = "(in, x, y) { lossy(in, x) lossy(in, y) }";
    private static final String APART = "in=0 x=1 y=2";
    private static final String TAPPED = "(in, out, x, y) { sync(in, out) lossy(in, x) sync(in, y) }";
    private static final String TAPPED_APART = "in=0 out=0 x=1 y=2";
    private static final long STALL_MILLIS = 60;

    @ParameterizedTest
    @CsvSource({APART + ", 10", APART + ", " + STALL_MILLIS, "in=0 x=0 y=1, " + STALL_MILLIS})
    void aDelayedShareServesNoNewerTakeThanOneThatItsStepMissed(String placement, long stallMillis) {
        Lockstep cluster = new Lockstep(BROADCAST, placement);
        Service older = cluster.open("x");
        Service newer = cluster.open("y");
        putWhilePaused(cluster, "y");
        older.take();
        cluster.run(stallMillis);
        newer.take();

        resume(cluster, "y");

        assertThat(newer.taken).containsExactly(item(1));
        assertThat(older.taken).containsExactly(item(1));
    }

    @ParameterizedTest
    @ValueSource(longs = {10, STALL_MILLIS})
    void aLateDecisionBindsNoNewerTakeThanOneThatItsStepMissed(long stallMillis) {
        Lockstep cluster = new Lockstep(TAPPED, TAPPED_APART);
        Service older = cluster.open("x");
        Service gone = cluster.open("out", "gone");
        Service newer = cluster.open("out", "newer");
        gone.take();
        cluster.open("y").take();
        putWhilePaused(cluster, "y");
        older.take();
        cluster.run(stallMillis);
        newer.take();
        gone.session.close();

        resume(cluster, "y");

        assertThat(newer.taken).containsExactly(item(1));
        assertThat(older.taken).containsExactly(item(1));
    }

    @Test
    void aLowItemReachesNoTakeThatIsNewerThanAHighPut() {
        Lockstep cluster = new Lockstep(
                "(high, in, out, x) { prioritymerger(high, in, out) lossy(in, x) }", "in=0 out=0 high=1 x=2");
        Service merged = cluster.open("out");
        merged.take();
        Service urgent = cluster.open("high");
        Service reader = cluster.open("x");
        putWhilePaused(cluster, "x");
        urgent.put(item(2));
        cluster.run(10);
        reader.take();

        resume(cluster, "x");

        assertThat(merged.taken).containsExactly(item(2));
        assertThat(reader.taken).isEmpty();
    }

    @Test
    void aStepMissesNoTakeThatIsOlderThanOneWhichTheStepBeforeItServed() {
        Lockstep cluster = new Lockstep("""
                (in, x, y) {
                  filter<"value == 1">(in, toY) lossy(toY, y) filter<"value == 2">(in, toX) lossy(toX, x)
                }""", "in=0 toX=0 toY=0 x=1 y=2");
        Service older = cluster.open("x");
        Service newer = cluster.open("y");
        putWhilePaused(cluster, "y").put(item(2));
        cluster.run(10);
        older.take();
        cluster.run(10);
        newer.take();

        resume(cluster, "y");

        assertThat(newer.taken).containsExactly(item(1));
        assertThat(older.taken).containsExactly(item(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 15})
    void manyFarReadersWhoseTakesExpireDoNotStopABroadcast(int timeoutMillis) {
        int count = 16;
        Lockstep cluster = new Lockstep(
                "(in, x[1..%d]) { { lossy(in, x[i]) | i : <1..%d> } }".formatted(count, count),
                IntStream.rangeClosed(1, count)
                        .mapToObj(i -> " x[" + i + "]=" + i)
                        .collect(joining("", "in=0", "")));
        cluster.spread(30);
        Service writer = cluster.open("in");
        List<Service> readers = IntStream.rangeClosed(1, count)
                .mapToObj(i -> cluster.open("x[" + i + "]"))
                .toList();
        SplittableRandom random = new SplittableRandom(1);

        cluster.run(5000, () -> {
            writer.keepOpen(4);
            readers.stream().filter(_ -> random.nextInt(15) == 0).forEach(reader -> reader.poll(timeoutMillis));
        });

        assertThat(writer.longestGapMillis(0)).isLessThan(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void readersWhoseTakesNeverStopComingDoNotStopABroadcast(int steadyReaders) {
        Lockstep cluster = new Lockstep(BROADCAST, APART);
        cluster.spread(30);
        Service writer = cluster.open("in");
        List<Service> readers = List.of(cluster.open("x"), cluster.open("y")).subList(0, steadyReaders);

        cluster.run(3000, () -> {
            writer.keepOpen(100);
            if (cluster.millis() % 10 == 0) {
                readers.forEach(Service::take);
            }
        });

        assertThat(writer.longestGapMillis(0)).isLessThan(500);
        assertThat(readers).allMatch(reader -> reader.completions() > 250);
    }

    @Test
    void aBusySinkDoesNotStarveAStepThatMustLookAgain() {
        Lockstep cluster = new Lockstep(
                "(in, near, out, x) { sync(in, out) sync(near, out) lossy(in, x) }", "in=0 near=0 out=0 x=1");
        cluster.spread(30);
        Service writer = cluster.open("in");
        List<Service> busy = List.of(cluster.open("near"), cluster.open("out"));

        cluster.run(3000, () -> {
            writer.keepOpen(1);
            busy.forEach(service -> service.keepOpen(4));
        });

        assertThat(writer.longestGapMillis(0)).isLessThan(500);
        assertThat(busy).allMatch(service -> service.completions() > 1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 40, 70, 100, 130, 160, 190})
    void takesThatKeepExpiringAtItsOwnSinkDoNotMakeAStepMissOne(int takeAfterMillis) {
        checkExpiringTakes(1, takeAfterMillis);
        // A lone take stays for the round that counts on it. One that has a stand-in does not.
        checkExpiringTakes(2, takeAfterMillis);
    }

    private static void checkExpiringTakes(int readers, int takeAfterMillis) {
        Lockstep cluster = new Lockstep("(in, out, x) { sync(in, out) lossy(in, x) }", "in=0 out=0 x=1");
        cluster.spread(30);
        Service older = cluster.open("x");
        List<Service> pollers = IntStream.range(0, readers)
                .mapToObj(number -> cluster.open("out", "poller " + number))
                .toList();
        Runnable polls = () -> {
            for (int number = 0; number < readers; number++) {
                Service poller = pollers.get(number);
                poller.poll(poller.completions() == 0 ? 10 + 3 * number : 1000);
            }
        };
        Service writer = cluster.open("in");
        cluster.run(100, polls);
        writer.put(item(1));
        cluster.run(takeAfterMillis, polls);
        older.take();
        cluster.run(2);
        List<Long> refusedBefore = pollers.stream().map(Service::refusals).toList();

        cluster.run(500, polls);

        assertThat(pollers).flatMap(poller -> poller.taken).containsExactly(item(1));
        boolean servedNewerTake = IntStream.range(0, readers)
                .anyMatch(number -> pollers.get(number).completions() > 0
                        && pollers.get(number).refusals() > refusedBefore.get(number));
        assertThat(older.taken.isEmpty() && servedNewerTake).isFalse();
    }

    @Test
    void takesThatDodgeEveryLookAreNotPassedOver() {
        Lockstep cluster = new Lockstep(BROADCAST, APART);
        List<String> ports = List.of("x", "y");
        Map<String, Service> readers = new HashMap<>();
        ports.forEach(port -> readers.put(port, cluster.open(port)));
        Service writer = cluster.open("in");
        cluster.run(50);
        readers.values().forEach(Service::take);
        cluster.run(5);
        writer.put(item(1));

        for (int look = 0; look < 40; look++) {
            ports.forEach(port -> cluster.hostOf(port).paused = true);
            cluster.hostOf("in").paused = false;
            cluster.run(3);
            cluster.hostOf("in").paused = true;
            for (String port : ports) {
                requireNonNull(readers.put(port, cluster.open(port, port + look)))
                        .session
                        .close();
                cluster.hostOf(port).paused = false;
                cluster.run(1);
                requireNonNull(readers.get(port)).take();
                cluster.run(3);
            }
        }

        assertThat(writer.completions()).isZero();
    }

    @Test
    void anIdleBroadcastLooksOnlyOnce() {
        Lockstep cluster = new Lockstep(BROADCAST, APART);
        Service writer = cluster.open("in");
        cluster.run(100, () -> writer.keepOpen(4));
        long before = cluster.count("second_looks");

        cluster.run(100, () -> writer.keepOpen(4));

        assertThat(cluster.count("second_looks")).isEqualTo(before);
    }

    @Test
    void anEarlierStallChangesNothing() {
        Lockstep cluster = new Lockstep(BROADCAST, APART);
        Service writer = putWhilePaused(cluster, "y");
        cluster.run(250);
        resume(cluster, "y");
        Service older = cluster.open("x");
        Service newer = cluster.open("y");
        cluster.run(5);

        cluster.hostOf("y").paused = true;
        writer.put(item(2));
        cluster.run(10);
        older.take();
        cluster.run(STALL_MILLIS);
        newer.take();
        resume(cluster, "y");

        assertThat(newer.taken).containsExactly(item(2));
        assertThat(older.taken).containsExactly(item(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRequestThatMeetsNoRoundIsSavedByTheFirstCommit(int earlierSteps) {
        Lockstep cluster = new Lockstep(BROADCAST, APART);
        Service writer = cluster.open("in");
        cluster.run(earlierSteps, () -> writer.put(item(1)));
        cluster.run(30);
        assertThat(writer.completions()).isEqualTo(earlierSteps);
        cluster.open("x", "reader").take();
        cluster.run(2);

        cluster.elect(cluster.shardOf("x"));
        writer.put(item(2));

        assertThat(recallFirstTake(cluster)).containsExactly(item(2));
    }

    @ParameterizedTest
    @ValueSource(strings = {APART, "in=0 x=0 y=1"})
    void soIsOneThatMeetsAStalledRound(String placement) {
        Lockstep cluster = new Lockstep(BROADCAST, placement);
        putWhilePaused(cluster, "y");

        cluster.open("x", "reader").take();
        cluster.run(2);
        cluster.elect(cluster.shardOf("x"));
        cluster.run(STALL_MILLIS);
        resume(cluster, "y");
        cluster.open("in", "other").put(item(2));

        assertThat(recallFirstTake(cluster)).containsExactly(item(placement.equals(APART) ? 1 : 2));
    }

    @Test
    void roundsThatAlwaysStallStillCommit() {
        Lockstep cluster = new Lockstep(BROADCAST, APART);
        Service writer = cluster.open("in");

        cluster.run(4000, () -> {
            cluster.hostOf("y").stalled = cluster.millis() % 400 != 0;
            writer.keepOpen(1);
        });

        assertThat(writer.completions()).isGreaterThanOrEqualTo(8);
    }

    @Test
    void quickRoundsDoNotStarveASlowRoute() {
        Lockstep cluster = new Lockstep("""
                (p, q, near, far) {
                  sync(p, hub) sync(q, hub)
                  filter<"value == 0">(hub, near) filter<"value == 1">(hub, f) lossy(f, far)
                }""", "p=0 q=0 hub=0 f=0 near=1 far=2");
        List<Service> quick = List.of(cluster.open("p"), cluster.open("near"));
        Service reader = cluster.open("far");
        reader.take();
        cluster.run(20);
        cluster.open("q").put(item(1));

        cluster.run(2000, () -> {
            cluster.hostOf("far").stalled = cluster.millis() % 150 != 0;
            quick.forEach(service -> service.keepOpen(4));
        });

        assertThat(quick).allMatch(service -> service.completions() > 100);
        assertThat(reader.taken).containsExactly(item(1));
    }

    @Test
    void slowReadersDoNotSlowABroadcast() {
        Lockstep cluster = new Lockstep(BROADCAST, APART);
        Service writer = cluster.open("in");
        List<Service> readers = List.of(cluster.open("x"), cluster.open("y"));

        cluster.run(1000, () -> {
            writer.keepOpen(100);
            readers.forEach(reader -> reader.keepOpen(1));
        });

        assertThat(cluster.count("short_prefixes") + cluster.count("aborted_rounds"))
                .isZero();
        assertThat(writer.completions()).isGreaterThan(10_000);
        assertThat(readers).allMatch(reader -> reader.completions() > 100);
    }

    /** Starts a round, which all but that port's fragment have prepared on return. */
    private static Service putWhilePaused(Lockstep cluster, String port) {
        Service writer = cluster.open("in");
        cluster.run(50);
        cluster.hostOf(port).paused = true;
        writer.put(item(1));
        cluster.run(10);
        return writer;
    }

    private static void resume(Lockstep cluster, String port) {
        cluster.hostOf(port).paused = false;
        cluster.run(500);
    }

    private static List<Value> recallFirstTake(Lockstep cluster) {
        cluster.run(500);
        Service again = cluster.open("x", "reader");
        again.session.recall(1);
        cluster.run(5);
        return again.taken;
    }
}
