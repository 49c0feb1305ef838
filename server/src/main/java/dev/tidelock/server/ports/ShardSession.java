package dev.tidelock.server.ports;

import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Redirect;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.Directory.Route;
import dev.tidelock.cluster.Leadership;
import dev.tidelock.cluster.PortName;
import dev.tidelock.engine.Bearer;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Session;
import dev.tidelock.model.Operation;
import dev.tidelock.net.environment.Time;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's session with an engine that this server runs, as seen from one network thread. Its methods are called on
 * that thread, and so is its listener. The last response has a redirect or an error, unless it is ended first.
 */
public final class ShardSession {
    /** More responses than this between the shard's thread and the network's mean that the latter is behind. */
    private static final int MOST_IN_TRANSIT = 8;

    /** With more streams than this, a server's messages cost more than its steps. */
    private static final int CROWD = 400;

    private final AtomicInteger inTransit = new AtomicInteger();
    private final Ports ports;
    private final PortClient client;
    private final PortName port;
    private final Route route;
    private final @Nullable RouteCheck routeCheck;
    private final int shard;
    private final Leadership leadership;
    private final Executor thread;
    private final Consumer<PortResponse> listener;
    private Runnable stopWatchingTerm = () -> {};
    private Runnable stopWatchingSuccessors = () -> {};
    private boolean stream;
    private boolean opened;
    private boolean ended;
    private boolean closed;
    private boolean doneSincePing;
    private volatile boolean clientIsBehind;

    // These two belong to the shard's thread.
    private final Answers answers;
    private @Nullable Session session;

    ShardSession(
            Ports ports,
            PortClient client,
            Route route,
            Leadership leadership,
            Executor thread,
            Consumer<PortResponse> listener) {
        this.ports = ports;
        this.client = client;
        this.port = new PortName(client.connector(), client.port());
        this.route = route;
        this.routeCheck = RouteCheck.of(client, route);
        this.shard = route.shard();
        this.leadership = leadership;
        this.thread = thread;
        this.listener = listener;
        answers = new Answers(
                leadership,
                route.partitioning(),
                ports.metrics().of(route.operation()),
                nanos -> ports.noteWait(client.connector(), route.operation(), nanos),
                Opened.newBuilder()
                        .setCluster(ports.clusterId())
                        .setLeader(ports.self().address())
                        .addAllFallbacks(ports.fallbacks(shard))
                        .setOthersSilent(ports.hearing().isSilent(client))
                        .setWithdrawn(client.open().getWithdraw())
                        .build(),
                this::handOver,
                () -> session == null || route.operation() != Operation.PUT ? 0 : session.steppedThrough(),
                () -> clientIsBehind || inTransit.get() > MOST_IN_TRANSIT,
                () -> ports.metrics().openStreams() > CROWD);
    }

    /** Says whether responses wait for the client to take in earlier ones. */
    public void noteClientIsBehind(boolean behind) {
        if (clientIsBehind != behind) {
            clientIsBehind = behind;
        }
    }

    /** From the shard's thread. */
    private void handOver(PortResponse response) {
        inTransit.incrementAndGet();
        thread.execute(() -> {
            try {
                deliver(response);
            } finally {
                inTransit.decrementAndGet();
            }
        });
    }

    // A task that the shard does not take needs no handling anywhere here: the term has ended, and onEnd says so.
    void open(Opening.Kind kind) {
        stream = kind.isStream();
        ApiException tooEarly = stream ? ports.refusalOfConfirm(client) : null;
        if (tooEarly != null) {
            thread.execute(() -> deliver(lastResponse(tooEarly)));
            return;
        }
        if (stream && Handshake.isOfOtherCluster(client.open(), ports.clusterId())) {
            thread.execute(() -> deliver(lastResponse(Handshake.otherCluster())));
            return;
        }
        if (stream && route.isClosed() && ports.closedPortNotices.contains(route, client)) {
            thread.execute(() -> deliver(lastResponse(ports.missing(client))));
            return;
        }
        Opening opening =
                Handshake.opening(client.open(), kind, ports.clusterId()).by(client.tenant());
        Long keeper = route.keeper();
        stopWatchingTerm = leadership.onEnd(() -> thread.execute(this::termEnded));
        leadership.submit(
                port,
                0,
                engine -> session = keeper == null
                        ? engine.open(client.connector(), client.port(), client.client(), opening, answers)
                        : engine.admin()
                                .openClosed(
                                        keeper, client.port(), route.operation(), client.client(), opening, answers));
        if (client.open().getStay()) {
            tell(Session::stay);
        } else if (stream && client.open().getAwaitAfterClose()) {
            tell(Session::awaitAfterClose);
        }
        if (client.open().getThrowaway()) {
            tell(Session::markThrowaway);
        }
        if (client.open().getConfirm()) {
            tell(Session::confirmRetries);
        }
        long settled = client.open().getSettledThrough();
        if (settled > 0) {
            tell(open -> open.requireSettled(settled));
        }
    }

    /** For a session that lasts. Its client and its engine hear of each likely successor. */
    public void beginStream(@Nullable Bearer bearer) {
        tell(open -> {
            open.beginStream();
            if (bearer != null) {
                open.authorize(bearer);
            }
        });
        stopWatchingSuccessors = leadership.onSuccessor(client.connector(), successor -> {
            tell(Session::expectRedirect);
            thread.execute(() -> deliver(
                    Response.newBuilder().setNextLeader(successor.address()).build()));
        });
    }

    /** A bare ping wakes the shard only if it is the first to ask after a {@code done}, or the port is closed. */
    public void submit(Batch batch) {
        boolean ping = batch.request().getPing();
        if (!ping || !batch.isEmpty() || doneSincePing || route.isClosed()) {
            submit(batch, 0, false, batch::applyTo);
        }
        doneSincePing = !ping && (doneSincePing || batch.request().getDone() > 0);
    }

    /** See {@link Session#checkIn}. */
    public void checkIn() {
        tell(Session::checkIn);
    }

    private void tell(Consumer<Session> news) {
        leadership.submit(port, 0, _ -> {
            if (session != null) {
                news.accept(session);
            }
        });
    }

    void submit(LeaderRequest leaderRequest) {
        submit(
                leaderRequest.batch(),
                leaderRequest.batch().waitedNanos(),
                leaderRequest.again(),
                leaderRequest::applyTo);
    }

    private void submit(Batch batch, long forwardedNanos, boolean again, Consumer<Session> work) {
        long arrivedNanos = Time.nanos();
        if (routeCheck != null) {
            batch.checkRoutes(routeCheck);
        }
        long sentNanos = Time.loopNanos() - forwardedNanos;
        leadership.submit(port, batch.bytes(), _ -> {
            if (session != null && !answers.hasFailed()) {
                answers.expect(batch, arrivedNanos);
                if (batch.firstSeq() > 0) {
                    session.sentAt(sentNanos, again);
                }
                work.accept(session);
                // A client that only pings has no more repeats, and would wait in vain for its `done` to be saved.
                if (route.isClosed()
                        && batch.request().getPing()
                        && batch.firstSeq() == 0
                        && !batch.request().hasRecall()) {
                    session.forget();
                }
            }
        });
    }

    public boolean shardIsBehind() {
        return leadership.behind(port);
    }

    public boolean shardIsFull() {
        return leadership.full(port);
    }

    /** Runs {@code action} once the shard has taken in all that was submitted here, and has room for more. */
    public void whenDrained(Runnable action) {
        leadership.submit(port, 0, _ -> leadership.whenRoom(port, () -> thread.execute(action)));
    }

    /** The client has closed its connection, which withdraws its operations unless they stay. The listener hears nothing more. */
    public void close() {
        end(Session::close);
    }

    /** Ends the session for any other reason, which leaves saved requests waiting. The listener hears nothing more. */
    public void detach() {
        end(Session::detach);
    }

    private void end(Consumer<Session> how) {
        if (closed) {
            return;
        }
        closed = true;
        stopWatchingTerm.run();
        stopWatchingSuccessors.run();
        leadership.submit(port, 0, _ -> {
            if (session != null && !answers.hasFailed()) {
                how.accept(session);
            }
        });
    }

    private void termEnded() {
        deliver(Response.newBuilder().setRedirect(ports.redirect(shard)).build());
    }

    private void deliver(Response response) {
        deliver(PortResponse.of(response));
    }

    private void deliver(PortResponse whole) {
        Response response = whole.rest();
        if (closed || ended) {
            return;
        }
        if (response.hasOpened()
                && client.operation() != null
                && client.fits(route)
                && response.getOpened().getIsPutPort() != (route.operation() == Operation.PUT)) {
            // A deploy has turned the port round since it was looked up.
            ended = true;
            explainMissingPort();
            return;
        }
        opened |= response.hasOpened();
        ended = response.hasError() || response.hasRedirect();
        if (response.getError().getCode() == Error.Code.NO_SUCH_PORT) {
            listener.accept(whole.withRest(response.toBuilder().clearError()));
            explainMissingPort();
        } else if (stream && response.hasRedirect()) {
            listener.accept(whole.withRest(response.toBuilder().clearError()));
        } else if (stream && response.getError().getGeneration() != Opening.ANY_GENERATION) {
            listener.accept(whole.withRest(response.toBuilder().setError(Handshake.explain(response.getError()))));
        } else {
            listener.accept(whole);
        }
    }

    /** A shard also lacks a port that is being installed, changed or moved. Only the catalog can say that it is gone. */
    private void explainMissingPort() {
        var _ = ports.locateElsewhere(client, shard)
                .whenCompleteAsync(
                        (now, thrown) -> {
                            if (!closed) {
                                listener.accept(PortResponse.of(thrown == null ? sendOn(now) : lastResponse(thrown)));
                            }
                        },
                        thread);
    }

    /** Once the kept outcomes of a closed port have been asked, there is nowhere else to go. */
    private Response sendOn(Route now) {
        if (!now.isClosed() || !now.equals(route)) {
            return Response.newBuilder()
                    .setRedirect(ports.redirect(now.shard()))
                    .build();
        }
        // Nothing is kept there for a stream that got no `opened`, unless it shows a generation that has been replaced.
        if (!stream || (!opened && client.open().getGeneration() == Opening.ANY_GENERATION)) {
            return lastResponse(ports.unserved(client));
        }
        ports.closedPortNotices.add(route, client);
        return lastResponse(ports.missing(client));
    }

    /** Ends a stream that cannot be served. If the cause may pass, the client is told to try again. */
    public static Response lastResponse(Throwable thrown) {
        ApiException cause = ApiException.from(thrown);
        return cause.failure() == Failure.UNAVAILABLE
                ? Response.newBuilder()
                        .setRedirect(Redirect.getDefaultInstance())
                        .build()
                : Response.newBuilder().setError(cause.error()).build();
    }
}
