package dev.tidelock.cluster.control.join;

import com.google.common.collect.Sets;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Keeps a shard whose copies have all restarted from serving by an old view. Disks that were rolled back look like restarted ones,
 * and their views do not show that a part has left. A majority of the catalog's servers would know.
 *
 * <p>So a copy is <i>cleared</i> to serve once its server has the view of the catalog's leader, those of a majority of the catalog's
 * servers, or that of a copy which is cleared. An operator can clear it too, and no timer does. It stays so until the server stops, so
 * a failover waits for nothing. A {@code durability: site} shard needs none of this, since it must serve in a site that is cut off.
 */
public final class StartCheck {
    private static final Duration PAUSE = Duration.ofMillis(100);

    /** The version of a server's view, and the shards for which that is good enough. */
    record Standing(long version, Set<Integer> cleared) {}

    private static final Method<Boolean, Standing> STANDING = new Method<>("cleared", Boolean.class, Standing.class);

    /** An operator's word that a shard may serve without the catalog's. */
    public static final Method<Integer, Boolean> CLEAR = new Method<>("clear", Integer.class, Boolean.class);

    private final Calls calls;
    private final CatalogView view;
    private final ViewKeeper viewKeeper;
    private final Copies copies;
    private final Set<Integer> cleared = ConcurrentHashMap.newKeySet();

    /** The servers whose views, as they were at some time since this one started, its own contains. */
    private final Set<String> heard = ConcurrentHashMap.newKeySet();

    private final Set<String> beingAsked = ConcurrentHashMap.newKeySet();

    public StartCheck(Calls calls, CatalogView view, ViewKeeper viewKeeper, Copies copies) {
        this.calls = calls;
        this.view = view;
        this.viewKeeper = viewKeeper;
        this.copies = copies;
    }

    /** Asks in the background, until the catalog has answered. */
    public void start() {
        calls.serve(STANDING, _ -> {
            Set<Integer> shards = Set.copyOf(Sets.filter(copies.held(), this::isCleared));
            return new Standing(view.get().version(), shards);
        });
        calls.serve(CLEAR, shard -> {
            copies.require(shard).noteFork();
            return cleared.add(shard);
        });
        var _ = calls.background(() -> {
            do {
                askAround();
                Waiting.sleep(PAUSE);
                copies.reviewService();
            } while (!view.wasEverConfirmed());
            copies.reviewService();
        });
    }

    public boolean isCleared(int shard) {
        Catalog catalog = view.get();
        Shard row = catalog.shards().get(shard);
        List<String> servers = catalog.copies(Shard.CATALOG);
        if (view.wasEverConfirmed()
                || (row != null && row.siteDurable())
                || 2 * servers.stream().filter(heard::contains).count() > servers.size()) {
            cleared.add(shard);
        }
        return cleared.contains(shard);
    }

    private void askAround() {
        Catalog catalog = view.get();
        copies.held().stream()
                .filter(shard -> shard != Shard.CATALOG && !isCleared(shard))
                .flatMap(shard -> Stream.concat(catalog.copies(shard).stream(), catalog.copies(Shard.CATALOG).stream()))
                .distinct()
                .filter(beingAsked::add)
                .forEach(server -> {
                    var _ = calls.background(() -> ask(server));
                });
    }

    private void ask(String server) {
        try {
            Standing standing = calls.call(server, STANDING, true, ViewKeeper.FETCH_TIMEOUT);
            viewKeeper.fetchFrom(List.of(server), ViewKeeper.FETCH_TIMEOUT);
            if (view.get().history().contains(standing.version())) {
                heard.add(server);
                cleared.addAll(Sets.intersection(standing.cleared(), copies.held()));
            }
        } catch (ClusterException silent) {
            // It is asked again.
        } finally {
            beingAsked.remove(server);
        }
    }
}
