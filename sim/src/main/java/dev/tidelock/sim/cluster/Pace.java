package dev.tidelock.sim.cluster;

import java.util.SplittableRandom;

/**
 * How long a world's links and logs take. Each has a longest delay of its own, which is drawn at random.
 *
 * @param steady whether every delay is close to its longest, and processors take no time, so that round trips can be counted
 */
record Pace(int scale, boolean steady) {
    static final Pace ERRATIC = new Pace(1, false);

    private static final int STEADY_MILLIS = 4;

    Pipe pipe(Clock clock, SplittableRandom random, int erraticMillis) {
        long longestNanos = (1 + random.nextLong(steady ? STEADY_MILLIS : erraticMillis)) * scale * Clock.MILLISECOND;
        return new Pipe(clock, random, steady ? longestNanos * 9 / 10 : 0, longestNanos);
    }
}
