package dev.tidelock.server.grpc;

import dev.tidelock.cluster.memory.SharedPool;
import io.grpc.Context;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ServerCall;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether one call may be holding network buffers, and who ended it. Its connection's thread updates it, and any
 * may ask.
 */
final class CallWatch extends ServerStreamTracer {
    private static final Context.Key<CallWatch> KEY = Context.key("watch");

    /** gRPC reports a close by the peer and its own, after a keepalive or at shutdown, with the same code. */
    private static final String CLOSED_BY_PEER = "connection terminated";

    enum Ending {
        /** The client cancelled the call, or its deadline passed. */
        CANCELLED,
        /** The client's end of the connection was closed. */
        DISCONNECTED,
        /** This server ended the call, or it has not ended. */
        OTHERWISE
    }

    private final SharedPool.Claim buffers;
    private @Nullable ServerCall<?, ?> call;
    private Context.@Nullable CancellableContext context;
    private ConnectionStreams.@Nullable Seat seat;
    private long requestsWanted;
    private final SlowUpload upload = new SlowUpload();
    private volatile boolean shed;
    private volatile Ending ending = Ending.OTHERWISE;
    private volatile boolean awaitsNextRequest;

    /** When a part of a request last arrived, or a response last filled the buffer. */
    private volatile long progressAtNanos = System.nanoTime();

    /** It can be evicted from the pool from {@link #watch} until its call ends or is cancelled. */
    CallWatch(SharedPool network, Consumer<CallWatch> onEvicted) {
        buffers = new BufferClaim(
                network, () -> isStalled() ? progressAtNanos : BufferClaim.NOT_STALLED, () -> onEvicted.accept(this));
    }

    /** That of the call that is starting on this thread. */
    static CallWatch current() {
        return KEY.get();
    }

    /** Returns the call for the service to use. */
    <Q, A> ServerCall<Q, A> watch(ServerCall<Q, A> started, ConnectionStreams.Seat streamsSeat) {
        seat = streamsSeat;
        call = started;
        buffers.awaitClient();
        return new SimpleForwardingServerCall<>(started) {
            @Override
            public void request(int count) {
                requestsWanted += count;
                awaitsNextRequest = true;
                super.request(count);
            }

            @Override
            public void sendMessage(A response) {
                super.sendMessage(response);
                upload.answered();
                // Heartbeats, which always fit, must not count.
                if (!isReady()) {
                    progressAtNanos = System.nanoTime();
                }
            }
        };
    }

    /** Runs {@code heartbeat} again and again while bytes keep arriving and no response leaves. */
    void onSlowUpload(Runnable heartbeat) {
        upload.onSlow(heartbeat);
    }

    ConnectionStreams.Seat seat() {
        return Objects.requireNonNull(seat);
    }

    /** The server is not reading, a request has partly arrived, or the client is not reading. */
    private boolean isStalled() {
        return !awaitsNextRequest || !Objects.requireNonNull(call).isReady();
    }

    Ending ending() {
        return ending;
    }

    /** A close would queue behind the unread responses. gRPC resets a stream only for a context that has timed out. */
    void cancel() {
        shed = true;
        buffers.release();
        Objects.requireNonNull(context).cancel(new TimeoutException("stalled while the server's buffers were full"));
    }

    @Override
    public Context filterContext(Context base) {
        context = base.withValue(KEY, this).withCancellation();
        return context;
    }

    @Override
    public void inboundMessage(int number) {
        awaitsNextRequest = false;
        progressAtNanos = System.nanoTime();
    }

    @Override
    public void inboundWireSize(long bytes) {
        long nowNanos = System.nanoTime();
        progressAtNanos = nowNanos;
        upload.arrived(nowNanos);
    }

    @Override
    public void inboundMessageRead(int number, long wireBytes, long uncompressedBytes) {
        awaitsNextRequest = --requestsWanted > 0;
    }

    @Override
    public void streamClosed(Status status) {
        buffers.release();
        if (seat != null) {
            seat.leave();
        }
        ending = switch (status.getCode()) {
            case CANCELLED, DEADLINE_EXCEEDED -> shed ? Ending.OTHERWISE : Ending.CANCELLED;
            case UNAVAILABLE ->
                String.valueOf(status.getDescription()).startsWith(CLOSED_BY_PEER)
                        ? Ending.DISCONNECTED
                        : Ending.OTHERWISE;
            default -> Ending.OTHERWISE;
        };
    }
}
