package dev.tidelock.server.grpc;

import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.server.metrics.Metrics;
import dev.tidelock.server.ports.Batch;
import dev.tidelock.server.ports.PortClient;
import dev.tidelock.server.ports.PortResponse;
import dev.tidelock.server.ports.ShardSession;
import io.grpc.ServerCall;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a {@link PortStream} reads its next request: only when the client has taken in its responses, and the shard and the server have
 * room. Until then, HTTP/2 flow control holds the client back. Since only a {@code cancel} or {@code done} may make room
 * for puts, a stream that has long waited for that reads on, and skips them. It belongs to the stream's thread.
 */
final class Backpressure {
    /** How much one stream may queue for the shard before it lets the shard catch up. */
    private static final int STRIDE_BYTES = 4 << 20;

    private static final long HEARTBEAT_MILLIS = 100;
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final ServerCall<?, ?> call;
    private final ResponseWriter writer;
    private final WaitingPuts waitingPuts;
    private final Metrics metrics;
    private final EventExecutor thread;
    private final Runnable flush;
    private final SkippedPuts skipped = new SkippedPuts();

    private @Nullable ShardSession session;
    private @Nullable Future<?> heartbeat;
    private long strideBytes;
    private long heldSinceNanos;

    /** How long it has waited for memory in all, since it last skipped. */
    private long heldNanos;

    private boolean skipping;
    private boolean awaitingReader;
    private boolean awaitingMemory;
    private boolean ending;

    /** @param flush has the stream send what has been added to the writer */
    Backpressure(
            ServerCall<?, ?> call,
            ResponseWriter writer,
            WaitingPuts waitingPuts,
            Metrics metrics,
            EventExecutor thread,
            Runnable flush) {
        this.call = call;
        this.writer = writer;
        this.waitingPuts = waitingPuts;
        this.metrics = metrics;
        this.thread = thread;
        this.flush = flush;
    }

    void watch(ShardSession opened) {
        session = opened;
    }

    /** Checks a request, and leaves out its puts if they are to be skipped. */
    Batch check(Request request, PortClient sender) {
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
    boolean isSwamped() {
        return session != null && session.shardIsFull() && waitingPuts.isPoolShort();
    }

    /** Counts a batch that has gone to the shard. */
    void count(Batch batch) {
        strideBytes += batch.request().getPing() || !batch.isEmpty() ? batch.bytes() : 0;
        if (batch.request().getPutsCount() > 0) {
            waitingPuts.add(batch.request().getPutsList(), batch.bytes());
        }
    }

    void answered(PortResponse response) {
        waitingPuts.answered(response);
    }

    /** All responses have been sent. */
    void onDrained() {
        if (awaitingReader) {
            readNext();
        } else if (awaitingMemory) {
            reviewMemory();
        }
    }

    void end() {
        ending = true;
        waitingPuts.releaseAll();
        stopHeartbeat();
    }

    /** Asks for the request after this one, now or when there is room. */
    void readAfter(Batch batch, ShardSession shard) {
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
        awaitingReader = !writer.isDrained();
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
        flush.run();
    }

    void queueRejections() {
        Response rejections = ending || !writer.isDrained() ? null : skipped.nextRejections();
        if (rejections != null) {
            var response = PortResponse.of(rejections);
            writer.add(response);
            answered(response);
        }
    }

    /** Pings go unread while the stream waits, and the client must not take that for a dead server. */
    void startHeartbeat() {
        if (!ending) {
            heartbeat = thread.scheduleWithFixedDelay(
                    this::sendHeartbeat, HEARTBEAT_MILLIS, HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    void sendHeartbeat() {
        if (!ending && writer.isDrained()) {
            writer.add(PortResponse.of(Response.getDefaultInstance()));
            flush.run();
        }
    }

    void stopHeartbeat() {
        if (heartbeat != null) {
            heartbeat.cancel(false);
        }
    }
}
