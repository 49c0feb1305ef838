package dev.tidelock.net;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The time for which this server has been able to listen. It stands still whenever the loop is late for a tick, so
 * that a collection or a stopped process never looks like the silence of others. Any thread may read it.
 */
public final class WakingClock {
    /** Ticks fall on multiples of this, as Raft's heartbeats do, and so share their wake-ups and their packets. */
    public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Others give up on a server that stands still for so long. Reading what has piled up is given as long again. */
    private static final long ABSENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Period(long beganNanos, long dueNanos, long wakingAtBeginning, long caughtUpNanos) {}

    private final LongSupplier clockNanos;
    private final List<LongConsumer> listeners = new CopyOnWriteArrayList<>();
    private volatile Period period;

    WakingClock(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        period = begin(clockNanos.getAsLong(), 0, 0);
    }

    public long now() {
        return at(period, clockNanos.getAsLong());
    }

    /** When this clock will show the time, on the clock beneath it, if there is no further stall. */
    public long reaches(long wakingNanos) {
        Period present = period;
        long now = clockNanos.getAsLong();
        return now + wakingNanos - at(present, now);
    }

    public long nextTickNanos() {
        return period.dueNanos();
    }

    /** False while what is read from a socket may have been sent to a server that stood still. */
    public boolean isCaughtUp() {
        Period present = period;
        long now = clockNanos.getAsLong();
        return now - present.beganNanos() <= ABSENCE_NANOS && now >= present.caughtUpNanos();
    }

    /** The listener runs on the loop, and is told how late each tick is. The result removes it. */
    public Runnable onTick(LongConsumer listener) {
        listeners.add(listener);
        return () -> listeners.remove(listener);
    }

    void tick() {
        long now = clockNanos.getAsLong();
        Period ended = period;
        period = now - ended.beganNanos() > ABSENCE_NANOS
                ? begin(now, at(ended, now), now + ABSENCE_NANOS)
                : begin(now, at(ended, now), ended.caughtUpNanos());
        listeners.forEach(listener -> listener.accept(now - ended.dueNanos()));
    }

    private static long at(Period present, long nanos) {
        // A long stall may have begun at any time since the last tick, and the sockets have not been read since.
        long untilNanos =
                nanos > present.dueNanos() + TICK_NANOS ? present.beganNanos() : Math.min(nanos, present.dueNanos());
        return present.wakingAtBeginning() + untilNanos - present.beganNanos();
    }

    private static Period begin(long nanos, long wakingNanos, long caughtUpNanos) {
        return new Period(nanos, (nanos / TICK_NANOS + 1) * TICK_NANOS, wakingNanos, caughtUpNanos);
    }
}
