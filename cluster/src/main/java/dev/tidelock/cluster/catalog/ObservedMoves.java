package dev.tidelock.cluster.catalog;

import dev.tidelock.engine.Mover.Sighting;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The moves that this server's own shards have taken part in, until the catalog has them. They let both ends of a move
 * send clients the right way without waiting for it. Any thread may call.
 */
public final class ObservedMoves {
    private record Key(long deployment, int origin) {}

    /** The future completes when the part runs again, or the sighting is replaced. */
    private record Seen(Sighting sighting, CompletableFuture<Void> over) {}

    private final Map<Key, Seen> latest = new ConcurrentHashMap<>();

    public void note(Sighting sighting) {
        Seen next = new Seen(sighting, new CompletableFuture<>());
        if (sighting.running()) {
            next.over().complete(null);
        }
        Seen before;
        synchronized (this) {
            Key key = new Key(sighting.deployment(), sighting.origin());
            before = latest.get(key);
            if (before != null && rank(before.sighting()) > rank(sighting)) {
                return;
            }
            latest.put(key, next);
        }
        if (before != null) {
            before.over().complete(null);
        }
    }

    /** Where the part that the layout has on {@code shard} was last seen to run. */
    public int shard(Layout layout, int shard) {
        Sighting sighting = news(layout, shard).sighting();
        return sighting.running() ? sighting.shard() : shard;
    }

    /** Completes at once, unless the part has left a shard here and does not run elsewhere yet. */
    public CompletableFuture<Void> arrival(Layout layout, int shard) {
        return news(layout, shard).over().copy();
    }

    /** Forgets what the catalog has caught up with. */
    void review(Catalog catalog) {
        latest.forEach((key, seen) -> {
            Deployment row = catalog.deployments().withLayout(key.deployment());
            boolean stale = row == null
                    ? key.deployment() <= catalog.version()
                    : row.layout().parts().stream()
                            .noneMatch(part -> part.origin() == key.origin()
                                    && part.moves() < seen.sighting().moves());
            if (stale && latest.remove(key, seen)) {
                seen.over().complete(null);
            }
        });
    }

    private Seen news(Layout layout, int shard) {
        Layout.PartPlace part = latest.isEmpty() ? null : layout.part(shard);
        Seen seen = part == null ? null : latest.get(new Key(layout.id(), part.origin()));
        return part != null && seen != null && seen.sighting().moves() > part.moves()
                ? seen
                : new Seen(new Sighting(layout.id(), shard, 0, shard, true), CompletableFuture.completedFuture(null));
    }

    private static long rank(Sighting sighting) {
        return 2L * sighting.moves() + (sighting.running() ? 1 : 0);
    }
}
