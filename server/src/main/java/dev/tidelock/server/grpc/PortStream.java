package dev.tidelock.server.grpc;

import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.Directory.Route;
import dev.tidelock.cluster.slow.ClientContact;
import dev.tidelock.model.Operation;
import dev.tidelock.server.api.AnswerClaim;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.api.Liveness;
import dev.tidelock.server.api.Network;
import dev.tidelock.server.metrics.Metrics;
import dev.tidelock.server.ports.Batch;
import dev.tidelock.server.ports.Handshake;
import dev.tidelock.server.ports.PortClient;
import dev.tidelock.server.ports.Ports;
import dev.tidelock.server.ports.ShardSession;
import dev.tidelock.server.relief.FeedSession;
import dev.tidelock.server.relief.ReaderRelief;
import dev.tidelock.server.relief.Relief;
import dev.tidelock.server.security.Pass;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.netty.util.concurrent.EventExecutor;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One {@code Ports.Session} stream. Everything here runs on its connection's thread.
 *
 * <p>The next request is read only when the client has taken in its responses, and the shard and the server have
 * room. Until then, HTTP/2 flow control holds the client back. Since only a {@code cancel} or {@code done} may make room
 * for puts, a stream that has long waited for that reads on, and skips them.
 */
final class PortStream extends ServerCall.Listener<Request> {
    /** How much one stream may queue for the shard before it lets the shard catch up. */
    private static final int STRIDE_BYTES = 4 << 20;

    private static final int UNSENT_BYTES = 256 << 10;
    private static final long HEARTBEAT_MILLIS = 100;
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final ServerCall<Request, Response> call;
    private final Ports ports;
    private final Relief relief;
    private final Metrics metrics;
    private final WaitingPuts waitingPuts;
    private final AnswerClaim room;
    private final RoundTrips roundTrips;
    private final ClientContact contact;
    private final EventExecutor thread;
    private final Liveness liveness;
    private final CallWatch watch = CallWatch.current();
    private final Unsent unsent;
    private final SkippedPuts skipped = new SkippedPuts();

    private @Nullable Pass pass;
    private @Nullable PortClient client;
    private @Nullable ShardSession session;
    private @Nullable ReaderRelief readerRelief;
    private @Nullable FeedSession feed;
    private @Nullable Future<?> heartbeat;
    private Runnable leaveAudience = () -> {};
    private String connector = "";
    private long strideBytes;
    private long heldSinceNanos;

    /** How long it has waited for memory in all, since it last skipped. */
    private long heldNanos;

    private boolean skipping;
    private boolean reconnects;
    private boolean checkedIn;
    private boolean awaitingReader;
    private boolean awaitingMemory;
    private boolean awaitingBuffers;
    private boolean ending;
    private boolean ended;

    PortStream(
            ServerCall<Request, Response> call,
            Ports ports,
            Relief relief,
            Metrics metrics,
            WaitingPuts waitingPuts,
            CallBuffers buffers,
            Network network,
            RoundTrips roundTrips,
            ClientContact contact) {
        this.contact = contact;
        this.roundTrips = roundTrips;
        this.call = call;
        this.ports = ports;
        this.relief = relief;
        this.metrics = metrics;
        this.waitingPuts = waitingPuts;
        unsent = buffers.queue();
        room = buffers.claim(call);
        thread = network.current();
        liveness = network.liveness();
    }

    void start(Supplier<Pass> admission) {
        metrics.streamOpened();
        call.setOnReadyThreshold(UNSENT_BYTES);
        call.sendHeaders(new Metadata());
        watch.onSlowUpload(() -> thread.execute(this::sendHeartbeat));
        try {
            pass = admission.get();
            call.request(1);
        } catch (ApiException e) {
            fail(e);
        }
    }

    @Override
    public void onMessage(Request request) {
        if (ending || pass == null) {
            return;
        }
        try {
            var grants = pass.grants();
            RequestMarshaller.requireWithinLimit(request);
            if (feed != null) {
                throw Failure.BAD_REQUEST.because("a feed takes no requests");
            } else if (client == null && request.getOpen().hasFeed()) {
                openFeed(PortClient.admit(request.getOpen(), grants), request.getOpen());
            } else if (client == null) {
                open(PortClient.admit(requireOpen(request), grants), request);
            } else if (request.hasOpen()) {
                throw Failure.BAD_REQUEST.because("only the first request of a stream may have `open`");
            } else if (session != null) {
                if (!checkedIn) {
                    Handshake.checkFirstRequest(client.open(), request);
                }
                serve(session, check(request, client));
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
        connector = admitted.connector();
        feed = relief.feed(admitted, open.getFeed(), thread, this::sendFed);
        if (feed == null) {
            send(FeedSession.END);
        } else {
            call.request(1);
        }
    }

    /** A feed has no requests at which to check its token. */
    private void sendFed(Response response) {
        try {
            var _ = Objects.requireNonNull(pass).grants();
            send(response);
        } catch (ApiException e) {
            fail(e);
        }
    }

    private void open(PortClient admitted, Request request) {
        client = admitted;
        connector = admitted.connector();
        reconnects = request.getOpen().getReconnects();
        contact.noteMissed(request.getOpen().getLostLeader());
        var first = new Batch(request, admitted);
        startHeartbeat();
        var _ = ports.locate(admitted)
                .whenCompleteAsync(
                        (route, thrown) -> {
                            stopHeartbeat();
                            if (thrown != null) {
                                fail(thrown);
                            } else {
                                var _ = ports.awaitLeader(
                                                route.shard(), request.getOpen().getLostLeader())
                                        .thenRunAsync(() -> attach(admitted, route, first), thread);
                            }
                        },
                        thread);
    }

    private void attach(PortClient admitted, Route route, Batch first) {
        if (ending) {
            return;
        }
        Open open = first.request().getOpen();
        if (route.operation() == Operation.TAKE && !route.isClosed() && open.getAcceptsFeeds()) {
            readerRelief = relief.relieve(route.shard(), open.getNear(), thread, this::send);
        }
        session = ports.open(admitted, route, thread, readerRelief == null ? this::send : readerRelief::answer);
        if (session == null) {
            send(Response.newBuilder()
                    .setRedirect(ports.redirect(route.shard()))
                    .build());
        } else {
            leaveAudience = roundTrips.join(call, admitted.connector(), route.shard());
            session.reportSuccessors();
            serve(session, isSwamped() ? check(first.request(), admitted) : first);
        }
    }

    /** Checks a request, and leaves out its puts if they are to be skipped. */
    private Batch check(Request request, PortClient sender) {
        if (request.getPutsCount() == 0) {
            return new Batch(request, sender);
        }
        if (!skipping
                && isSwamped()
                && Batch.check(request, sender) + request.getSerializedSize() > WaitingPuts.ASSURED_BYTES) {
            skipUntilRoom();
        }
        if (!skipping) {
            return new Batch(request, sender);
        }
        var _ = Batch.check(request, sender);
        skipped.add(request.getPutsList());
        if (skipped.isFull()) {
            rejectSkipped();
        }
        return new Batch(request.toBuilder().clearPuts().build(), sender);
    }

    /** A stream's request is read before its size is known, so many streams' large ones could pile up before the shard. */
    private boolean isSwamped() {
        return session != null && session.shardIsFull() && waitingPuts.isPoolShort();
    }

    private void serve(ShardSession shard, Batch batch) {
        if (readerRelief != null) {
            readerRelief.hear(batch.request());
        }
        boolean ping = batch.request().getPing();
        if (ping || !batch.isEmpty()) {
            shard.submit(batch);
            strideBytes += batch.bytes();
        }
        if (!checkedIn && !(batch.request().hasOpen() && batch.isEmpty())) {
            checkedIn = true;
            shard.checkIn();
        }
        if (batch.request().getPutsCount() > 0) {
            waitingPuts.add(batch.request().getPutsList(), batch.bytes());
        }
        if (ping || !batch.rejected().isEmpty()) {
            send(Response.newBuilder().addAllNotCompleted(batch.rejected()).build());
        }
        // A reader's requests are not held up by a shard that is behind: its takes and its `done` are what relieves it.
        if (strideBytes > STRIDE_BYTES || (batch.request().getPutsCount() > 0 && shard.shardIsBehind())) {
            awaitShard(shard);
        } else {
            readNext();
        }
    }

    private void awaitShard(ShardSession shard) {
        if (shard.shardIsBehind()) {
            metrics.pausedForShard();
        }
        strideBytes = 0;
        startHeartbeat();
        shard.whenDrained(() -> {
            stopHeartbeat();
            readNext();
        });
    }

    private void readNext() {
        if (ending) {
            return;
        }
        awaitingReader = !unsent.isEmpty();
        if (awaitingReader) {
            metrics.pausedForReader();
        } else if (skipping || waitingPuts.hasRoom()) {
            call.request(1);
        } else if (heldNanos >= PATIENCE_NANOS) {
            heldNanos = 0;
            skipUntilRoom();
            call.request(1);
        } else {
            metrics.pausedForMemory();
            awaitingMemory = true;
            heldSinceNanos = System.nanoTime();
            startHeartbeat();
        }
    }

    /** Every response leads here, and so does each heartbeat, which notices room that others have made. */
    private void reviewMemory() {
        long inAllNanos = heldNanos + System.nanoTime() - heldSinceNanos;
        boolean hasRoom = waitingPuts.hasRoom();
        if (hasRoom || inAllNanos >= PATIENCE_NANOS) {
            awaitingMemory = false;
            heldNanos = inAllNanos;
            stopHeartbeat();
            readNext();
        }
    }

    private void skipUntilRoom() {
        skipping = !ending && (!waitingPuts.hasRoom() || isSwamped());
        if (skipping) {
            var _ = thread.schedule(this::skipUntilRoom, HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            rejectSkipped();
        }
    }

    private void rejectSkipped() {
        skipped.release();
        queueRejections();
        onReady();
    }

    private void queueRejections() {
        Response rejections = ending || !unsent.isEmpty() ? null : skipped.nextRejections();
        if (rejections != null) {
            unsent.add(rejections);
            waitingPuts.answered(rejections);
        }
    }

    /** Pings go unread while the stream waits, and the client must not take that for a dead server. */
    private void startHeartbeat() {
        if (!ending) {
            heartbeat = thread.scheduleWithFixedDelay(
                    this::sendHeartbeat, HEARTBEAT_MILLIS, HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void sendHeartbeat() {
        if (unsent.isEmpty()) {
            send(Response.getDefaultInstance());
        }
    }

    private void stopHeartbeat() {
        if (heartbeat != null) {
            heartbeat.cancel(false);
        }
    }

    private void fail(Throwable cause) {
        send(ShardSession.lastResponse(cause));
    }

    private void send(Response response) {
        if (ending) {
            return;
        }
        unsent.add(response);
        waitingPuts.answered(response);
        if (response.hasRedirect()) {
            metrics.redirected();
        }
        if (response.hasRedirect() || response.hasError()) {
            endSession(false);
        }
        onReady();
    }

    @Override
    public void onReady() {
        while (!ended && call.isReady()) {
            room.release();
            if (unsent.isEmpty() || !mayEncode(unsent.first())) {
                break;
            }
            relief.sent(unsent.first());
            Response response = unsent.remove();
            queueRejections();
            call.sendMessage(response);
        }
        if (session != null) {
            session.noteClientIsBehind(!unsent.isEmpty());
        }
        if (ended || !unsent.isEmpty()) {
            return;
        }
        if (ending) {
            ended = true;
            call.close(Status.OK, new Metadata());
        } else if (feed != null) {
            feed.onDrained();
        } else if (awaitingReader) {
            readNext();
        } else if (awaitingMemory) {
            reviewMemory();
        }
    }

    private boolean mayEncode(Response response) {
        int bytes = response.getSerializedSize();
        if (awaitingBuffers || bytes <= CallBuffers.SMALL_RESPONSE_BYTES) {
            return !awaitingBuffers;
        }
        if (room.tryHold(connector, bytes)) {
            room.startWriting(bytes);
        } else {
            awaitingBuffers = true;
            var _ = thread.schedule(
                    () -> {
                        awaitingBuffers = false;
                        onReady();
                    },
                    HEARTBEAT_MILLIS,
                    TimeUnit.MILLISECONDS);
        }
        return !awaitingBuffers;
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
        ended = true;
        unsent.clear();
        room.release();
        endSession(
                switch (watch.ending()) {
                    case CANCELLED -> !reconnects;
                    case DISCONNECTED -> true;
                    case OTHERWISE -> false;
                });
        metrics.streamClosed();
    }

    private void endSession(boolean closedByClient) {
        ending = true;
        leaveAudience.run();
        waitingPuts.releaseAll();
        stopHeartbeat();
        if (feed != null) {
            feed.close();
        }
        if (readerRelief != null) {
            readerRelief.close();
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
