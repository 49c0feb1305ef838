package dev.tidelock.cluster.control.rollout;

import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Forcing;
import dev.tidelock.cluster.catalog.Forcing.Discarding;
import dev.tidelock.cluster.catalog.Forcing.Halting;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Undeploying;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.carry.Layouts;
import dev.tidelock.cluster.control.carry.Losses;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.engine.Stock;
import java.util.List;

/** Does one state of a {@linkplain Forcing forced undeploy}, and returns the next row. */
record ForcedRemoval(RolloutRow row, PartOrders orders, Standstill standstill) {
    Deployment next(Forcing state) {
        Layout layout = state.layout();
        return switch (state) {
            case Halting halting -> halting.hollow() ? halt(layout) : standstill.orResume(layout, () -> halt(layout));
            case Discarding discarding -> {
                orders.withDecisions(layout, Orders.CONCLUDE);
                yield row.in(new Undeploying.Clearing(layout, discarding.dropped()));
            }
        };
    }

    private Deployment halt(Layout layout) {
        boolean drained = !PartOrders.anyBusy(orders.drain(layout));
        List<Found> left = orders.freeze(layout, layout.shards(), null);
        List<Stock> held = drained ? Found.stocks(left) : orders.remains(layout);
        long dropped = new Losses(held, layout)
                .items().stream().mapToLong(Stock::items).sum();
        Layout closed = layout.withClosedPorts(Layouts.closedPorts(left));
        return row.endedBy(
                drained && dropped == 0 ? new Undeploying.Clearing(closed, 0) : new Discarding(closed, dropped),
                orders.countSteps(layout));
    }
}
