package dev.tidelock.server.grpc;

import dev.tidelock.client.proto.Request;
import dev.tidelock.server.api.AnswerClaim;
import dev.tidelock.server.ports.PortResponse;
import dev.tidelock.server.relief.Relief;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Passes a {@link PortStream}'s responses to gRPC, in order, as fast as the client takes them in and the pool of answers has room to
 * encode them. It belongs to the stream's thread.
 */
final class ResponseWriter {
    static final int UNSENT_BYTES = 256 << 10;
    private static final long RETRY_MILLIS = 100;

    private final ServerCall<Request, PortResponse> call;
    private final Unsent unsent;
    private final AnswerClaim room;
    private final Relief relief;
    private final EventExecutor thread;
    private final Runnable onRoom;
    private String connector = "";
    private boolean awaitingRoom;
    private boolean relayed;
    private boolean closed;

    /** @param onRoom is run when a {@link #write} that lacked room is worth another try */
    ResponseWriter(
            ServerCall<Request, PortResponse> call,
            StreamTransport streamTransport,
            Relief relief,
            EventExecutor thread,
            Runnable onRoom) {
        this.call = call;
        this.relief = relief;
        this.thread = thread;
        this.onRoom = onRoom;
        unsent = streamTransport.unsent();
        room = streamTransport.room();
    }

    void start() {
        call.setOnReadyThreshold(UNSENT_BYTES);
        call.sendHeaders(new Metadata());
    }

    /** Names the connector whose share of the pool the responses take. */
    void chargeTo(String name) {
        connector = name;
    }

    /** The pool lets a relayed response in as it leaves the tunnel. Asked again, it would count the response against itself. */
    void noteRelay() {
        relayed = true;
    }

    void add(PortResponse response) {
        unsent.add(response);
    }

    boolean isDrained() {
        return unsent.isEmpty();
    }

    boolean isClosed() {
        return closed;
    }

    /** Sends what can go now. {@code refill} is run as each response leaves the queue, and may add another. */
    void write(Runnable refill) {
        while (!closed && call.isReady()) {
            room.release();
            int bytes = unsent.isEmpty() ? -1 : unsent.first().encodedBytes();
            if (bytes < 0 || !mayEncode(bytes)) {
                return;
            }
            relief.sent(bytes);
            PortResponse response = unsent.remove();
            refill.run();
            call.sendMessage(response);
        }
    }

    /** Ends the call, once it is drained. */
    void close() {
        closed = true;
        call.close(Status.OK, new Metadata());
    }

    /** The call has ended. */
    void discard() {
        closed = true;
        unsent.clear();
        room.release();
    }

    private boolean mayEncode(int bytes) {
        if (awaitingRoom || bytes <= CallBuffers.SMALL_RESPONSE_BYTES) {
            return !awaitingRoom;
        }
        if (relayed || room.tryHold(connector, bytes)) {
            room.startWriting(bytes);
        } else {
            awaitingRoom = true;
            var _ = thread.schedule(this::retry, RETRY_MILLIS, TimeUnit.MILLISECONDS);
        }
        return !awaitingRoom;
    }

    private void retry() {
        awaitingRoom = false;
        onRoom.run();
    }
}
