package dev.tidelock.cluster.shard.loss;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.RestoreMark;
import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.cluster.shard.state.ShardMachine;
import dev.tidelock.engine.PartId;
import dev.tidelock.engine.StoredPart;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a shard's parts the orders that its log has missed, once an operator has had it go on. A part that
 * has left the shard or been replaced is frozen and kept, for it may be the last of its kind. One that was caught in a
 * change that was then refused runs again. One that an undeploy has left frozen is retired, which 0.2.0 did not do with heavy ones.
 */
public final class Strays {
    private static final Logger LOG = LoggerFactory.getLogger(Strays.class);

    enum Action {
        FREEZE,
        THAW,
        RETIRE
    }

    /** The stamp is that of the connector's latest order, so a later one overrules this. */
    record Order(StoredPart part, Action action, long stamp) {}

    private Strays() {}

    public static void review(EngineHost host, ShardMachine.Holdings holdings, Catalog catalog) {
        for (Order order : missedOrders(host.shard(), holdings, catalog)) {
            StoredPart part = order.part();
            var _ = host.order(new PartId(part.connector(), part.deployment()), (admin, done) -> {
                done.complete(true);
                if (!host.admits(part.connector(), order.stamp())) {
                    return;
                }
                boolean freeze = order.action() == Action.FREEZE;
                if (order.action() == Action.RETIRE) {
                    admin.retire(part.deployment(), () -> {});
                } else {
                    LOG.warn(
                            "Shard {} is older than the catalog, and {} its part of {}",
                            host.shard(),
                            freeze ? "sets aside" : "thaws",
                            part.connector());
                    admin.freeze(part.deployment(), freeze, () -> {});
                }
            });
        }
    }

    static List<Order> missedOrders(int shard, ShardMachine.Holdings holdings, Catalog catalog) {
        if (RestoreMark.isUnfinished(catalog)) {
            return List.of();
        }
        List<Order> orders = new ArrayList<>();
        for (StoredPart part : holdings.partsInQuestion(catalog)) {
            Deployment deployment = catalog.deployments().get(part.connector());
            long fence = holdings.lastOrder(part.connector());
            if (deployment == null || fence > catalog.version()) {
                continue;
            }
            long stamp = Math.max(fence, catalog.deployments().stamp(part.connector()));
            if (part.state() == StoredPart.State.RUNNING && isSuperseded(part, deployment)) {
                orders.add(new Order(part, Action.FREEZE, stamp));
            } else if (part.state() == StoredPart.State.FROZEN && deployment.shouldRun(shard, part)) {
                orders.add(new Order(part, Action.THAW, stamp));
            } else if (part.state() == StoredPart.State.FROZEN
                    && wasUndeployedHere(shard, part, deployment)
                    // One that was set aside has this stamp as its fence, and is kept.
                    && fence < stamp) {
                orders.add(new Order(part, Action.RETIRE, stamp));
            }
        }
        return orders;
    }

    private static boolean wasUndeployedHere(int shard, StoredPart part, Deployment deployment) {
        return deployment.isStopped()
                && part.deployment() == deployment.layout().id()
                && deployment.layout().part(shard) != null;
    }

    /** Whether the catalog knows of a later deployment, a later stay of the part, or an undeploy. */
    static boolean isSuperseded(StoredPart part, Deployment deployment) {
        Layout layout = deployment.layout();
        if (part.deployment() != layout.id()) {
            return part.deployment() < layout.id();
        }
        return deployment.isStopped()
                || layout.parts().stream()
                        .anyMatch(place -> place.origin() == part.origin() && place.moves() > part.moves());
    }
}
