package dev.tidelock.cluster.control;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;

/**
 * A time of day on which the servers agree, whatever their own clocks say. It is set from this server's at the start, and
 * then runs on the monotonic clock. The one that has run longest prevails, so it goes on for as long as any server does.
 */
final class SharedClock {
    /** @param ageNanos how long this time has been kept, here or by those from whom it was taken */
    record Reading(long timeNanos, long ageNanos) {}

    private final LongSupplier monotonicNanos;
    private long timeOffset;
    private long ageOffset;

    /** Starts so far ahead of this server's time of day. */
    SharedClock(long offsetNanos) {
        this(System::nanoTime, ownTimeNanos() + offsetNanos);
    }

    SharedClock(LongSupplier monotonicNanos, long timeOfDayNanos) {
        this.monotonicNanos = monotonicNanos;
        ageOffset = -monotonicNanos.getAsLong();
        timeOffset = timeOfDayNanos + ageOffset;
    }

    /** Since 1970. Any thread may ask. */
    long timeNanos() {
        return read().timeNanos();
    }

    /** How far it is ahead of this server's time of day. */
    long offsetNanos() {
        return timeNanos() - ownTimeNanos();
    }

    private static long ownTimeNanos() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) * 1000;
    }

    synchronized Reading read() {
        long now = monotonicNanos.getAsLong();
        return new Reading(now + timeOffset, now + ageOffset);
    }

    /** Takes in another server's reading, which is at most so old. Clocks that may agree stay as they are. */
    synchronized void heard(Reading other, long roundTripNanos) {
        Reading own = read();
        if (other.ageNanos() + roundTripNanos < own.ageNanos()) {
            return;
        }
        boolean isOlder = other.ageNanos() > own.ageNanos();
        long lag = other.timeNanos() - own.timeNanos();
        // Of two that may be equally old, the later prevails.
        if (lag > 0 || (isOlder && -lag > roundTripNanos)) {
            timeOffset += lag;
        }
        if (isOlder) {
            ageOffset += other.ageNanos() - own.ageNanos();
        }
    }
}
