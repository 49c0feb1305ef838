package dev.tidelock.server.grpc;

import dev.tidelock.client.proto.Open;
import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Connections;
import dev.tidelock.server.api.Failure;
import java.util.function.Consumer;

/**
 * Keeps room in the pool of connections for the sessions that a server may inherit. A new session is let in only while all those that
 * the server leads take three eighths of the pool. As many again then fit the three quarters that are open to anyone. Any thread may call.
 */
final class SessionRoom {
    private static final String ADVICE = "; give the servers more heap, or add servers";

    private final SharedPool led;
    private final Consumer<String> onFull;

    /** @param onFull told why a stream was turned away */
    SessionRoom(SharedPool connections, Consumer<String> onFull) {
        this.led = new SharedPool(() -> connections.limitBytes() / 8 * 3);
        this.onFull = onFull;
    }

    static ApiException connectionIsFull(int streams) {
        return Failure.TOO_MANY.because("this connection has " + streams + " streams open, which is the limit");
    }

    /** One connection's sessions, which count as one holder. It belongs to that connection's thread. */
    final class Share {
        private final SharedPool.Claim claim = led.new Claim();
        private final long streamBytes;
        private int sessions;

        Share(long streamBytes) {
            this.streamBytes = streamBytes;
        }

        /**
         * Counts a session until the result is run. One that goes on from an earlier stream always counts.
         *
         * @throws ApiException if it is new, and there is no room
         */
        Runnable add(Open open) {
            if (!open.getCluster().isEmpty()) {
                claim.hold(bytes(sessions + 1));
            } else if (!claim.tryHold("", bytes(sessions), bytes(sessions + 1))) {
                throw full(
                        "the memory pool `connections` is at its limit for new sessions, and keeps the rest for a failover");
            }
            sessions++;
            return () -> claim.hold(bytes(--sessions));
        }

        /** For a stream that the pool of connections itself has no room for. */
        ApiException noSeat(int streams) {
            return full("the memory pool `connections` is full; this connection has " + streams
                    + " streams open, the limit for what the server's heap has free");
        }

        private long bytes(int count) {
            return count == 0 ? 0 : Connections.PLACE_BYTES + streamBytes * count;
        }
    }

    private ApiException full(String reason) {
        onFull.accept(reason + ADVICE);
        return Failure.TOO_MANY.because(reason);
    }
}
