package dev.tidelock.server.grpc;

import dev.tidelock.server.api.Failure;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts every HTTP/2 stream of a server. One that is being served has a <i>seat</i>. The others are <i>strays</i>: they
 * were refused, have yet to say what they want, or have ended without their client closing them. Any thread may ask.
 */
final class StreamQuota {
    /** An open stream that holds nothing takes up to a quarter of this. */
    private static final int HEAP_BYTES_PER_SEAT = 16 << 10;

    /** Connections with fewer seats than this have an eighth more to themselves, so that a hoarder shuts nobody out. */
    private static final int MODEST_SEATS = 16;

    private final long mostSeats;
    private final AtomicLong seats = new AtomicLong();
    private final AtomicLong strays = new AtomicLong();

    StreamQuota(long heapBytes) {
        mostSeats = heapBytes / HEAP_BYTES_PER_SEAT;
    }

    void requireSeat(int connectionsSeats) {
        if (seats.get() >= mostSeats + (connectionsSeats < MODEST_SEATS ? mostSeats / 8 : 0)) {
            throw Failure.TOO_MANY.because("this server has " + mostSeats + " streams open, the limit for its heap");
        }
    }

    boolean hasTooManyStrays() {
        return strays.get() > mostSeats / 8;
    }

    void countSeats(int more) {
        seats.addAndGet(more);
    }

    void countStrays(int more) {
        strays.addAndGet(more);
    }
}
