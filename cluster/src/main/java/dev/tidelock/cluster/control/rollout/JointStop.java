package dev.tidelock.cluster.control.rollout;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.catalog.Undeploying;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.keys.PartitionNames;
import java.util.List;

/**
 * Stops all partitions of a connector, or none. They all stand still, are judged, and get their next states in one edit. Until
 * then they are {@linkplain Undeploying.Pausing pausing}, from which any other leader lets them go on.
 */
public final class JointStop {
    /** What becomes of the partitions. */
    public interface Plan {
        /** Throws if what a partition holds forbids the stop. */
        void require(Deployment row, List<Found> stocks);

        /** Writes the rows that follow. Those given are {@linkplain Undeploying.Clearing clearing}, and have closed their ports. */
        void decide(Edit edit, List<Deployment> closed);
    }

    private final CatalogWriter writer;
    private final Calls calls;
    private final LeaderCalls leaders;
    private final Rollouts rollouts;

    JointStop(CatalogWriter writer, Calls calls, LeaderCalls leaders, Rollouts rollouts) {
        this.writer = writer;
        this.calls = calls;
        this.leaders = leaders;
        this.rollouts = rollouts;
    }

    /** Returns once the decision is logged, or throws once the partitions run again. The caller holds their locks. */
    public void stop(List<Deployment> running, Plan plan) {
        calls.all(running, row -> {
            plan.require(row, rollouts.glance(row.name(), row.layout()));
            return true;
        });
        writer.update(edit -> running.forEach(row -> edit.put(row.in(new Undeploying.Pausing(row.layout())))));
        List<Removal> members = running.stream().map(row -> removal(row.name())).toList();
        try {
            calls.all(members, member -> {
                Deployment row = member.row().latest();
                plan.require(row, member.standstill().reach(row.layout(), ""));
                return true;
            });
            List<Deployment> closed = calls.all(
                    members, member -> member.close(member.row().latest().layout()));
            writer.update(edit -> plan.decide(edit, closed));
        } catch (ClusterException e) {
            if (Waiting.stopping()) {
                throw e;
            }
            // If the decision may have been logged, this leader has lost its term, and the edit throws.
            writer.update(edit -> running.forEach(row -> edit.put(row.in(new State.Resuming(row.layout(), null)))));
            rollouts.finishAll(running.stream().map(Deployment::name).toList());
            throw e.kind() == ClusterException.Kind.UNAVAILABLE
                    ? Refusals.cannotStop(
                            PartitionNames.wholeOf(running.getFirst().name()), e)
                    : e;
        }
    }

    private Removal removal(String name) {
        var row = new RolloutRow(name, writer);
        var orders = new PartOrders(name, row::stamp, calls, leaders);
        return new Removal(row, orders, new Standstill(row, orders));
    }
}
