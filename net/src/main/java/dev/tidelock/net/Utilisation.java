package dev.tidelock.net;

/** The share of the recent past that was spent working. One thread at a time adds to it, and any may read it. */
final class Utilisation {
    private static final double MEMORY_NANOS = 250e6;

    private volatile double share;
    private long untilNanos = System.nanoTime();

    /** So much work was done since the last call. */
    void add(long workedNanos) {
        long nowNanos = System.nanoTime();
        double before = share;
        share = before * Math.exp((untilNanos - nowNanos) / MEMORY_NANOS) + workedNanos / MEMORY_NANOS;
        untilNanos = nowNanos;
    }

    /** As of the last {@link #add}. */
    double share() {
        return share;
    }
}
