package dev.tidelock.cluster.shard;

import dev.tidelock.net.Trial;
import java.util.function.DoubleSupplier;

/**
 * How long a shard lets inputs gather after a turn that logged something. A record costs three fsyncs and four
 * messages whatever it holds, so a busy shard makes fewer and larger ones, while a quiet one adds no delay.
 */
final class Pacing {
    /** The load is the number of inputs in about this long. Frames do not count, as they are batches already. */
    private static final double WINDOW_NANOS = 50e6;

    /** Up to this load, 1,000 inputs a second, there is no gap. */
    private static final double QUIET_INPUTS = 50;

    /** From this load on, 9,000 inputs a second, the gap is {@link #BUSY_GAP_NANOS}. */
    private static final double BUSY_INPUTS = 450;

    private static final long BUSY_GAP_NANOS = 2_000_000;
    static final long MAX_GAP_NANOS = 5_000_000;
    private static final long MAX_GATHERING_NANOS = 20_000_000;

    /** Under full pressure the gap is a whole commit's time, up to this. */
    static final long PRESSED_GAP_NANOS = 10_000_000;

    private static final long PRESSED_GATHERING_NANOS = 50_000_000;

    private static final long MAX_REQUEST_GAP_NANOS = 10_000_000;
    private static final long PRESSED_REQUEST_GAP_NANOS = 15_000_000;

    private static final double FIRING_PRESSURE = 0.5;

    private final DoubleSupplier pressureGauge;
    private double pressure;
    private double load;
    private long loadAtNanos;
    private long commitNanos;
    private long outputAtNanos = Long.MIN_VALUE / 2;

    Pacing(DoubleSupplier pressureGauge) {
        this.pressureGauge = pressureGauge;
    }

    void received(long nowNanos, int inputs) {
        load = load * Math.exp((loadAtNanos - nowNanos) / WINDOW_NANOS) + inputs;
        loadAtNanos = nowNanos;
    }

    void logged(long nowNanos) {
        outputAtNanos = nowNanos;
        pressure = pressureGauge.getAsDouble();
    }

    /** How long answers that nobody is blocked on may gather: a bounded share of a wait that is long anyway. */
    long gatheringNanos() {
 if (Trial.gatherNanos >= 0) return Trial.gatherNanos;
        return byPressure(
                Math.min(2 * commitNanos, MAX_GATHERING_NANOS), Math.min(6 * commitNanos, PRESSED_GATHERING_NANOS));
    }

    /** Advice for writers. It follows the commit, not their whole wait, which a long cut stretches on idle machines. */
    long requestGapNanos() {
 if (Trial.requestGapNanos >= 0) return Trial.requestGapNanos;
        return byPressure(Math.min(commitNanos, MAX_REQUEST_GAP_NANOS), PRESSED_REQUEST_GAP_NANOS);
    }

    /** A round that need not wait for the next record ends a gap sooner, but rounds are then smaller and more. */
    boolean firesBetweenRecords() {
        return Trial.fire >= 0 ? Trial.fire > 0 : pressure < FIRING_PRESSURE;
    }

    void committed(long tookNanos) {
        commitNanos += (tookNanos - commitNanos) / 8;
    }

    /** The earliest time for the next turn. */
    long nextTurnNanos(int uncommittedRecords) {
 if (uncommittedRecords >= Trial.outstanding) return outputAtNanos + 50_000_000;
 if (Trial.recordGapNanos >= 0) return outputAtNanos + Trial.recordGapNanos;
        double busy = Math.clamp((load - QUIET_INPUTS) / (BUSY_INPUTS - QUIET_INPUTS), 0, 1);
        long gap = (long) (busy * BUSY_GAP_NANOS);
        if (uncommittedRecords > 0) {
            // When commits are slow, for distance or for lack of CPU, a longer gap is a small part of the wait.
            gap = Math.max(
                    gap,
                    byPressure(Math.min(commitNanos / 3, MAX_GAP_NANOS), Math.min(commitNanos, PRESSED_GAP_NANOS)));
        }
        return outputAtNanos + gap;
    }

    private long byPressure(long easyNanos, long pressedNanos) {
        return easyNanos + (long) (pressure * (pressedNanos - easyNanos));
    }
}
