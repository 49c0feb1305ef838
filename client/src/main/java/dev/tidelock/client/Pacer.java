package dev.tidelock.client;

import java.util.concurrent.TimeUnit;

/**
 * Decides how long a session gathers operations before it sends them. A message costs both ends far more than the
 * operations in it, so the gap between messages grows with the session's rate, and beyond that as its server advises.
 */
final class Pacer {
    private static final long BUSY_GAP_NANOS = 2_000_000;
    /** Operations that come this close together earn the whole busy gap. */
    private static final double BUSY_INTERVAL_NANOS = 1_000_000;
    /** A message with this many operations gains little from more, whatever the advice. */
    private static final int AMPLE_OPERATIONS = 32;
    /** One long silence must not hide a busy spell for long. */
    private static final long LONGEST_SAMPLE_NANOS = 100_000_000;

    private long sentAtNanos = System.nanoTime() - LONGEST_SAMPLE_NANOS;
    private int lastCount;
    private double intervalNanos = LONGEST_SAMPLE_NANOS;
    private double latencyNanos;
    private long advisedGapNanos;

    void sent(int count, long nowNanos) {
        double sample = (double) Math.min(nowNanos - sentAtNanos, LONGEST_SAMPLE_NANOS) / count;
        intervalNanos += (sample - intervalNanos) / 4;
        sentAtNanos = nowNanos;
        lastCount = count;
    }

    void answered(long waitedNanos, int advisedGapMillis) {
        advisedGapNanos = TimeUnit.MILLISECONDS.toNanos(advisedGapMillis);
        latencyNanos += (Math.min(waitedNanos, LONGEST_SAMPLE_NANOS) - latencyNanos) / 8;
    }

    /** A caller that waits for each answer before it asks again is never delayed. */
    long delayNanos(boolean answersPending, long nowNanos) {
        if (!answersPending && lastCount <= 1) {
            return 0;
        }
        double forRate = BUSY_GAP_NANOS * Math.min(1, BUSY_INTERVAL_NANOS / intervalNanos);
        double longest = Math.min(latencyNanos / 2, AMPLE_OPERATIONS * intervalNanos);
        long gap = (long) Math.max(forRate, Math.min((double) advisedGapNanos, longest));
        return Math.max(0, sentAtNanos + gap - nowNanos);
    }
}
