package dev.tidelock.sim.cluster;

import static dev.tidelock.sim.cluster.Service.item;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.PartReport.EndReport;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** What keyed buffers and pools of resources tell operators. */
class KeyedFiguresTest {
    @Test
    void aJoinCountsTheItemsOfOpenFullAndLateGroups() throws IOException {
        Lockstep cluster =
                new Lockstep("(a[1..3], out, late) { join<\"value\", \"1s\", 9>(a[1..3], out, late) }", "out=0");
        putAt(cluster, 1, 2);
        putAt(cluster, 2, 1);
        cluster.run(1500);
        putAt(cluster, 3, 3);
        putAt(cluster, 4, 2);
        assertThat(requireNonNull(holder(cluster).keyed()).lateGroups()).isEqualTo(2);
        cluster.restart(0);
        cluster.run(10);
        assertThat(holder(cluster)).returns(4L, EndReport::waiting).returns(8L, EndReport::items);
        cluster.open("late").take();
        cluster.run(10);

        assertThat(holder(cluster)).returns(3L, EndReport::waiting).returns(6L, EndReport::items);
    }

    @Test
    void aDelaysItemsAgeFromWhenTheyAreDue() {
        Lockstep cluster = new Lockstep("(in, out) { delay<\"10s\", 99>(in, out) }", "out=0");
        Value large = Value.json('"' + "x".repeat(199_998) + '"');
        cluster.open("in").putAll(Collections.nCopies(8, large));
        cluster.run(9000);
        assertThat(holder(cluster)).returns(null, EndReport::delay).returns(1_600_000L, EndReport::heldBytes);
        cluster.run(21_000);
        cluster.open("out").takeAll(6);
        cluster.run(100);

        assertThat(holder(cluster).heldBytes()).isEqualTo(400_000);
        assertThat(requireNonNull(holder(cluster).delay()).oldestMillis()).isBetween(19_000L, 22_000L);
    }

    @Test
    void aJobThatWaitsForItsKeyIsNoBacklog() {
        Lockstep cluster = new Lockstep(
                "(in, work, result, out, failed) { jobs<\"0\", \"6s\", 1, 9>(in, work, result, out, failed) }",
                "out=0");
        cluster.open("in").putAll(Collections.nCopies(2, item(1)));
        cluster.open("work").takeAll(2);
        cluster.run(5000);
        assertThat(holder(cluster).delay()).isNull();
        cluster.run(5000);

        assertThat(holder(cluster).keyed()).isEqualTo(new PartReport.Keyed(true, 1, 1, 0, 0, null));
        assertThat(holder(cluster).delay()).as("nobody reads failed").isNotNull();
    }

    @Test
    void norAreIdleResourcesThoughItemsInALoopAre() {
        String pool = "(add, order, out) { sync(add, idle) fifo<9>(idle, free) sync(free, out) sync(free, idle) ";
        for (boolean booked : new boolean[] {true, false}) {
            Lockstep cluster =
                    new Lockstep(pool + (booked ? "syncdrain(order, free) }" : "sync(order, idle) }"), "out=0");
            cluster.open("add").put(item(1));
            cluster.run(5000);

            assertThat(holder(cluster).delay() == null).isEqualTo(booked);
        }
    }

    /** Expected to fail, as the known issues say: when it stops throwing, keep only what is inside. */
    @Test
    void norOnARingThatSpansShards() {
        Lockstep cluster = new Lockstep(
                "(add, order, out) { sync(add, idle) fifo<9>(idle, free) syncdrain(order, free) sync(free, out)"
                        + " fifo<9>(out, back) transformer<\"value\">(back, idle) }",
                "add=0 idle=0 free=0 order=0 out=0 back=1");
        cluster.open("add").put(item(1));
        cluster.run(5000);
        PartReport.Delay backlog = holder(cluster).delay();

        assertThatThrownBy(() -> assertThat(backlog).isNull()).isInstanceOf(AssertionError.class);
    }

    private static void putAt(Lockstep cluster, int key, int inputs) {
        for (int input = 1; input <= inputs; input++) {
            cluster.open("a[" + input + "]", "of-" + key).put(item(key));
        }
        cluster.run(10);
    }

    private static EndReport holder(Lockstep cluster) {
        return cluster.host(0).engine.admin().report().getFirst().ends().stream()
                .filter(end -> end.kind() == End.Kind.POP && end.waiting() > 0)
                .findFirst()
                .orElseThrow();
    }
}
