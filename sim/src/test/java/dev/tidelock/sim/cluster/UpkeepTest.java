package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes and handovers make no timer early or late, and cost no client its time. */
class UpkeepTest {
    private static final String DELAY = "(in, out) { delay<\"10s\", 2>(in, out) }";

    @Test
    void changesDoNotAddUp() {
        assertOnTime((cluster, _) -> change(cluster, DELAY, "", 300));
    }

    @Test
    void norDoHandovers() {
        assertOnTime((cluster, _) -> {
            long heardNanos = cluster.host(0).nowNanos();
            cluster.host(0).paused = true;
            cluster.run(50);
            cluster.elect(0);
            cluster.host(0).engine.noteVacancy(heardNanos);
        });
    }

    @Test
    void evenIfCommitsAreSlow() {
        assertOnTime((cluster, _) -> handOverWithSlowCommits(cluster), 20);
    }

    @Test
    void orAChangeFollowsEach() {
        assertOnTime(
                (cluster, _) -> {
                    handOverWithSlowCommits(cluster);
                    change(cluster, DELAY, "", 20);
                },
                20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"change", "change of shard", "move", "restart"})
    void whatTheyLostIsStillMadeUpForAfter(String sequel) {
        assertOnTime(
                (cluster, turn) -> {
                    if (turn < 9) {
                        handOver(cluster, 10);
                        return;
                    }
                    switch (sequel) {
                        case "change" -> change(cluster, DELAY, "", 300);
                        case "change of shard" -> change(cluster, DELAY, "in=1 out=1", 300);
                        case "move" -> moveOnce(cluster, 0, 2);
                        default -> {
                            // The time since the last record is part of the outage.
                            handOver(cluster, 0);
                            cluster.run(20);
                            assertThatCode(() -> cluster.restart(0)).doesNotThrowAnyException();
                        }
                    }
                },
                10);
    }

    /** By the table's clock, which falls behind, they end in the opposite order. */
    @Test
    void handoversMakeNoRetryLateOrEarly() {
        Lockstep cluster = new Lockstep(
                "(in, work, result, out, failed) { jobs<\"\", \"90s\", 3, 9>(in, work, result, out, failed) }", "");
        cluster.open("in").putAll(List.of(item(1), item(2), item(3)));
        Service work = cluster.open("work", "first");
        work.takeAll(3);
        cluster.runUntil(100, () -> work.taken.size() == 3);
        List<Long> dueMillis = new ArrayList<>();
        for (Value offer : work.taken) {
            cluster.host(0).saveMillis = 0;
            Service result = cluster.open("result", "worker " + dueMillis.size());
            cluster.run(50);
            dueMillis.add(12_000L + 60L * dueMillis.size());
            result.put(Value.json("{\"ticket\":%s,\"error\":0,\"retryMs\":%d}"
                    .formatted(Values.tree(offer).path("ticket"), dueMillis.getLast() - cluster.millis())));
            for (int turn = 0; turn < 7; turn++) {
                cluster.run(370);
                handOverWithSlowCommits(cluster);
            }
        }
        cluster.host(0).saveMillis = 0;
        assertEachOnTime(cluster, "work", dueMillis);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void makingUpForThemEndsNoYoungerWaitEarly(boolean changes) {
        String delay = "(in, out) { delay<\"3s\", 99>(in, out) }";
        Lockstep cluster = new Lockstep(delay, "");
        List<Long> dueMillis = new ArrayList<>();
        for (int turn = 0; turn < 7; turn++) {
            cluster.open("in", "writer " + turn).put(item(turn));
            dueMillis.add(cluster.millis() + 3000);
            cluster.run(370);
            handOverWithSlowCommits(cluster);
        }
        cluster.host(0).saveMillis = 0;
        if (changes) {
            change(cluster, delay, "", 20);
        }
        assertEachOnTime(cluster, "out", dueMillis);
    }

    private static void assertEachOnTime(Lockstep cluster, String port, List<Long> dueMillis) {
        Service out = cluster.open(port);
        out.takeAll(dueMillis.size());
        for (long millis : dueMillis) {
            cluster.run(millis - cluster.millis());
            assertThat(out.taken).isEmpty();
            cluster.runUntil(50, () -> !out.taken.isEmpty());
            out.taken.clear();
        }
    }

    @Test
    void norDoChangesOfShard() {
        assertOnTime((cluster, turn) -> change(cluster, DELAY, "in=%1$d out=%1$d".formatted(1 - turn % 2), 300));
    }

    @Test
    void aMoveLosesOnlyTheWayOfOneMessage() {
        assertOnTime((cluster, turn) -> moveOnce(cluster, turn, 20));
    }

    /** Expected to fail, as the known issues say. */
    @Test
    void whichIsNeverTooMuch() {
        assertThatThrownBy(() -> assertOnTime((cluster, turn) -> moveOnce(cluster, turn, 160)))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void aPartnerThatALongChangeKeptOutIsInTime() {
        String join =
                "(a, b, out, late) { sync(a, in[1]) sync(b, in[2]) join<\"value\", \"1s\", 9>(in[1..2], out, late) }";
        Lockstep cluster = new Lockstep(join, "");
        cluster.open("a").put(item(1));
        cluster.run(100);
        change(cluster, join, "", 3000);
        cluster.run(800);
        cluster.open("b").put(item(1));
        Service out = cluster.open("out");
        out.take();
        assertThat(out.hears()).containsExactly("1 completed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "in=1 work=1 result=1 out=1 failed=1"})
    void aLongChangeEndsNoLease(String placement) {
        String jobs = "(in, work, result, out, failed) { jobs<\"\", \"1s\", 1, 9>(in, work, result, out, failed) }";
        Lockstep cluster = new Lockstep(jobs, "");
        cluster.open("in").put(item(1));
        cluster.open("work").take();
        cluster.run(100);
        change(cluster, jobs, placement, 3000);
        Service failed = cluster.open("failed");
        failed.take();
        cluster.run(850);
        assertThat(failed.taken).isEmpty();
        cluster.runUntil(100, () -> !failed.taken.isEmpty());
    }

    private static void change(Lockstep cluster, String definition, String placement, long millis) {
        Change change = cluster.change(definition, placement).through(Change.Step.PAUSE);
        cluster.run(millis / 2);
        var _ = change.through(Change.Step.STOCK);
        cluster.run(millis / 2);
        change.finish();
    }

    private static void handOverWithSlowCommits(Lockstep cluster) {
        handOver(cluster, 20);
    }

    private static void handOver(Lockstep cluster, int saveMillis) {
        cluster.elect(0);
        cluster.host(0).engine.noteVacancy(cluster.host(0).nowNanos());
        cluster.host(0).saveMillis = saveMillis;
    }

    private static void moveOnce(Lockstep cluster, int turn, int roundTripMillis) {
        if (turn == 0) {
            var _ = cluster.addShard(1);
            cluster.spread(roundTripMillis);
            cluster.host(0).saveMillis = 100;
            List<Boolean> arrived = new ArrayList<>();
            cluster.move(1, arrived::add);
            cluster.run(2000);
            assertThat(arrived).containsExactly(true);
            cluster.movePorts(1);
        }
    }

    private static void assertOnTime(ObjIntConsumer<Lockstep> upkeep) {
        assertOnTime(upkeep, 0);
    }

    private static void assertOnTime(ObjIntConsumer<Lockstep> upkeep, int saveMillis) {
        Lockstep cluster = new Lockstep(DELAY, "");
        cluster.host(0).saveMillis = saveMillis;
        cluster.open("in").put(item(1));
        long dueMillis = cluster.millis() + 10_000;
        for (int turn = 0; turn < 10; turn++) {
            cluster.run(370);
            upkeep.accept(cluster, turn);
        }
        cluster.hostOf("out").saveMillis = 0;
        Service out = cluster.open("out");
        out.take();
        cluster.run(dueMillis - cluster.millis());
        assertThat(out.taken).isEmpty();
        cluster.runUntil(50, () -> !out.taken.isEmpty());
    }
}
