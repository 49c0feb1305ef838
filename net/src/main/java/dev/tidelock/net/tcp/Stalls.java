package dev.tidelock.net.tcp;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * How long one server has lately stood still without failing, which is how long silence must be
 * borne. Under overload, collections and a lack of CPU stop whole processes again and again. A failover then only adds
 * to the load, since every client repeats all that it has outstanding. Any thread.
 */
final class Stalls {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int PERIODS = 10;

    /** Stalls count once they recur in this many periods. A single pause may be seen in two. */
    private static final int RECURRING_PERIODS = 3;

    private static final int PATIENCE_PER_STALL = 5;
    /** With an election and the clients' return, a part must still run again within 2 s. */
    private static final long MAX_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1300);

    private final LongSupplier clockNanos;
    private volatile long patienceNanos;

    // Guarded by this.
    private final long[] longestNanos = new long[PERIODS];
    private long period;

    Stalls(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        period = Math.floorDiv(clockNanos.getAsLong(), PERIOD_NANOS);
    }

    /** Notes how late something regular came. Earlier stalls are forgotten only through further calls. */
    synchronized void note(long lateNanos) {
        long now = Math.floorDiv(clockNanos.getAsLong(), PERIOD_NANOS);
        int slot = Math.floorMod(now, PERIODS);
        if (now == period && lateNanos <= longestNanos[slot]) {
            return;
        }
        for (long passed = Math.max(period, now - PERIODS) + 1; passed <= now; passed++) {
            longestNanos[Math.floorMod(passed, PERIODS)] = 0;
        }
        period = now;
        longestNanos[slot] = Math.max(longestNanos[slot], lateNanos);
        long[] sorted = longestNanos.clone();
        Arrays.sort(sorted);
        patienceNanos = Math.min(PATIENCE_PER_STALL * sorted[PERIODS - RECURRING_PERIODS], MAX_PATIENCE_NANOS);
    }

    /** How long a server may be silent before it counts as failed. */
    long patienceNanos(long atLeastNanos) {
        return Math.max(atLeastNanos, patienceNanos);
    }
}
