package dev.tidelock.server.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tidelock.client.proto.Request;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.api.AnswerClaim;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.api.Outlet;
import dev.tidelock.server.ports.PortResponse;
import dev.tidelock.server.tunnel.Tunnel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.concurrent.Executor;

/**
 * The leader's end of a {@link Relay}. It presents a tunnel as a gRPC call, so that a {@link PortStream} serves the client
 * as if it were connected here, and checks its token. It belongs to the tunnel's thread.
 */
final class RelayedCall extends ServerCall<Request, PortResponse> {
    private final Tunnel tunnel;
    private final Executor thread;
    private final SharedPool answers;
    private final SharedPool.Claim seat;

    private Listener<Request> listener = new Listener<>() {};
    private volatile long heardAtNanos;
    private int requestsWanted;
    private boolean reviewDue;
    private boolean awaitsRoom;
    private boolean ended;

    RelayedCall(Tunnel tunnel, Executor thread, MemoryPlan plan) {
        answers = plan.answers;
        seat = plan.connections.new Claim();
        this.tunnel = tunnel;
        this.thread = thread;
    }

    /** All relayed streams count as one owner, and so leave some of the pool to this server's own clients. */
    void requireSeat() {
        if (!seat.tryHold("relayed streams", 0, ConnectionStreams.STREAM_BYTES)) {
            throw Failure.TOO_MANY.because("the port's leader has as many streams open as its heap allows");
        }
    }

    StreamTransport carrier(SessionRoom room) {
        Runnable shed = () -> thread.execute(this::end);
        return new StreamTransport(
                new Unsent(answers, shed),
                new AnswerClaim(answers, new Outlet(), () -> true, shed),
                // The relaying server sees the upload, and speaks meanwhile.
                _ -> {},
                () -> tunnel.ending() == Tunnel.Ending.BY_CLIENT
                        ? CallWatch.Ending.DISCONNECTED
                        : CallWatch.Ending.OTHERWISE,
                () -> heardAtNanos,
                room.new Share(0));
    }

    void start(Listener<Request> stream) {
        listener = stream;
        tunnel.onChange(() -> {
            heardAtNanos = System.nanoTime();
            review();
        });
    }

    private void review() {
        reviewDue = true;
        if (awaitsRoom && !ended && tunnel.isWritable()) {
            awaitsRoom = false;
            listener.onReady();
        }
        for (ByteString message; !ended && requestsWanted > 0 && (message = tunnel.read()) != null; ) {
            requestsWanted--;
            deliver(message);
        }
        reviewDue = false;
        if (tunnel.ending() != null) {
            end();
        }
    }

    private void deliver(ByteString message) {
        try {
            listener.onMessage(Request.parseFrom(message));
        } catch (InvalidProtocolBufferException | RuntimeException e) {
            end();
            throw new IllegalStateException("could not serve a relayed request", e);
        }
    }

    private void end() {
        if (!ended) {
            ended = true;
            tunnel.close(Tunnel.Ending.OTHERWISE);
            seat.release();
            listener.onComplete();
        }
    }

    @Override
    public void request(int count) {
        requestsWanted += count;
        if (!reviewDue) {
            reviewDue = true;
            thread.execute(this::review);
        }
    }

    @Override
    public void sendHeaders(Metadata headers) {}

    @Override
    public void sendMessage(PortResponse response) {
        tunnel.writeAdmitted(response.toMessage().toByteString());
        awaitsRoom = !tunnel.isWritable();
    }

    @Override
    public boolean isReady() {
        return tunnel.isWritable();
    }

    @Override
    public void close(Status status, Metadata trailers) {
        thread.execute(this::end);
    }

    @Override
    public boolean isCancelled() {
        return ended;
    }

    @Override
    public MethodDescriptor<Request, PortResponse> getMethodDescriptor() {
        return GrpcServer.SESSION;
    }
}
