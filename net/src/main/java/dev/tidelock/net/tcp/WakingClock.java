package dev.tidelock.net.tcp;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The time for which this server has been able to listen. It stands still whenever the loop is late for a tick, so
 * that a collection or a stopped process never looks like the silence of others. Any thread may read it.
 */
final class WakingClock {
    /** Ticks fall on multiples of this, as Raft's heartbeats do, and so share their wake-ups and their packets. */
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record Period(long beganNanos, long dueNanos, long wakingAtBeginning) {}

    private final LongSupplier clockNanos;
    private volatile Period period;

    WakingClock(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        period = begin(clockNanos.getAsLong(), 0);
    }

    long now() {
        return at(clockNanos.getAsLong());
    }

    /** When this clock will show the time, on the clock beneath it, if there is no further stall. */
    long reaches(long wakingNanos) {
        long now = clockNanos.getAsLong();
        return now + wakingNanos - at(now);
    }

    long nextTickNanos() {
        return period.dueNanos();
    }

    /** Returns how late the tick is. */
    long tick() {
        long now = clockNanos.getAsLong();
        long lateNanos = now - period.dueNanos();
        period = begin(now, at(now));
        return lateNanos;
    }

    private long at(long nanos) {
        Period present = period;
        // A long stall may have begun at any time since the last tick, and the sockets have not been read since.
        long untilNanos =
                nanos > present.dueNanos() + TICK_NANOS ? present.beganNanos() : Math.min(nanos, present.dueNanos());
        return present.wakingAtBeginning() + untilNanos - present.beganNanos();
    }

    private static Period begin(long nanos, long wakingNanos) {
        return new Period(nanos, (nanos / TICK_NANOS + 1) * TICK_NANOS, wakingNanos);
    }
}
