package dev.tidelock.cluster.control.place;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.ShardAssignment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.Set;

/** Decides which shards to make and which to move. It has no effect but on the edit. */
public final class RepairPlan {
    /** Copying a shard takes disk and network from the steps, so only this many arrive at one server at once. */
    private static final int ARRIVALS_PER_SERVER = 2;

    private static final int MOVES = 64;

    private RepairPlan() {}

    /** A shard stays with its site, where connectors were placed, so a server that moves to another leaves it. */
    public static void evict(Edit edit) {
        Catalog catalog = edit.base();
        for (Shard shard : catalog.dataShards()) {
            String home = shard.home();
            if (home != null && !catalog.requireServer(home).server().site().equals(shard.site())) {
                edit.put(shard.withHome(null));
            }
        }
    }

    /** Gives each server that needs one a shard: one that a removed server left at its site, or else a new one. */
    public static void house(Edit edit, LiveServers liveServers) {
        Catalog catalog = edit.base();
        List<Server> homeless = new ShardAssignment(catalog).waiting();
        if (homeless.isEmpty()) {
            return;
        }
        List<Shard> orphans = new ArrayList<>(catalog.dataShards());
        orphans.removeIf(shard -> shard.home() != null || shard.siteDurable());
        CopyPlacer placer = new CopyPlacer(catalog, liveServers);
        PrimitiveIterator.OfInt ids = ShardIds.free(catalog, liveServers);
        for (Server server : homeless) {
            Optional<Shard> orphan = orphans.stream()
                    .filter(shard -> shard.site().equals(server.site()))
                    .findFirst();
            orphan.ifPresent(orphans::remove);
            edit.put(orphan.map(shard -> shard.withHome(server.id()))
                    .orElseGet(() -> placer.create(ids.nextInt(), server, false)));
        }
    }

    /** Starts the moves that are needed, those that restore a lost copy first, and redirects those that cannot end. */
    public static void move(Edit edit, LiveServers liveServers) {
        Catalog catalog = edit.base();
        List<String> arrivals = new ArrayList<>();
        catalog.shards().stream().forEach(shard -> arrivals.addAll(shard.arriving(shard.intended())));
        CopyPlacer placer = new CopyPlacer(catalog, liveServers);
        Set<Integer> used = catalog.deployments().usedShards();
        List<Shard> urgentFirst = catalog.shards().stream()
                .filter(liveServers::hasMajority)
                .sorted(Comparator.<Shard, Boolean>comparing(
                                shard -> shard.copies().stream().allMatch(placer::isActive))
                        .thenComparing(shard -> shard.id() != Shard.CATALOG && !used.contains(shard.id())))
                .toList();
        for (Shard shard : urgentFirst) {
            Optional<List<String>> target = Optional.empty();
            if (shard.moving()) {
                target = placer.redirected(shard);
            } else if (arrivals.size() < MOVES && liveServers.wasLed(shard)) {
                // Before a group has formed, a move would start its copies with different members, and it never could.
                target = placer.next(shard)
                        .filter(next -> shard.arriving(next).stream()
                                .allMatch(server -> Collections.frequency(arrivals, server) < ARRIVALS_PER_SERVER));
            }
            target.ifPresent(next -> {
                placer.moved(shard, next);
                arrivals.addAll(shard.arriving(next));
                edit.put(shard.movingTo(next));
            });
        }
    }
}
