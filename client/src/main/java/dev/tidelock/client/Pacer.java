package dev.tidelock.client;

import java.util.concurrent.TimeUnit;

/**
 * Decides how long a session gathers operations before it sends them. A message costs both ends far more than the
 * operations in it, so the gap between messages grows with the session's rate and with the time the cluster takes.
 */
final class Pacer {
    private static final long BUSY_GAP_NANOS = 4_000_000;
    private static final long MAX_GAP_NANOS = 10_000_000;
    /** Operations that come this close together earn the whole busy gap. */
    private static final double BUSY_INTERVAL_NANOS = 1_000_000;
    /** One long silence must not hide a busy spell for long. */
    private static final long LONGEST_SAMPLE_NANOS = 100_000_000;

    private long sentAtNanos = System.nanoTime() - LONGEST_SAMPLE_NANOS;
    private int lastCount;
    private double intervalNanos = LONGEST_SAMPLE_NANOS;
    private double latencyNanos;
    private long advisedGapNanos;
    private long commitNanos;

    void sent(int count, long nowNanos) {
        double sample = (double) Math.min(nowNanos - sentAtNanos, LONGEST_SAMPLE_NANOS) / count;
        intervalNanos += (sample - intervalNanos) / 4;
        sentAtNanos = nowNanos;
        lastCount = count;
    }

    void answered(long waitedNanos, int advisedGapMillis) {
        advisedGapNanos = TimeUnit.MILLISECONDS.toNanos(advisedGapMillis % 100);
        commitNanos = advisedGapMillis / 100 * 100_000L;
        latencyNanos += (Math.min(waitedNanos, LONGEST_SAMPLE_NANOS) - latencyNanos) / 8;
    }

    /** A caller that waits for each answer before it asks again is never delayed. */
    long delayNanos(boolean answersPending, long nowNanos) {
        if (!answersPending && lastCount <= 1) {
            return 0;
        }
        double forRate = BUSY_GAP_NANOS * Math.min(1, BUSY_INTERVAL_NANOS / intervalNanos);
        long gap = (long)
                switch (Trial.rule) {
                    case 0 -> Math.max(Math.min(MAX_GAP_NANOS, Math.max(forRate, latencyNanos / 3)), advice(0));
                    case 1 -> Math.max(forRate, advice(0));
                    case 2 -> Math.max(forRate / 2, advice(0));
                    case 3 -> Math.max(forRate / 2, advice(commitNanos / 2));
                    case 4 -> Math.max(forRate / 2, advice(commitNanos));
                    default -> advice(commitNanos);
                };
        return Math.max(0, sentAtNanos + gap - nowNanos);
    }

    private double advice(long easyNanos) {
        double easy = Math.min(easyNanos, MAX_GAP_NANOS);
        return Math.min(latencyNanos / 2, easy + advisedGapNanos / 15e6 * (15e6 - easy));
    }
}
