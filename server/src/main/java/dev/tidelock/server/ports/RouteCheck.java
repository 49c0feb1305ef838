package dev.tidelock.server.ports;

import dev.tidelock.cluster.Directory.Route;
import dev.tidelock.engine.Problem;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.keys.Routing;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Partitioning;
import dev.tidelock.model.Value;
import org.jspecify.annotations.Nullable;

/** Tells which of one client's puts belong in the partition that they were sent to. It runs on a network thread. */
final class RouteCheck {
    private final PortClient client;
    private final Routing routing;
    private final int own;

    private RouteCheck(PortClient client, Routing routing) {
        this.client = client;
        this.routing = routing;
        own = PartitionNames.indexOf(client.connector());
    }

    /** Null if every put does. */
    static @Nullable RouteCheck of(PortClient client, Route route) {
        Partitioning partitioning = route.partitioning();
        if (partitioning == null || route.operation() != Operation.PUT) {
            return null;
        }
        var check = new RouteCheck(client, partitioning.routing(client.port()));
        return switch (check.routing.by()) {
            // No library routes at such a port, so one that does has opened before a change.
            case NAMED -> client.open().getPartitionEpoch() == 0 ? null : check;
            case WRITER -> check.routing.partitionOfWriter(client.client()) == check.own ? null : check;
            case FIELD, ITEM, TICKET -> check;
        };
    }

    /** Null if the put belongs here. */
    @Nullable
    Misroute judge(Value value) {
        int partition = routing.partitionOf(client.client(), value.array(), value.opaque());
        // A writer that names its partition may carry the ticket elsewhere, for a transformer to fetch.
        boolean named = routing.by() == Routing.By.TICKET && client.open().getPartitionEpoch() == 0;
        if (partition == own || (partition == Routing.NO_KEY && named)) {
            return null;
        }
        return partition == Routing.NO_KEY
                ? new Misroute(Problem.NO_KEY, routing.whyNoKey())
                : new Misroute(Problem.WRONG_PARTITION, PartitionRoutes.portAt(client, partition));
    }

    record Misroute(Problem problem, String message) {}
}
