package dev.tidelock.server.api;

import dev.tidelock.net.WakingClock;

/**
 * Whether a connection that is found closed now was closed to a live server, and so withdraws its requests. A socket
 * does not say when it was closed, and clients give up on a server that stands still. So what is found on waking does
 * not count. Any thread may ask.
 */
public final class Liveness {
    private final WakingClock clock;
    private volatile boolean stopping;

    Liveness(WakingClock clock) {
        this.clock = clock;
    }

    /** The server is about to close its clients' connections itself. */
    public void stop() {
        stopping = true;
    }

    public boolean isLive() {
        return !stopping && clock.isCaughtUp();
    }
}
