package dev.tidelock.server.grpc;

import dev.tidelock.client.proto.Numbering;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.Directory.Route;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.slow.ClientContact;
import dev.tidelock.model.Operation;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.api.Liveness;
import dev.tidelock.server.api.Network;
import dev.tidelock.server.metrics.Metrics;
import dev.tidelock.server.ports.Batch;
import dev.tidelock.server.ports.Forwarder;
import dev.tidelock.server.ports.Numberings;
import dev.tidelock.server.ports.PortClient;
import dev.tidelock.server.ports.PortResponse;
import dev.tidelock.server.ports.Ports;
import dev.tidelock.server.ports.SeekTrial;
import dev.tidelock.server.ports.ShardSession;
import dev.tidelock.server.relief.FeedSession;
import dev.tidelock.server.relief.ReaderRelief;
import dev.tidelock.server.relief.Relief;
import dev.tidelock.server.security.AccessGrant;
import dev.tidelock.server.security.GrantWatch;
import dev.tidelock.server.tunnel.Tunnel;
import io.grpc.ServerCall;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One {@code Ports.Session} stream: it opens a session, a feed or a {@link Relay}, and passes requests and responses on. Everything here runs on its connection's thread.
 */
final class PortStream extends ServerCall.Listener<Request> {
    private final ServerCall<Request, PortResponse> call;
    private final Ports ports;
    private final Forwarder forwarder;
    private final Relief relief;
    private final Metrics metrics;
    private final RoundTrips roundTrips;
    private final ClientContact contact;
    private final EventExecutor thread;
    private final Liveness liveness;
    private final StreamTransport streamTransport;
    private final Function<Server, Tunnel> tunnels;
    private final ResponseWriter writer;
    private final Backpressure backpressure;
    private final PingAdvice pingAdvice = new PingAdvice();
    private final List<Runnable> atEnd = new ArrayList<>(2);

    private @Nullable AccessGrant accessGrant;
    private @Nullable PortClient client;
    private @Nullable ShardSession session;
    private @Nullable ReaderRelief readerRelief;
    private @Nullable FeedSession feed;
    private @Nullable Relay relay;
    private Numbering numbering = Numbering.PRESENT;
    private boolean reconnects;
    private boolean checkedIn;
    private boolean ending;

    /** Whether its token has been revoked, which withdraws even saved requests. */
    private boolean revoked;

    PortStream(
            ServerCall<Request, PortResponse> call,
            Ports ports,
            Forwarder forwarder,
            Relief relief,
            Metrics metrics,
            WaitingPuts waitingPuts,
            StreamTransport streamTransport,
            Function<Server, Tunnel> tunnels,
            Network network,
            RoundTrips roundTrips,
            ClientContact contact) {
        this.contact = contact;
        this.roundTrips = roundTrips;
        this.call = call;
        this.streamTransport = streamTransport;
        this.tunnels = tunnels;
        this.ports = ports;
        this.forwarder = forwarder;
        this.relief = relief;
        this.metrics = metrics;
        thread = network.current();
        liveness = network.liveness();
        writer = new ResponseWriter(call, streamTransport, relief, thread, this::onReady);
        backpressure = new Backpressure(call, writer, waitingPuts, metrics, thread, this::onReady);
    }

    void start(Supplier<AccessGrant> admission) {
        metrics.streamOpened();
        writer.start();
        streamTransport.onSlowUpload().accept(() -> thread.execute(backpressure::sendHeartbeat));
        try {
            accessGrant = admission.get();
            atEnd.add(GrantWatch.start(accessGrant, thread, this::fail));
            call.request(1);
        } catch (ApiException e) {
            fail(e);
        }
    }

    @Override
    public void onMessage(Request request) {
        if (ending || accessGrant == null) {
            return;
        }
        try {
            // It throws once the token has ended.
            var _ = accessGrant.grants();
            RequestMarshaller.requireWithinLimit(request);
            reconnects &= !request.getLeave();
            if (feed != null) {
                throw Failure.BAD_REQUEST.because("a feed takes no requests");
            } else if (client == null && request.getOpen().hasFeed()) {
                openFeed(PortClient.admitBearer(request.getOpen(), accessGrant), request.getOpen());
            } else if (client == null) {
                open(PortClient.admitBearer(requireOpen(request), accessGrant), request);
            } else if (request.hasOpen()) {
                throw Failure.BAD_REQUEST.because("only the first request of a stream may have `open`");
            } else if (session != null) {
                serve(session, backpressure.check(request, client));
            } else if (relay != null) {
                noteMissed(relay.leader.address());
                relay.forward(request);
            }
        } catch (ApiException e) {
            fail(e);
        }
    }

    private static Open requireOpen(Request request) {
        if (!request.hasOpen()) {
            throw Failure.BAD_REQUEST.because("the first request of a stream must have `open`");
        }
        return request.getOpen();
    }

    private void openFeed(PortClient admitted, Open open) {
        admitted.require(Operation.TAKE);
        writer.chargeTo(admitted.connector());
        feed = relief.feed(admitted, open.getFeed(), thread, this::sendFed);
        if (feed == null) {
            send(FeedSession.END);
        } else {
            call.request(1);
        }
    }

    /** A feed has no requests at which to check its token. */
    private void sendFed(PortResponse response) {
        try {
            var _ = Objects.requireNonNull(accessGrant).grants();
            send(response);
        } catch (ApiException e) {
            fail(e);
        }
    }

    private void open(PortClient admitted, Request request) {
        client = admitted;
        writer.chargeTo(admitted.connector());
        reconnects = request.getOpen().getReconnects();
        if (isDirect()) {
            atEnd.add(contact.addDirectStream());
        }
        noteMissed(request.getOpen().getLostLeader());
        var first = new Batch(request, admitted);
        backpressure.startHeartbeat();
        var _ = locate(admitted)
                .whenCompleteAsync(
                        (route, thrown) -> {
                            backpressure.stopHeartbeat();
                            if (thrown != null) {
                                fail(thrown);
                            } else if (!startRelay(route.shard(), request)) {
                                var _ = ports.awaitLeader(
                                                route.shard(), request.getOpen().getLostLeader())
                                        .thenRunAsync(() -> attach(admitted, route, first), thread);
                            }
                        },
                        thread);
    }

    /** The writer's numbering is judged by a view that is at least as new as the route or the directions. */
    private CompletableFuture<Route> locate(PortClient admitted) {
        CompletableFuture<Route> route = ports.locate(admitted);
        if (SeekTrial.isOwedTo(admitted.open())) {
            return route.exceptionallyComposeAsync(
                    thrown -> new SeekTrial(forwarder)
                            .atEach(
                                    ApiException.from(thrown)
                                            .error()
                                            .getPartitioning()
                                            .getCount(),
                                    admitted,
                                    thread)
                            .thenCompose(_ -> route),
                    thread);
        }
        if (!Numberings.isOwedTo(admitted.open())) {
            return route;
        }
        return route.handle((_, _) -> admitted)
                .thenComposeAsync(writer -> new Numberings(forwarder).of(writer, thread), thread)
                .thenComposeAsync(
                        verdict -> {
                            numbering = verdict;
                            return route;
                        },
                        thread);
    }

    /** Whether the client dialled this server's advertised address. */
    private boolean isDirect() {
        return ports.self().address().equalsIgnoreCase(call.getAuthority());
    }

    /** Servers may all advertise one load balancer's address. */
    private void noteMissed(String address) {
        if (isDirect() && !address.equals(ports.self().address())) {
            contact.noteMissed(address);
        }
    }

    /** Returns false unless another server leads, and the client cannot reach that one. */
    private boolean startRelay(int shard, Request first) {
        Server leader = ending ? null : ports.leader(shard);
        if (leader == null
                || leader.equals(ports.self())
                || !Relay.isWanted(first.getOpen(), call.getAuthority(), leader)) {
            return false;
        }
        metrics.relayed();
        writer.noteRelay();
        var side = new Relay.Client(() -> writer.isDrained() && call.isReady(), this::send, () -> call.request(1));
        relay = new Relay(ports, shard, leader, tunnels.apply(leader), thread, side);
        relay.start(first);
        return true;
    }

    private void attach(PortClient admitted, Route route, Batch first) {
        if (ending || startRelay(route.shard(), first.request())) {
            return;
        }
        Open open = first.request().getOpen();
        if (ports.self().equals(ports.leader(route.shard()))) {
            try {
                atEnd.add(streamTransport.sessions().add(open));
            } catch (ApiException e) {
                fail(e);
                return;
            }
        }
        if (route.operation() == Operation.TAKE && !route.isClosed() && open.getAcceptsFeeds()) {
            readerRelief = relief.relieve(route.shard(), open.getNear(), thread, this::send);
        }
        session = ports.open(admitted, route, thread, readerRelief == null ? this::send : readerRelief::answer);
        if (session == null) {
            send(Response.newBuilder()
                    .setRedirect(ports.redirect(route.shard()))
                    .build());
        } else {
            atEnd.add(roundTrips.join(call, admitted.connector(), route.shard()));
            atEnd.add(ports.hearing().add(admitted, streamTransport.heardAtNanos()));
            session.beginStream(Objects.requireNonNull(accessGrant).bearer());
            backpressure.watch(session);
            serve(session, backpressure.isSwamped() ? backpressure.check(first.request(), admitted) : first);
        }
    }

    private void serve(ShardSession shard, Batch batch) {
        if (readerRelief != null) {
            readerRelief.hear(batch.request());
        }
        boolean ping = batch.request().getPing();
        if (ping || !batch.isEmpty()) {
            shard.submit(batch);
        }
        if (!checkedIn && !(batch.request().hasOpen() && batch.isEmpty())) {
            checkedIn = true;
            shard.checkIn();
        }
        backpressure.count(batch);
        boolean advises = ping || (!batch.request().hasOpen() && pingAdvice.isNews(metrics.openStreams()));
        if (advises || !batch.rejected().isEmpty()) {
            send(Response.newBuilder()
                    .addAllNotCompleted(batch.rejected())
                    .setPingAfterMs(advises ? pingAdvice.next(metrics.openStreams()) : 0)
                    .build());
        }
        backpressure.readAfter(batch, shard);
    }

    private void fail(Throwable cause) {
        revoked |= accessGrant != null && accessGrant.isRevoked();
        send(ShardSession.lastResponse(cause));
    }

    private void send(Response response) {
        send(PortResponse.of(response));
    }

    private void send(PortResponse response) {
        if (ending) {
            return;
        }
        writer.add(numbering == Numbering.PRESENT ? response : Numberings.tell(response, numbering));
        backpressure.answered(response);
        if (response.rest().hasRedirect()) {
            metrics.redirected();
        }
        if (response.rest().hasRedirect() || response.rest().hasError()) {
            endSession(revoked);
        }
        onReady();
    }

    @Override
    public void onReady() {
        writer.write(backpressure::queueRejections);
        if (session != null) {
            session.noteClientIsBehind(!writer.isDrained());
        }
        if (writer.isClosed() || !writer.isDrained()) {
            return;
        }
        if (ending) {
            writer.close();
        } else if (feed != null) {
            feed.onDrained();
        } else if (relay != null) {
            relay.pump();
        } else {
            backpressure.onDrained();
        }
    }

    @Override
    public void onHalfClose() {
        // Node half-closes a stream on its way to cancelling it.
        endSession(!reconnects);
        onReady();
    }

    @Override
    public void onCancel() {
        onComplete();
    }

    @Override
    public void onComplete() {
        writer.discard();
        endSession(
                switch (streamTransport.ending().get()) {
                    case CANCELLED -> !reconnects;
                    case DISCONNECTED -> true;
                    case OTHERWISE -> false;
                });
        metrics.streamClosed();
    }

    private void endSession(boolean closedByClient) {
        ending = true;
        atEnd.forEach(Runnable::run);
        atEnd.clear();
        backpressure.end();
        if (feed != null) {
            feed.close();
        }
        if (readerRelief != null) {
            readerRelief.close();
        }
        if (relay != null) {
            relay.close(closedByClient && liveness.isLive());
        }
        if (session == null) {
            return;
        }
        if (closedByClient && liveness.isLive()) {
            session.close();
        } else {
            session.detach();
        }
    }
}
