package dev.tidelock.cluster.shard;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Shard;
import java.util.List;
import java.util.Set;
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

    /** For a shard's leader: what its lost parts wait for, or null if it has every part that should run there. */
    static @Nullable String waitingFor(int shard, ShardMachine machine, Catalog catalog) {
        List<String> lost = catalog.deployments().stream()
                .filter(deployment -> deployment.stage() == Deployment.Stage.RUNNING
                        && deployment.layout().shards().contains(shard)
                        && machine.hasLost(
                                deployment.name(),
                                deployment.layout().id(),
                                catalog.deployments().stamp(deployment.name())))
                .map(Deployment::name)
                .sorted()
                .toList();
        if (lost.isEmpty()) {
            return null;
        }
        String more = lost.size() > NAMES_SHOWN ? " and " + (lost.size() - NAMES_SHOWN) + " more" : "";
        return "an operator to undeploy " + String.join(", ", lost.subList(0, Math.min(lost.size(), NAMES_SHOWN)))
                + more + ", whose state on this shard is lost";
    }
}
