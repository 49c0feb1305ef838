package dev.tidelock.server.api;

import dev.tidelock.net.WakingClock;
import java.util.concurrent.TimeUnit;

/**
 * Whether a connection that is found closed now was closed to a live server, and so withdraws its requests. A socket
 * does not say when it was closed, and clients give up on a server that stands still. So what is found on waking does
 * not count. Any thread may ask.
 */
public final class Liveness {
    /** A machine's kernel is at work so much sooner than the server. */
    private static final long WAKING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final WakingClock clock;
    private final Stops stops = new Stops();
    private volatile boolean stopping;

    Liveness(WakingClock clock) {
        this.clock = clock;
    }

    void tick() {
        if (clock.isCaughtUp()) {
            stops.reset();
        }
    }

    /** The server is about to close its clients' connections itself. */
    public void stop() {
        stopping = true;
    }

    /** For a request that is read now, and of which nothing else is known. */
    public Receipt receipt() {
        long stallNanos = clock.unreadNanos();
        return new Receipt(System.nanoTime() - stallNanos, stallNanos > 0);
    }

    /** Whether bytes of this age may have waited outside a machine that stood still as a whole, and come in as it woke. */
    public boolean mayHaveWaitedOutside(long ageNanos) {
        return !clock.isCaughtUp() && ageNanos <= clock.awakeNanos() + WAKING_NANOS && !stops.anySinceReset();
    }

    public boolean isLive() {
        return !stopping && clock.isCaughtUp();
    }
}
