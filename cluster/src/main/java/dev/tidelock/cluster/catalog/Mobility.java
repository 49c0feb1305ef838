package dev.tidelock.cluster.catalog;

import dev.tidelock.cluster.catalog.Layout.PartPlace;
import dev.tidelock.cluster.catalog.Layout.Ties;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Which parts may move, and where to. It needs only a view of the catalog, and says nothing of a shard's health. */
public final class Mobility {
    private Mobility() {}

    /** The parts that the balancer may move now. */
    public static List<PartPlace> movable(Deployment deployment) {
        boolean free = deployment.isRunning() && deployment.layout().keptAt() == null;
        return free ? deployment.layout().parts() : List.of();
    }

    /** A shard runs at most one part of a connector, and the part's placement rules must hold there. */
    public static boolean allows(Catalog catalog, Layout layout, PartPlace part, Shard to) {
        Shard from = catalog.shards().get(part.shard());
        if (from == null
                || to.id() == Shard.CATALOG
                || layout.part(to.id()) != null
                || from.siteDurable() != to.siteDurable()) {
            return false;
        }
        Ties ties = ties(part);
        if ((ties.site() || from.siteDurable()) && !from.site().equals(to.site())) {
            return false;
        }
        return !ties.spread()
                || layout.parts().stream()
                        .filter(other ->
                                other.shard() != part.shard() && ties(other).spread())
                        .noneMatch(other -> Objects.equals(machine(catalog, other.shard()), machine(catalog, to.id())));
    }

    /** Whether it has regions that may run anywhere. Those with copies at one site lie between nodes that asked for that. */
    public static boolean isLoose(Catalog catalog, PartPlace part) {
        Shard shard = catalog.shards().get(part.shard());
        return ties(part).loose() && shard != null && !shard.siteDurable();
    }

    public static boolean isSpread(PartPlace part) {
        return ties(part).spread();
    }

    /** The shards that a server leads unless it has lent them. The one for what no rule ties down comes first. */
    public static List<Shard> shardsOf(Catalog catalog, String server) {
        return catalog.dataShards().stream()
                .filter(shard -> shard.intended().getFirst().equals(server))
                .sorted(Comparator.comparing(Shard::siteDurable).thenComparing(shard -> !server.equals(shard.home())))
                .toList();
    }

    private static Ties ties(PartPlace part) {
        return Objects.requireNonNullElse(part.ties(), Ties.UNKNOWN);
    }

    private static @Nullable String machine(Catalog catalog, int id) {
        Shard shard = catalog.shards().get(id);
        var server = shard == null ? null : catalog.server(shard.intended().getFirst());
        return server == null ? null : server.machine();
    }
}
