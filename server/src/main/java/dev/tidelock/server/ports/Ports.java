package dev.tidelock.server.ports;

import dev.tidelock.client.proto.Redirect;
import dev.tidelock.cluster.Directory;
import dev.tidelock.cluster.Directory.Route;
import dev.tidelock.cluster.Leadership;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.Venue;
import dev.tidelock.engine.Opening;
import dev.tidelock.model.NearNames;
import dev.tidelock.model.Operation;
import dev.tidelock.net.environment.Time;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.metrics.Metrics;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds ports and opens sessions on them, for gRPC and HTTP alike. Any thread may call it, and none is blocked. */
public final class Ports {
    /** This server may be the one that is cut off, so in the end a client must try another. */
    private static final long LONGEST_HOLD_MILLIS = 1000;

    private static final int CONFIRM_LEVEL = 3;

    final ClosedPortNotices closedPortNotices = new ClosedPortNotices();

    private final Hearing hearing = new Hearing();

    private final Venue member;
    private final Directory directory;
    private final PartitionRoutes partitions;
    private final Metrics metrics;
    private final LeaderWatch leaderWatch;

    public Ports(Venue member, Metrics metrics) {
        this.member = member;
        this.directory = member.directory();
        partitions = new PartitionRoutes(directory);
        this.metrics = metrics;
        leaderWatch = new LeaderWatch(this::leader, directory::news);
    }

    /** Where the port runs, or else keeps outcomes. Fails if it does not exist, if that cannot be told just now, or if the token falls short. */
    public CompletableFuture<Route> locate(PortClient client) {
        // A server that has just started knows the level only once it has found the port.
        return Seeks.isIn(client.open())
                ? find(client)
                        .thenCompose(
                                route -> Seeks.check(client.open(), level()).thenApply(_ -> route))
                : find(client);
    }

    private CompletableFuture<Route> find(PortClient client) {
        Route known = running(client);
        return known == null
                ? locateAfresh(client)
                : CompletableFuture.completedFuture(known).thenApply(route -> permitted(client, route));
    }

    /**
     * For a port that the shard does not have. If it is moving away, its clients are held until it runs again, and then go
     * straight there.
     */
    CompletableFuture<Route> locateElsewhere(PortClient client, int shard) {
        return Time.completeOnTimeout(
                        directory.arrival(client.connector(), client.port()), Duration.ofMillis(LONGEST_HOLD_MILLIS))
                .thenCompose(_ -> {
                    Route route = running(client);
                    return route == null || route.shard() == shard ? locateAfresh(client) : locate(client);
                });
    }

    private CompletableFuture<Route> locateAfresh(PortClient client) {
        return directory
                .refresh()
                .thenCompose(answered -> answered && running(client) == null && partitions.directions(client) == null
                        ? directory.confirm()
                        : CompletableFuture.completedFuture(answered))
                .thenApply(caughtUp -> {
                    Route route = running(client);
                    if (route != null) {
                        return permitted(client, route);
                    }
                    // If these are out of date, the partition says so.
                    ApiException directions = partitions.directions(client);
                    if (directions != null) {
                        throw directions;
                    }
                    if (!caughtUp) {
                        throw Failure.UNAVAILABLE.because("this server does not know the port '" + client.address()
                                + "', and cannot reach the catalog");
                    }
                    Route open = directory.port(client.connector(), client.port());
                    if (open != null && PartitionRoutes.isOutdated(client, open)) {
                        throw missing(client);
                    }
                    // A repeat still gets its outcome. A client that resumes has none to make.
                    Route closed = client.resume() || PartitionRoutes.begins(client) ? null : closed(client);
                    Route found = closed == null ? directory.port(client.connector(), client.port()) : closed;
                    if (found == null) {
                        throw client.resume() && closed(client) != null && partitions.insteadOfMissing(client) == null
                                ? Failure.NOT_FOUND.because(
                                        describeMissing(client)
                                                + ". What clients left at that port is kept, and is there again once it is deployed")
                                : missing(client);
                    }
                    return permitted(client, found);
                });
    }

    private @Nullable Route running(PortClient client) {
        Route route = directory.port(client.connector(), client.port());
        return route != null
                        && client.fits(route)
                        && !client.mistakes(route)
                        && !PartitionRoutes.isOutdated(client, route)
                ? route
                : null;
    }

    private @Nullable Route closed(PortClient client) {
        return directory.closedPort(client.connector(), client.port(), client.operation());
    }

    /** For a request that the outcomes of a closed port do not answer. */
    ApiException unserved(PortClient client) {
        return isTurned(client) ? Failure.WRONG_DIRECTION.because(describeMissing(client)) : missing(client);
    }

    private boolean isTurned(PortClient client) {
        Route route = directory.port(client.connector(), client.port());
        return route != null && !client.fits(route);
    }

    ApiException missing(PortClient client) {
        return Handshake.isOfOtherCluster(client.open(), clusterId())
                ? Handshake.otherCluster()
                : Objects.requireNonNullElseGet(
                        partitions.insteadOfMissing(client), () -> Failure.NOT_FOUND.because(describeMissing(client)));
    }

    /**
     * Opens a session, or returns null if this server does not lead the port's shard.
     *
     * @param thread the one thread that uses the session and hears its responses; it is the caller's
     */
    public @Nullable ShardSession open(
            PortClient client, Route route, Executor thread, Consumer<PortResponse> listener) {
        if (client.open().getEphemeral()) {
            return open(client, Opening.Kind.EPHEMERAL_STREAM, route, thread, listener);
        }
        boolean repeatsPuts = client.open().getReconnects() && client.operation() != Operation.TAKE;
        return open(client, repeatsPuts ? Opening.Kind.REPEATING_STREAM : Opening.Kind.STREAM, route, thread, listener);
    }

    @Nullable
    ShardSession open(
            PortClient client, Opening.Kind kind, Route route, Executor thread, Consumer<PortResponse> listener) {
        Leadership leadership = member.leadership(route.shard());
        if (leadership == null) {
            return null;
        }
        var session = new ShardSession(this, client, route, leadership, thread, listener);
        session.open(kind);
        return session;
    }

    /**
     * Completes once there is somewhere to send a client, here or elsewhere; or after a second without. Clients that
     * were sent away at once would keep coming back, and take the processor from the very copies that they wait for.
     *
     * @param lostAddress where the client has just been in vain, or empty
     */
    public CompletableFuture<Void> awaitLeader(int shard, String lostAddress) {
        Server leader = leader(shard);
        if (leader != null && (leader.equals(member.self()) || !leader.address().equals(lostAddress))) {
            return CompletableFuture.completedFuture(null);
        }
        var held = new CompletableFuture<Void>();
        Runnable withdraw = leaderWatch.onLeader(shard, leader == null ? null : leader.id(), () -> held.complete(null));
        return Time.completeOnTimeout(held, Duration.ofMillis(LONGEST_HOLD_MILLIS))
                .thenRun(withdraw);
    }

    /** Null unless a client that confirms would be misled. A library's worker always says so, and works at any level. */
    @Nullable
    ApiException refusalOfConfirm(PortClient client) {
        return client.open().getConfirm() && !client.open().getEphemeral() && level() < CONFIRM_LEVEL
                ? Failure.BAD_REQUEST.because(
                        "'confirm' needs all servers on release 0.6.0, and then `tidelock upgrade --finish`")
                : null;
    }

    public Hearing hearing() {
        return hearing;
    }

    /** Where a client should go instead. */
    public Redirect redirect(int shard) {
        Server leader = leader(shard);
        return Redirect.newBuilder()
                .setLeader(leader == null ? "" : leader.address())
                .addAllFallbacks(
                        directory.copies(shard).stream().map(Server::address).toList())
                .build();
    }

    /** The server believed to lead the shard, which is this one only if it does. */
    public @Nullable Server leader(int shard) {
        Server self = member.self();
        if (member.leadership(shard) != null) {
            return self;
        }
        Server leader = directory.leader(shard);
        if (leader == null || leader.id().equals(self.id())) {
            directory.doubt(shard);
            return null;
        }
        return leader;
    }

    /**
     * Runs the action once another server leads the shard. A paused leader neither answers nor closes its connection, so
     * nothing else would move the requests that wait there. The result withdraws the action.
     */
    public Runnable onSuccessor(int shard, Server leader, Runnable action) {
        return leaderWatch.onLeader(shard, leader.id(), action);
    }

    void doubt(int shard) {
        directory.doubt(shard);
    }

    /** A port may have moved, which this server would otherwise learn only with its next heartbeat. */
    void doubtRoutes() {
        var _ = directory.refresh();
    }

    /** The likelier successor comes first: of two candidates, the one with the greater id gives way. */
    List<String> fallbacks(int shard) {
        return directory.copies(shard).stream()
                .filter(server -> !server.id().equals(member.self().id()))
                .sorted(Comparator.comparing(Server::id))
                .map(Server::address)
                .toList();
    }

    public Server self() {
        return member.self();
    }

    Directory directory() {
        return directory;
    }

    int level() {
        return directory.level();
    }

    String clusterId() {
        return directory.clusterId();
    }

    /** A take waits for as long as there is nothing to take, so only the waits of puts are charted. */
    void noteWait(String connector, Operation operation, long nanos) {
        metrics.of(operation).waitSeconds().observe(nanos / 1e9);
        if (operation == Operation.PUT) {
            member.noteWait(connector, nanos);
        }
    }

    Metrics metrics() {
        return metrics;
    }

    private static Route permitted(PortClient client, Route route) {
        client.require(route.operation());
        if (client.mistakes(route)) {
            throw Failure.WRONG_DIRECTION.because(client.address()
                    + (route.operation() == Operation.PUT ? " is an input: put to it" : " is an output: take from it"));
        }
        return route;
    }

    private String describeMissing(PortClient client) {
        if (isTurned(client)) {
            return "the port " + client.port() + " is now "
                    + (client.operation() == Operation.PUT ? "an output" : "an input");
        }
        List<String> ports = directory.ports(client.connector());
        if (ports.isEmpty()) {
            return "no connector named '" + client.connector() + "' is deployed"
                    + NearNames.suggest(
                            client.connector(),
                            directory.connectorsNear(client.connector()).stream()
                                    .filter(name -> client.maySee(name + "/" + client.port())));
        }
        return "the connector '" + client.connector() + "' has no port named '" + client.port() + "'"
                + NearNames.suggest(
                        client.port(), ports.stream().filter(port -> client.maySee(client.connector() + "/" + port)));
    }
}
