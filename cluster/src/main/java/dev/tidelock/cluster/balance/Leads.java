package dev.tidelock.cluster.balance;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.balance.MachineLoads.Group;
import dev.tidelock.cluster.balance.MachineLoads.Piece;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Layout;

/** Which of a shard's copies may lead it, given the placement rules and pins of the parts on it. */
final class Leads {
    private Leads() {}

    static boolean allowed(Catalog catalog, Group group, String id) {
        Server server = catalog.server(id);
        boolean home = id.equals(group.shard.intended().getFirst());
        return server != null
                && group.pieces.stream().allMatch(piece -> {
                    String keptAt = piece.deployment.layout().keptAt();
                    Layout.Ties ties = piece.place.ties();
                    if (keptAt != null && group.shard.intended().contains(keptAt) && keptAt.equals(group.leader)) {
                        return keptAt.equals(id);
                    }
                    return home
                            || (keptAt == null && !isTied(piece))
                            || (keptAt == null
                                    && ties != null
                                    && !ties.spread()
                                    && server.site().equals(group.shard.site()));
                });
    }

    /** Whether it matters where the part runs. */
    static boolean isTied(Piece piece) {
        Layout.Ties ties = piece.place.ties();
        return ties == null || ties.site() || ties.spread() || isHub(piece);
    }

    /** It was deployed at a site that is quick to reach from its neighbours', and their steps wait for it. */
    static boolean isHub(Piece piece) {
        return piece.place.neighbours().size() > 1;
    }
}
