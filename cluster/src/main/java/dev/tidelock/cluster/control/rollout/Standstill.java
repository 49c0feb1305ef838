package dev.tidelock.cluster.control.rollout;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Refusal;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.order.Orders;
import java.util.List;
import java.util.function.Supplier;

/** The first step of a change or an undeploy: the connector fires nothing while its fate is decided. */
record Standstill(RolloutRow row, PartOrders orders) {
    /** Returns the row that {@code decide} gives. If that throws, the operation is refused, and the connector goes on. */
    Deployment orResume(Layout layout, Supplier<Deployment> decide) {
        try {
            return decide.get();
        } catch (ClusterException e) {
            if (Waiting.stopping()) {
                throw e;
            }
            ClusterException refusal =
                    e.kind() == ClusterException.Kind.REFUSED ? e : Refusals.cannotStop(row.name(), e);
            return row.in(new State.Resuming(layout, Refusal.of(refusal)));
        }
    }

    /**
     * Returns what the connector holds once its parts agree on that. What is on its way to a part that is lost, or that does not
     * fit its heap, never arrives. Only force gets past that.
     *
     * @param advice follows the words that a step stayed in doubt
     */
    List<Found> reach(Layout layout, String advice) {
        List<Orders.Drain> parts = orders.drain(layout);
        if (!PartOrders.anyBusy(parts)) {
            return orders.count(layout);
        }
        if (!parts.contains(Orders.Drain.LOST) && !parts.contains(Orders.Drain.OUT_OF_STEP)) {
            throw Waiting.unavailable(
                    "a step stayed in doubt for " + PartOrders.DRAIN_PATIENCE.toSeconds() + " s" + advice);
        }
        throw Refusals.of(
                row.name() + " has undelivered items",
                List.of("they are on their way to a part that is lost"),
                "drop them with `undeploy --force`");
    }

    Deployment resume(State.Resuming resuming) {
        orders.give(resuming.layout(), Orders.THAW);
        return row.in(new State.Running(resuming.layout(), resuming.mismatch()));
    }
}
