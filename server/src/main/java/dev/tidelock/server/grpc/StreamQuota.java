package dev.tidelock.server.grpc;

import dev.tidelock.cluster.Commons;
import dev.tidelock.server.api.Failure;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts every HTTP/2 stream of a server. One that is being served has a <i>seat</i>. The others are <i>strays</i>: they
 * were refused, have yet to say what they want, or have ended without their client closing them. Any thread may ask.
 */
final class StreamQuota {
    /** The most that an open stream takes while it holds nothing. */
    private static final long STREAM_BYTES = 4 << 10;

    private static final long HEAP_BYTES_PER_SEAT = 4 * STREAM_BYTES;

    /** Connections with fewer seats than this have an eighth more to themselves, so that a hoarder shuts nobody out. */
    private static final int MODEST_SEATS = 16;

    private final long mostSeats;
    private final AtomicLong seats = new AtomicLong();
    private final AtomicLong strays = new AtomicLong();

    StreamQuota(long heapBytes) {
        mostSeats = heapBytes / HEAP_BYTES_PER_SEAT;
    }

    void requireSeat(int connectionsSeats) {
        long open = seats.get();
        if (open
                >= (connectionsSeats < MODEST_SEATS
                        ? mostSeats + mostSeats / 8
                        : Commons.OF_PROCESS.allowed(mostSeats))) {
            throw Failure.TOO_MANY.because(
                    open >= mostSeats
                            ? "this server has " + mostSeats + " streams open, the limit for its heap"
                            : "this server has " + open + " streams open, the limit for what else its heap holds now");
        }
    }

    boolean hasTooManyStrays() {
        return strays.get() > mostSeats / 8;
    }

    void countSeats(int more) {
        seats.addAndGet(more);
        Commons.OF_PROCESS.count(more * STREAM_BYTES);
    }

    void countStrays(int more) {
        strays.addAndGet(more);
        Commons.OF_PROCESS.count(more * STREAM_BYTES);
    }
}
