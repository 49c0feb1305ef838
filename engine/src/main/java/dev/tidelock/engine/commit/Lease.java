package dev.tidelock.engine.commit;

import dev.tidelock.engine.end.VoteTiming;
import java.util.concurrent.TimeUnit;

/**
 * How long a coordinator's rounds may rely on the absence of a request.
 *
 * <p>A step takes effect when it is decided, since only then are all its ends held and all its takes bound. A hold cannot
 * keep a request from arriving, so the port saves none until the round is over or its lease has run out. A round that is
 * not decided by then gives up those steps. The coordinator's clock starts first, so the two need only run at one rate.
 */
final class Lease {
    /** For a share that is found in the log, which does not have its lease. */
    static final long LONGEST_NANOS = VoteTiming.GIVE_UP_NANOS;

    private static final long SHORTEST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private long nanos = SHORTEST_NANOS;

    long nanos() {
        return nanos;
    }

    /** Keeps the lease at twice the time that rounds take, so that a slow route still makes progress. */
    void roundTook(long tookNanos) {
        nanos = Math.clamp(Math.max(2 * tookNanos, nanos - nanos / 4), SHORTEST_NANOS, LONGEST_NANOS);
    }
}
