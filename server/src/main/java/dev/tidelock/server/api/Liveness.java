package dev.tidelock.server.api;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Whether a connection that is found closed now was closed to a live server, and so withdraws its requests. A socket
 * does not say when it was closed, and clients give up on a server that stands still. So what is found on waking does
 * not count. One thread pulses, and any may ask.
 */
public final class Liveness {
    static final long PULSE_MILLIS = 100;

    /** As long as a leader may be silent. Reading what has piled up meanwhile is given as long again. */
    private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final LongSupplier clockNanos;
    private volatile long pulsedNanos;
    private volatile long caughtUpNanos;
    private volatile boolean stopping;

    Liveness(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        pulsedNanos = clockNanos.getAsLong();
        caughtUpNanos = pulsedNanos;
    }

    void pulse() {
        long now = clockNanos.getAsLong();
        if (now - pulsedNanos > STALL_NANOS) {
            caughtUpNanos = now + STALL_NANOS;
        }
        pulsedNanos = now;
    }

    /** The server is about to close its clients' connections itself. */
    public void stop() {
        stopping = true;
    }

    public boolean isLive() {
        long now = clockNanos.getAsLong();
        return !stopping && now - pulsedNanos <= STALL_NANOS && now - caughtUpNanos >= 0;
    }
}
