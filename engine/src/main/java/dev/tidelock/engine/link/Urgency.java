package dev.tidelock.engine.link;

import java.util.concurrent.TimeUnit;

/** How long a message may wait for company. */
public enum Urgency {
    /** It only confirms what its receiver expects, so the next heartbeat is soon enough. */
    EVENTUALLY(100),
    SOON(15),
    /** Every relay must read it, so it steps aside at each for the parcels that it would otherwise hold up. */
    SHORTLY(1),
    /** It is worth a frame of its own. */
    NOW(0);

    final long waitNanos;

    Urgency(int waitMillis) {
        waitNanos = TimeUnit.MILLISECONDS.toNanos(waitMillis);
    }

    public Urgency atLeast(Urgency other) {
        return compareTo(other) < 0 ? other : this;
    }
}
