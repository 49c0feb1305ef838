package dev.tidelock.cluster.balance;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.balance.MachineLoads.Group;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Layout;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which of a shard's copies may lead it, given the placement rules and pins of the parts on it. */
final class Leads {
    private Leads() {}

    static boolean allowed(Catalog catalog, Group group, String id) {
        Server server = catalog.server(id);
        if (server == null) {
            return false;
        }
        // Idle connectors have no pieces, and their rules hold all the same.
        Set<String> busy =
                group.pieces.stream().map(piece -> piece.deployment.name()).collect(Collectors.toSet());
        return group.pieces.stream().allMatch(piece -> allows(piece.deployment.layout(), piece.place, group, server))
                && catalog.deployments()
                        .on(group.shard.id())
                        .filter(row -> !busy.contains(row.name()) && catalog.deployed(row.name()) != null)
                        .allMatch(row -> Stream.ofNullable(row.layout().part(group.shard.id()))
                                .allMatch(place -> allows(row.layout(), place, group, server)));
    }

    private static boolean allows(Layout layout, Layout.PartPlace place, Group group, Server server) {
        String keptAt = layout.keptAt();
        Layout.Ties ties = place.ties();
        if (keptAt != null && group.shard.intended().contains(keptAt) && keptAt.equals(group.leader)) {
            return keptAt.equals(server.id());
        }
        return server.id().equals(group.shard.intended().getFirst())
                || (keptAt == null && !isTied(place))
                || (keptAt == null
                        && ties != null
                        && !ties.spread()
                        && server.site().equals(group.shard.site()));
    }

    /** Whether it matters where the part runs. */
    static boolean isTied(Layout.PartPlace place) {
        Layout.Ties ties = place.ties();
        return ties == null || ties.site() || ties.spread() || isHub(place);
    }

    /** It was deployed at a site that is quick to reach from its neighbours', and their steps wait for it. */
    static boolean isHub(Layout.PartPlace place) {
        return place.neighbours().size() > 1;
    }
}
