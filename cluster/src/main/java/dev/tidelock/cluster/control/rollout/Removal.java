package dev.tidelock.cluster.control.rollout;

import dev.tidelock.cluster.catalog.Deploying;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.catalog.Undeploying;
import dev.tidelock.cluster.catalog.Undeploying.Clearing;
import dev.tidelock.cluster.catalog.Undeploying.Forgetting;
import dev.tidelock.cluster.catalog.Undeploying.Stopping;
import dev.tidelock.cluster.control.carry.Difference;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.carry.Layouts;
import dev.tidelock.cluster.control.carry.Losses;
import dev.tidelock.cluster.shard.order.Orders;
import java.util.List;

/** Does one state of an {@linkplain Undeploying undeploy}, and returns the next row. */
public record Removal(RolloutRow row, PartOrders orders, Standstill standstill) {
    Deployment next(Undeploying state) {
        Layout layout = state.layout();
        return switch (state) {
            case Stopping stopping -> standstill.orResume(layout, () -> stop(stopping));
            case Undeploying.Pausing _ -> row.in(new State.Resuming(layout, null));
            case Undeploying.Yielding yielding -> {
                orders.give(layout, Orders.RETIRE);
                yield row.in(new Deploying.Installing(
                        yielding.next(), State.Stopped.after(layout, 0).layout(), true));
            }
            case Clearing clearing -> {
                orders.give(layout, Orders.RETIRE);
                yield row.in(State.Stopped.after(layout, clearing.dropped()));
            }
            case Forgetting forgetting -> {
                orders.give(layout, Orders.REMOVE);
                yield row.in(new State.Stopped(layout.erased(), forgetting.dropped(), forgetting.toldTo()));
            }
        };
    }

    private Deployment stop(Stopping state) {
        requireStoppable(row.name(), state, standstill.reach(state.layout(), ", which `undeploy --force` would end"));
        return close(state.layout());
    }

    /** Closes the ports of a connector that stands still and holds nothing. The row is that of its {@link Clearing}. */
    Deployment close(Layout layout) {
        List<Found> left = orders.freeze(layout, layout.shards(), null);
        return row.endedBy(
                new Clearing(layout.withClosedPorts(Layouts.closedPorts(left)), 0), orders.countSteps(layout));
    }

    /** All the conditions of an undeploy without force. */
    public static void requireStoppable(String name, Stopping stopping, List<Found> stocks) {
        requireEmpty(
                name,
                new Losses(Found.stocks(stocks), stopping.layout()),
                "take them first, or drop them with --force",
                "end it with --force");
        if (stopping.toForget()) {
            requireDone(name, stocks);
        }
    }

    /** Throws, with one of the two pieces of advice, unless the buffers and cells can go. */
    public static void requireEmpty(String name, Losses losses, String forItems, String forTheRest) {
        if (!losses.undelivered().isEmpty()) {
            throw Refusals.of(name + " has undelivered items", losses.undelivered(), forItems);
        }
        if (!losses.lasting().isEmpty()) {
            throw Refusals.of(name + " has state that its clients count on", losses.lasting(), forTheRest);
        }
    }

    public static void requireDone(String name, List<Found> stocks) {
        List<String> keeping = Found.stocks(stocks).stream()
                .filter(stock -> stock.kind().port() && stock.items() > 0)
                .map(stock -> "port " + stock.name() + " keeps " + Difference.items(stock.items()))
                .toList();
        if (!keeping.isEmpty()) {
            throw Refusals.of(
                    name + " has taken items for which no client has said done", keeping, "drop them with --force");
        }
    }
}
