package dev.tidelock.cluster.control.rollout;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deploying;
import dev.tidelock.cluster.catalog.Deploying.Abandoning;
import dev.tidelock.cluster.catalog.Deploying.Installing;
import dev.tidelock.cluster.catalog.Deploying.Starting;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Fetching.Fetch;
import dev.tidelock.cluster.catalog.Heirs;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Refusal;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.control.carry.Consignments;
import dev.tidelock.cluster.control.carry.Found;
import dev.tidelock.cluster.control.carry.Inheritance;
import dev.tidelock.cluster.shard.order.Orders;
import dev.tidelock.engine.Portion;
import java.util.List;
import java.util.Objects;

/** Does one state of a {@linkplain Deploying deploy}, and returns the next row. */
record Installation(RolloutRow row, PartOrders orders, Capacity capacity, ChunkFetch chunks) {
    Deployment next(Deploying state) {
        return switch (state) {
            case Installing installing ->
                row.in(row.hasDefinition(state.layout()) ? install(installing) : salvage(installing));
            case Starting starting -> start(starting);
            case Abandoning abandoning -> abandon(abandoning);
        };
    }

    private State install(Installing state) {
        Layout layout = state.layout();
        Layout earlier = state.earlier();
        Layout source = Objects.requireNonNullElse(earlier, layout);
        List<Found> ports = earlier == null
                ? List.of()
                : orders.count(earlier).stream()
                        .filter(found -> found.stock().kind().port())
                        .toList();
        Definition definition = row.definition(layout);
        var consignments = new Consignments(Heirs.NONE, ports, definition);
        try {
            List<String> losses =
                    ports.isEmpty() ? List.of() : new Inheritance(ports, source, null, definition).losses();
            if (!losses.isEmpty()) {
                throw Refusals.unsafe(row.name(), losses);
            }
            capacity.reserve(consignments, source);
            definition.plan().parts().forEach(TrialInstall::requireInstallable);
        } catch (ClusterException e) {
            if (e.kind() != ClusterException.Kind.REFUSED) {
                throw e;
            }
            return new Abandoning(layout, earlier, Refusal.of(e));
        }
        orders.install(layout, definition, Portion.ALL, source, consignments);
        if (state.repartitioned() && !ports.isEmpty()) {
            orders.give(layout, Orders.END_GENERATIONS);
        }
        return new Starting(layout.withClosedPorts(consignments.closedPorts()), earlier, Fetch.BEGUN);
    }

    /** The catalog has lost the definition, so only the shards know how far it got. */
    private State salvage(Installing state) {
        return orders.give(state.layout(), Orders.LOOK).stream().allMatch(Orders.Held::hasStarted)
                ? new Starting(state.layout(), state.earlier(), Fetch.BEGUN)
                : new Abandoning(state.layout(), state.earlier(), Refusal.of(Refusals.lostDefinition()));
    }

    private Deployment start(Starting state) {
        Layout earlier = state.earlier();
        if (earlier == null) {
            orders.give(state.layout(), Orders.THAW);
        } else {
            chunks.await(state, earlier.shards(), state.layout().shards());
            orders.give(earlier, Orders.REMOVE);
        }
        return chunks.after(state);
    }

    private Deployment abandon(Abandoning state) {
        orders.give(state.layout(), Orders.REMOVE);
        return row.in(State.Stopped.after(Objects.requireNonNullElse(state.earlier(), state.layout()), 0));
    }
}
