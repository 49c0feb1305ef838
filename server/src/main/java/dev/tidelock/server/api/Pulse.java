package dev.tidelock.server.api;

import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Knows when one thread last had nothing left to read. A thread that is stopped in its sleep cannot tell so afterwards,
 * so it wakes often while it has connections. It is used on that thread.
 */
final class Pulse {
    private final EventExecutor thread;
    private final long periodNanos;
    private final long lagNanos;
    private int connections;
    private boolean beating;
    private long beatNanos = System.nanoTime();
    private long sweptNanos = beatNanos;

    Pulse(EventExecutor thread, Duration period) {
        periodNanos = period.toNanos();
        lagNanos = lagNanos(period);
        this.thread = thread;
    }

    /** Each of the thread's sockets that it was listening to, and that had bytes at this time, has been read since. */
    long sweptNanos() {
        return sweptNanos;
    }

    /** While the thread runs freely, its last sweep is no older than this. */
    long lagNanos() {
        return lagNanos;
    }

    static long lagNanos(Duration period) {
        return 5 * period.toNanos() / 2;
    }

    void join() {
        connections++;
        if (!beating) {
            await(System.nanoTime());
        }
    }

    void leave() {
        connections--;
    }

    /** The thread polls its sockets between any two beats. If the second is late, there may have been too many for one poll. */
    private void beat() {
        long now = System.nanoTime();
        if (now - beatNanos <= 2 * periodNanos) {
            sweptNanos = beatNanos;
        }
        await(now);
    }

    private void await(long now) {
        beatNanos = now;
        beating = connections > 0;
        if (beating) {
            var _ = thread.schedule(this::beat, periodNanos, TimeUnit.NANOSECONDS);
        }
    }
}
