package dev.tidelock.engine.end;

import java.util.concurrent.TimeUnit;

/**
 * How long a round with one fragment may take, if it relies on the absence of a request.
 *
 * <p>A hold cannot keep a request from arriving, and the round's fragments look at their ports at different times. They
 * agree on an instant only to within the time that the round takes. So a round that takes much longer than is usual gives
 * up those steps, which are planned afresh. Running out never loses an item.
 */
public final class Lease {
    public static final long SHORTEST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private long usualNanos = SHORTEST_NANOS;

    /** One stall says nothing about the usual time, so it lengthens only the lease of the retry that follows at once. */
    private long retryNanos;

    private long retryBeforeNanos = Long.MIN_VALUE;

    public long nanos(long startNanos) {
        return startNanos < retryBeforeNanos ? retryNanos : usualNanos;
    }

    /** Follows twice the time that rounds take, so that a slow route still makes progress. */
    public void roundEnded(long startNanos, long nowNanos, boolean lapsed) {
        long twiceNanos = Math.clamp(2 * (nowNanos - startNanos), SHORTEST_NANOS, VoteTiming.GIVE_UP_NANOS);
        if (lapsed) {
            retryNanos = Math.max(twiceNanos, usualNanos);
            retryBeforeNanos = nowNanos + retryNanos;
        } else {
            retryBeforeNanos = Long.MIN_VALUE;
            usualNanos = Math.max(twiceNanos, usualNanos - usualNanos / 4);
        }
    }
}
