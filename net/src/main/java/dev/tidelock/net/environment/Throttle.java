package dev.tidelock.net.environment;

import java.time.Duration;

/** Keeps something to a rate, on the {@link Environment}'s clock. Each taker waits for what those before it took. Any thread may call. */
public final class Throttle {
    /** What a pause saves up. */
    private static final long BURST_NANOS = Duration.ofSeconds(1).toNanos();

    private final double nanosPerUnit;
    private long freeAtNanos = Time.nanos();

    public Throttle(double unitsPerSecond) {
        nanosPerUnit = 1e9 / unitsPerSecond;
    }

    public void take(long units) {
        Duration wait = reserve(units);
        if (wait.isPositive()) {
            Time.sleepUninterruptibly(wait);
        }
    }

    /** Takes one, if that needs no wait. */
    public synchronized boolean tryTake() {
        return Time.nanos() - freeAtNanos >= 0 && !reserve(1).isPositive();
    }

    private synchronized Duration reserve(long units) {
        long nowNanos = Time.nanos();
        long waitNanos = Math.max(freeAtNanos - nowNanos, -BURST_NANOS);
        freeAtNanos = nowNanos + waitNanos + (long) (units * nanosPerUnit);
        return Duration.ofNanos(waitNanos);
    }
}
