package dev.tidelock.cluster.shard;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.engine.StoredPart;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a shard's parts the orders that its log has missed, since it was put back from a backup or recovered. A part that
 * has left the shard or been replaced is frozen and kept, for it may be the last of its kind. One that was caught in a
 * change that was then refused runs again.
 */
final class Strays {
    private static final Logger LOG = LoggerFactory.getLogger(Strays.class);

    /** The stamp is that of the connector's latest order, so a later one overrules this. */
    record Order(StoredPart part, boolean freeze, long stamp) {}

    private Strays() {}

    static void review(EngineHost host, ShardMachine.Holdings holdings, Catalog catalog) {
        for (Order order : missedOrders(host.shard(), holdings, catalog)) {
            StoredPart part = order.part();
            host.submit(0, engine -> {
                if (host.admits(part.connector(), order.stamp())) {
                    LOG.warn(
                            "Shard {} is older than the catalog, and {} its part of {}",
                            host.shard(),
                            order.freeze() ? "sets aside" : "thaws",
                            part.connector());
                    engine.admin().freeze(part.deployment(), order.freeze(), () -> {});
                }
            });
        }
    }

    static List<Order> missedOrders(int shard, ShardMachine.Holdings holdings, Catalog catalog) {
        List<Order> orders = new ArrayList<>();
        for (StoredPart part : holdings.parts()) {
            Deployment deployment = catalog.deployments().get(part.connector());
            long fence = holdings.fence(part.connector());
            if (deployment == null || fence > catalog.version()) {
                continue;
            }
            long stamp = Math.max(fence, catalog.deployments().stamp(part.connector()));
            if (part.state() == StoredPart.State.RUNNING && isSuperseded(part, deployment)) {
                orders.add(new Order(part, true, stamp));
            } else if (part.state() == StoredPart.State.FROZEN && shouldRun(shard, part, deployment)) {
                orders.add(new Order(part, false, stamp));
            }
        }
        return orders;
    }

    static boolean shouldRun(int shard, StoredPart part, Deployment deployment) {
        Layout.PartPlace place = deployment.layout().part(shard);
        return deployment.stage() == Deployment.Stage.RUNNING
                && part.deployment() == deployment.layout().id()
                && place != null
                && place.origin() == part.origin()
                && place.moves() == part.moves();
    }

    /** Whether the catalog knows of a later deployment, a later stay of the part, or an undeploy. */
    static boolean isSuperseded(StoredPart part, Deployment deployment) {
        Layout layout = deployment.layout();
        if (part.deployment() != layout.id()) {
            return part.deployment() < layout.id();
        }
        return deployment.stage() == Deployment.Stage.STOPPED
                || layout.parts().stream()
                        .anyMatch(place -> place.origin() == part.origin() && place.moves() > part.moves());
    }
}
