package dev.tidelock.cluster.shard;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.engine.StoredPart;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares a shard with what the catalog says that it holds. Only that can show a loss that all its copies share. */
final class Losses {
    private static final int NAMES_SHOWN = 5;

    private Losses() {}

    /**
     * Whether copies that are all empty may have lost something, and so must not found the shard.
     *
     * @param stored the shards that have files on this server
     */
    static boolean mayHaveHeldData(int shard, CatalogView view, Set<Integer> stored) {
        if (shard == Shard.CATALOG) {
            return view.known() || stored.stream().anyMatch(other -> other != Shard.CATALOG);
        }
        return !view.confirmed()
                || view.get().deployments().stream()
                        .map(Losses::installed)
                        .anyMatch(layout -> layout != null && layout.shards().contains(shard));
    }

    /** The latest layout that all its shards are known to have saved. */
    private static @Nullable Layout installed(Deployment deployment) {
        return switch (deployment.stage()) {
            case INSTALLING, REPLACING, ABANDONING -> deployment.other();
            default -> deployment.layout();
        };
    }

    /** For a shard's leader: what it waits for, or null if it has the parts that should run there and none that is newer. */
    static @Nullable String waitingFor(int shard, ShardMachine.Holdings holdings, Catalog catalog) {
        Set<String> present = new HashSet<>();
        Set<String> unknown = new TreeSet<>();
        for (StoredPart part : holdings.parts()) {
            String name = part.connector();
            Deployment deployment = catalog.deployments().get(name);
            if (part.state() == StoredPart.State.IDLE || holdings.fence(name) > catalog.version()) {
                continue;
            }
            if (deployment != null && Strays.shouldRun(shard, part, deployment)) {
                present.add(name);
            } else if (deployment == null || (deployment.stage().settled() && !Strays.isSuperseded(part, deployment))) {
                unknown.add(name);
            }
        }
        if (!unknown.isEmpty()) {
            return "an operator to put back a later catalog, since this one has lost track of " + names(unknown)
                    + "; or to undeploy what it lists of them and deploy them again, which gives up what they hold";
        }
        // An order that the view does not know of yet may have removed a part.
        List<String> lost = catalog.deployments().stream()
                .filter(deployment -> deployment.stage() == Deployment.Stage.RUNNING
                        && deployment.layout().shards().contains(shard)
                        && !present.contains(deployment.name())
                        && holdings.fence(deployment.name()) <= catalog.version())
                .map(Deployment::name)
                .toList();
        return lost.isEmpty()
                ? null
                : "an operator to undeploy " + names(lost)
                        + ", whose state on this shard is lost (with --force, if need be)";
    }

    static String waitingForOutOfStep(List<String> connectors) {
        return "an operator to undeploy " + names(connectors)
                + " with --force, since one of its shards has lost part of its state";
    }

    private static String names(Collection<String> all) {
        String more = all.size() > NAMES_SHOWN ? " and " + (all.size() - NAMES_SHOWN) + " more" : "";
        return all.stream().limit(NAMES_SHOWN).collect(Collectors.joining(", ")) + more;
    }
}
