package dev.tidelock.cluster.admin;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Revoke;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.Controller;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.route.LeaderCalls;
import dev.tidelock.net.Levels;
import java.time.Duration;
import java.util.Set;

/**
 * Tokens that this server was told to refuse while the catalog may be down, or about to go back to a state without them. It has the catalog
 * revoke each whenever that lacks it, so that nothing depends on the operator's command living to see it.
 */
final class HeldRevocations {
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final Duration PAUSE = Duration.ofMillis(500);

    private final CatalogView view;
    private final Calls calls;
    private final LeaderCalls leaders;
    private volatile ImmutableSet<String> tokens = ImmutableSet.of();

    HeldRevocations(CatalogView view, Calls calls, LeaderCalls leaders) {
        this.view = view;
        this.calls = calls;
        this.leaders = leaders;
    }

    Set<String> tokens() {
        return tokens;
    }

    /** Not for several threads at once. */
    void add(String token) {
        boolean isFirst = tokens.isEmpty();
        tokens = Sets.union(tokens, Set.of(token)).immutableCopy();
        if (isFirst) {
            var _ = calls.background(() -> {
                while (!Waiting.stopping()) {
                    passOn();
                    Waiting.sleep(PAUSE);
                }
            });
        }
    }

    private void passOn() {
        Catalog catalog = view.get();
        try {
            for (String token : tokens) {
                if (catalog.level() >= Levels.TYPED && catalog.revokedTokens().get(token) == null) {
                    leaders.call(Shard.CATALOG, Controller.REVOKE, new Revoke(token), PATIENCE);
                }
            }
        } catch (ClusterException _) {
            // The catalog has no leader yet.
        }
    }
}
