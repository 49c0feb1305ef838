package dev.tidelock.sim.cluster;

import java.util.SplittableRandom;

/** Runs work after a random delay, in the order in which it was given, as a connection does. */
final class Pipe {
    private final Clock clock;
    private final SplittableRandom random;
    private final long shortestNanos;
    private final long longestNanos;
    private long lastNanos;

    Pipe(Clock clock, SplittableRandom random, long longestNanos) {
        this(clock, random, 0, longestNanos);
    }

    Pipe(Clock clock, SplittableRandom random, long shortestNanos, long longestNanos) {
        this.shortestNanos = shortestNanos;
        this.clock = clock;
        this.random = random;
        this.longestNanos = longestNanos;
    }

    long longestNanos() {
        return longestNanos;
    }

    void stall(long durationNanos) {
        lastNanos = Math.max(lastNanos, clock.nanos() + durationNanos);
    }

    void send(Runnable work) {
        lastNanos = Math.max(lastNanos, clock.nanos() + 1 + random.nextLong(shortestNanos, longestNanos));
        clock.at(lastNanos, work);
    }
}
