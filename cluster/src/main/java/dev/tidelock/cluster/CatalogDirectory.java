package dev.tidelock.cluster;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.control.Follower;
import dev.tidelock.cluster.shard.Copies;
import dev.tidelock.cluster.shard.Copy;
import dev.tidelock.cluster.shard.Leaders;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Ports and copies from the view of the catalog, and leaders from what they say themselves. */
record CatalogDirectory(CatalogView view, Leaders leaders, Copies local, Follower follower) implements Directory {
    private static final Duration RECENT_CLAIM = Duration.ofMillis(300);

    @Override
    public @Nullable Route port(String connector, String port) {
        Layout.PortPlace found = places(connector).get(port);
        return found == null ? null : new Route(found.place().shard(), found.operation());
    }

    @Override
    public List<String> connectors() {
        Catalog catalog = view.get();
        return catalog.deployments().rows().keySet().stream()
                .filter(name -> catalog.deployed(name) != null)
                .toList();
    }

    @Override
    public List<String> ports(String connector) {
        return List.copyOf(places(connector).keySet());
    }

    private Map<String, Layout.PortPlace> places(String connector) {
        Deployment deployment = view.get().deployed(connector);
        return deployment == null ? Map.of() : deployment.layout().ports();
    }

    @Override
    public @Nullable Server leader(int shard) {
        String leader = leaderId(shard);
        return leader == null ? null : view.get().server(leader);
    }

    /** A copy here hears of an election sooner than a claim can tell of it. One that has stopped hears nothing. */
    private @Nullable String leaderId(int shard) {
        Copy copy = local.get(shard);
        if (copy == null) {
            return leaders.leader(shard);
        }
        return copy.group()
                .leader()
                .orElseGet(() -> leaders.confirmedWithin(shard, RECENT_CLAIM) ? leaders.leader(shard) : null);
    }

    @Override
    public List<Server> copies(int shard) {
        Catalog catalog = view.get();
        return catalog.copies(shard).stream()
                .map(catalog::server)
                .filter(Objects::nonNull)
                .toList();
    }

    @Override
    public CompletableFuture<?> news(int shard) {
        return leaders.news(shard);
    }

    @Override
    public void doubt(int shard) {
        leaders.doubt(shard);
    }

    @Override
    public CompletableFuture<Boolean> refresh() {
        return follower.refresh();
    }
}
