package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;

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

    /** Expected to fail, as the README's known issues say. */
    @Test
    void norDoChangesOfShard() {
        assertThatThrownBy(() -> assertOnTime(
                        (cluster, turn) -> change(cluster, DELAY, "in=%1$d out=%1$d".formatted(1 - turn % 2), 300)))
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

    @Test
    void aLongChangeEndsNoLease() {
        String jobs = "(in, work, result, out, failed) { jobs<\"\", \"1s\", 1, 9>(in, work, result, out, failed) }";
        Lockstep cluster = new Lockstep(jobs, "");
        cluster.open("in").put(item(1));
        cluster.open("work").take();
        cluster.run(100);
        change(cluster, jobs, "", 3000);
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

    private static void assertOnTime(ObjIntConsumer<Lockstep> upkeep) {
        Lockstep cluster = new Lockstep(DELAY, "");
        cluster.open("in").put(item(1));
        long dueMillis = cluster.millis() + 10_000;
        for (int turn = 0; turn < 10; turn++) {
            cluster.run(370);
            upkeep.accept(cluster, turn);
        }
        Service out = cluster.open("out");
        out.take();
        cluster.run(dueMillis - cluster.millis());
        assertThat(out.taken).isEmpty();
        cluster.runUntil(50, () -> !out.taken.isEmpty());
    }
}
