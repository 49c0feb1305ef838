package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that a fault has erased gets its place back, though its repeat states no age, and is not passed on its way back. */
class RepeatOrderTest {
    private static final String MERGER = "(old, young, out) { sync(old, out) sync(young, out) }";

    private Lockstep cluster = new Lockstep(MERGER, "");

    @ParameterizedTest
    @ValueSource(strings = {"", "old=1 young=0 out=0", "old=0 young=1 out=0", "old=1 young=2 out=0"})
    void afterFailovers(String placement) {
        cluster = new Lockstep(MERGER, placement);
        var _ = putBoth();
        for (int failover = 0; failover < 2; failover++) {
            cluster.shards().forEach(cluster::elect);
            var _ = put("young", 2);
            cluster.run(6000);
        }

        assertFirstAfterRepeat(1);
    }

    @Test
    void afterItsForwarderHasFailed() {
        putBoth().session.detach();
        cluster.run(3000);

        assertFirstAfterRepeat(1);
    }

    @Test
    void butNotAfterItsClientHasLeft() {
        settleOne();
        Service old = cluster.open("old");
        old.session.put(2, item(1), 60_000 * Clock.MILLISECOND);
        cluster.run(100);
        old.session.close();
        cluster.run(100);
        cluster.elect(0);
        var _ = put("young", 2);
        cluster.open("old").session.put(2, item(1), 60_000 * Clock.MILLISECOND);

        assertFirst(2);
    }

    @Test
    void norAfterALease() {
        putBoth().session.detach();
        cluster.run(11_000);
        cluster.elect(0);
        var _ = put("young", 2);

        assertFirstAfterRepeat(2);
    }

    @Test
    void norAfterAResume() {
        putBoth().session.detach();
        cluster.run(100);
        cluster.resume("old", "old-client").put(item(1));

        assertFirst(2);
    }

    @ParameterizedTest
    @MethodSource("placements")
    void itIsNotPassedBeforeItsRepeatComes(String placement) {
        for (int repeatMillis : List.of(0, 200)) {
            Service reader = takeAfterHandover(placement);
            cluster.run(repeatMillis);
            var _ = put("old", 1);
            cluster.run(400);

            assertThat(reader.taken).containsExactly(item(1));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void norWhileItsLeaderHandsOver(int roundTripMillis) {
        cluster = new Lockstep(MERGER, "old=1 young=0 out=0");
        cluster.spread(roundTripMillis);
        cluster.open("old", "early").put(item(0));
        cluster.open("out", "early").take();
        cluster.run(500);
        var _ = putBoth();
        cluster.host(1).engine.beginHandover(() -> {});
        cluster.run(5);
        cluster.host(1).paused = true;
        Service reader = cluster.open("out");
        reader.take();
        cluster.run(200);
        cluster.elect(1);
        var _ = put("old", 1);
        cluster.run(200);

        assertThat(reader.taken).containsExactly(item(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"old=0 young=1 out=1", "old=0 young=1 out=0"})
    void norWhileItsPartMoves(String placement) {
        for (int takeMillis = 30; takeMillis < 150; takeMillis += 10) {
            cluster = new Lockstep(MERGER, placement);
            var _ = cluster.addShard(2);
            cluster.spread(20);
            var _ = putBoth();
            List<Boolean> arrived = new ArrayList<>();
            cluster.move(2, arrived::add);
            cluster.run(takeMillis);
            Service reader = cluster.open("out");
            if (placement.endsWith("1")) {
                reader.take();
            }
            cluster.runUntil(500, () -> !arrived.isEmpty());
            cluster.movePorts(2);
            if (placement.endsWith("0")) {
                reader = cluster.open("out");
                reader.take();
            }
            cluster.run(100);
            var _ = put("old", 1);
            cluster.run(300);

            assertThat(reader.taken).as("after %s ms", takeMillis).containsExactly(item(1));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 150})
    void norIfItsStepWasUnderWay(int repeatMillis) {
        cluster = new Lockstep(MERGER, "old=1 young=0 out=0");
        cluster.spread(20);
        var _ = putBoth();
        cluster.host(1).delayed = true;
        Service reader = cluster.open("out");
        reader.take();
        cluster.run(30);
        cluster.elect(1);
        cluster.run(repeatMillis);
        var _ = put("old", 1);
        cluster.run(200);

        assertThat(reader.taken).containsExactly(item(1));
    }

    @ParameterizedTest
    @MethodSource("placements")
    void aClientThatStaysAwayCostsLittle(String placement) {
        Service reader = takeAfterHandover(placement);
        cluster.run(450);

        assertThat(reader.taken).containsExactly(item(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 500, 900, 1290})
    void andLeavesTimeForThePromiseOnFailovers(int vacantMillis) {
        var _ = putBoth();
        cluster.elect(0);
        cluster.host(0).engine.noteVacancy((cluster.millis() - vacantMillis) * Clock.MILLISECOND);
        cluster.open("young").put(item(2));
        Service reader = cluster.open("out");
        reader.take();

        cluster.runUntil(1320 - vacantMillis, () -> !reader.taken.isEmpty());
    }

    @Test
    void briefRequestsAreNotRefusedMeanwhile() {
        var _ = putBoth();
        cluster.elect(0);
        cluster.open("young").session.put(1, item(2), 0);
        Service reader = cluster.open("out");
        reader.session.take(1, 0);
        cluster.run(300);

        assertThat(reader.taken).containsExactly(item(2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "old=1 a=0 mid=0 young=0 out=0 l=0 r=0"})
    void aStepThatTakesNoneOfItsPartnersGoesOn(String placement) {
        cluster = new Lockstep(
                "(old, mid, young, a, out) { sync(old, a) xrouter(mid, l, r) sync(l, a) sync(r, out) sync(young, out) }",
                placement);
        var _ = put("old", 1);
        cluster.elect(cluster.shardOf("old"));
        cluster.run(20);
        cluster.open("young").put(item(2));

        assertFirst(2);
    }

    /** Expected to fail, as the known issues say. */
    @Test
    void norIsItPassedWhileItsShardHasNoLeader() {
        cluster = new Lockstep(MERGER, "old=1 young=0 out=0");
        var _ = putBoth();
        cluster.host(1).paused = true;
        Service reader = cluster.open("out");
        reader.take();
        cluster.run(500);

        assertThatThrownBy(() -> assertThat(reader.taken).isEmpty()).isInstanceOf(AssertionError.class);
    }

    /** Expected to fail, as the known issues say. */
    @Test
    void norIfItStatesNoAgeAndCameTooLateToBeLogged() {
        cluster.open("old").put(item(1));
        cluster.run(20);
        cluster.elect(0);
        var _ = put("young", 2);

        assertThatThrownBy(() -> assertFirstAfterRepeat(1)).isInstanceOf(AssertionError.class);
    }

    /** The root is where most writers meet, so the older writer's fragment is below the reader's or above it. */
    static List<String> placements() {
        return List.of(
                "old=0 m=0 young=0 out=0 x=0 y=0",
                "old=1 m=0 young=0 out=0 x=0 y=0",
                "old=1 m=1 young=0 out=0 x=2 y=3",
                "old=0 m=0 young=1 out=0 x=0 y=0",
                "old=1 m=1 young=1 out=0 x=1 y=1",
                "old=1 m=0 young=2 out=0 x=0 y=0");
    }

    /** The older writer's shard gets a new leader, and all other clients are back at once. */
    private Service takeAfterHandover(String placement) {
        cluster = new Lockstep(
                "(old, young, x, y, out) { sync(old, m) sync(x, m) sync(y, m) sync(m, out) sync(young, out) }",
                placement);
        cluster.spread(20);
        var _ = putBoth();
        cluster.run(500);
        cluster.elect(cluster.shardOf("old"));
        cluster.open("young").put(item(2));
        Service reader = cluster.open("out");
        reader.take();
        return reader;
    }

    private void settleOne() {
        cluster.open("out", "early").take();
        var _ = put("old", 0);
    }

    /** Returns the older writer. */
    private Service putBoth() {
        Service old = put("old", 1);
        var _ = put("young", 2);
        return old;
    }

    private Service put(String port, int number) {
        Service writer = cluster.open(port);
        writer.put(item(number));
        cluster.run(100);
        return writer;
    }

    private void assertFirstAfterRepeat(int number) {
        var _ = put("old", 1);
        assertFirst(number);
    }

    private void assertFirst(int number) {
        Service reader = cluster.open("out");
        reader.take();
        cluster.run(100);
        assertThat(reader.taken).containsExactly(item(number));
    }
}
