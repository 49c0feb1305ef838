package dev.tidelock.cluster;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Deployments;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.RestoreMark;
import dev.tidelock.cluster.control.join.ViewKeeper;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.cluster.shard.route.Leaders;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Partitioning;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Ports and copies from the view of the catalog, and leaders from what they say themselves. */
record CatalogDirectory(CatalogView view, Leaders leaders, Copies local, ViewKeeper viewKeeper) implements Directory {
    private static final int NEAR_NAMES = 250;

    private static final Duration RECENT_CLAIM = Duration.ofMillis(300);

    @Override
    public @Nullable Route port(String connector, String port) {
        return withPort(
                connector,
                port,
                (layout, found) -> new Route(
                        view.sightings().shard(layout, found.place().shard()),
                        found.operation(),
                        null,
                        layout.partitioning()));
    }

    @Override
    public @Nullable Route portInPartitions(String connector, String port) {
        Catalog catalog = view.get();
        Deployment first = catalog.deployments().firstPartition(connector);
        Route route = first == null ? null : port(first.name(), port);
        if (first == null || route != null) {
            return route;
        }
        // Some may run another version.
        return catalog.requireAll(connector).stream()
                .flatMap(row -> Stream.ofNullable(port(row.name(), port)))
                .findFirst()
                .orElse(null);
    }

    @Override
    public List<String> divisions(String name) {
        Deployments rows = view.get().deployments();
        Deployment first = rows.firstPartition(name);
        Partitioning partitioning = first == null ? null : first.layout().partitioning();
        if (partitioning == null ? !rows.hasPartitionRows(name) : !partitioning.redivided()) {
            return List.of();
        }
        return rows.family(name).stream()
                .filter(row -> !row.keepsNothing())
                .map(Deployment::name)
                .toList();
    }

    @Override
    public @Nullable Route closedPort(String connector, String port, @Nullable Operation operation) {
        Deployment deployment = view.get().deployments().get(connector);
        if (deployment == null) {
            return null;
        }
        if (deployment.layout().hasPort(port, operation)) {
            throw Waiting.unavailable(connector + " has just been deployed");
        }
        Layout.ClosedPort closed = deployment.layout().closedPort(port, operation);
        if (closed == null && deployment.layout().needsConversion()) {
            throw Waiting.unavailable(connector + " is being converted from the format of an earlier release");
        }
        if (deployment.isSettled()) {
            return closed == null
                    ? null
                    : new Route(
                            closed.shard(),
                            closed.operation(),
                            deployment.layout().id());
        }
        if (deployment.layouts().stream()
                .anyMatch(layout -> layout.hasPort(port, operation) || layout.closedPort(port, operation) != null)) {
            throw Waiting.unavailable(connector + " is " + deployment.word());
        }
        return null;
    }

    @Override
    public CompletableFuture<Void> arrival(String connector, String port) {
        return Objects.requireNonNullElseGet(
                withPort(
                        connector,
                        port,
                        (layout, found) ->
                                view.sightings().arrival(layout, found.place().shard())),
                () -> CompletableFuture.completedFuture(null));
    }

    private <T> @Nullable T withPort(String connector, String port, BiFunction<Layout, Layout.PortPlace, T> work) {
        Deployment deployment = view.get().deployed(connector);
        if (deployment == null) {
            return null;
        }
        Layout layout = deployment.state().serving(port);
        Layout.PortPlace found = layout.ports().get(port);
        return found == null ? null : work.apply(layout, found);
    }

    @Override
    public String clusterId() {
        Catalog catalog = view.get();
        return catalog.clusterId() + RestoreMark.in(catalog).id();
    }

    @Override
    public int level() {
        return view.get().level();
    }

    @Override
    public List<String> connectors() {
        return view.get().connectors();
    }

    @Override
    public List<String> connectorsNear(String name) {
        NavigableSet<String> all = view.get().deployments().deployed();
        return Stream.of(all.headSet(name, false).descendingSet(), all.tailSet(name, true))
                .flatMap(side -> side.stream().limit(NEAR_NAMES))
                .toList();
    }

    @Override
    public List<String> ports(String connector) {
        Catalog catalog = view.get();
        Deployment deployment = Optional.ofNullable(catalog.deployed(connector))
                .orElseGet(() -> catalog.deployments().firstPartition(connector));
        return deployment == null
                ? List.of()
                : List.copyOf(deployment.layout().ports().keySet());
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
                .filter(Server::hasAddresses)
                .toList();
    }

    @Override
    public CompletableFuture<?> news(int shard) {
        return leaders.news(shard);
    }

    @Override
    public @Nullable String siteOf(String address) {
        return view.get().servers().stream()
                .map(Enrolment::server)
                .filter(server -> server.address().equals(address))
                .map(Server::site)
                .findFirst()
                .orElse(null);
    }

    @Override
    public void doubt(int shard) {
        leaders.doubt(shard);
    }

    @Override
    public CompletableFuture<Boolean> refresh() {
        return viewKeeper.refresh();
    }

    @Override
    public CompletableFuture<Boolean> confirm() {
        return viewKeeper.confirm();
    }
}
