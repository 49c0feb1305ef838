package dev.tidelock.cluster.shard.host;

import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * The one rule for batching. A record or a message costs far more than what it carries, so a shard works out one
 * <i>gap</i>, and everything that gathers does so for a multiple of it. The gap is a part of a commit's time, which a
 * step must wait anyway: a third with cores to spare, and all of it under full {@link Pressure}. An engine that a
 * crowd's small requests keep busy is as short of time as such a machine, however many cores are idle. See journal/one-loop.md.
 */
final class Pacing {
    static final long MAX_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** However quick its commits, a shard with this many inputs a second has a gap of at least {@link #BUSY_GAP_NANOS}. */
    private static final double BUSY_INPUTS_PER_SECOND = 9_000;

    /** Up to this many, it has none while no record is outstanding. Frames do not count, as they are batches already. */
    private static final double QUIET_INPUTS_PER_SECOND = 1_000;

    private static final long BUSY_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final double RATE_WINDOW_SECONDS = 0.05;

    /** As the engine's share of the time rises between these, its clients' gap grows to the most. */
    private static final double EASY_WORK = 0.2;

    private static final double HARD_WORK = 0.6;
    private static final double WORK_WINDOW_SECONDS = 0.5;

    private final DoubleSupplier pressureGauge;
    private double pressure;
    private double inputsPerSecond;
    private double work;
    private long commitNanos;
    private long recordAtNanos = Long.MIN_VALUE / 2;
    private long turnAtNanos = recordAtNanos;

    Pacing(DoubleSupplier pressureGauge) {
        this.pressureGauge = pressureGauge;
    }

    /** A turn of either kind begins. */
    void received(long nowNanos, int inputs) {
        double seconds = (nowNanos - turnAtNanos) / 1e9;
        inputsPerSecond = inputsPerSecond * Math.exp(-seconds / RATE_WINDOW_SECONDS) + inputs / RATE_WINDOW_SECONDS;
        work *= Math.exp(-seconds / WORK_WINDOW_SECONDS);
        turnAtNanos = nowNanos;
    }

    /** That turn has ended. */
    void worked(long tookNanos) {
        work += tookNanos / 1e9 / WORK_WINDOW_SECONDS;
    }

    void logged(long nowNanos) {
        recordAtNanos = nowNanos;
        pressure = Math.max(pressureGauge.getAsDouble(), strain() * busyness());
    }

    void committed(long tookNanos) {
        commitNanos += (tookNanos - commitNanos) / 8;
    }

    /** The earliest time for the next record. */
    long nextRecordNanos(int uncommittedRecords) {
        return recordAtNanos + (uncommittedRecords > 0 ? gapNanos() : leastGapNanos());
    }

    /** The earliest time for a turn between records, which sends frames. Only pressure makes those wait. */
    long nextFramesNanos() {
        return turnAtNanos + (long) (pressure * gapNanos() / 4);
    }

    /** Advice for writers. */
    long requestGapNanos() {
        return 2 * clientGapNanos();
    }

    /** How long answers that nobody is blocked on may gather. */
    long gatheringNanos() {
        return 6 * clientGapNanos();
    }

    /** A hard-working engine wants fewer messages however quick its commits. Clients that wait for answers ignore it. */
    private long clientGapNanos() {
        return Math.max(gapNanos(), (long) (strain() * MAX_GAP_NANOS));
    }

    private long gapNanos() {
        double share = (1 + 2 * pressure) / 3;
        return Math.max(leastGapNanos(), (long) (share * Math.min(commitNanos, MAX_GAP_NANOS)));
    }

    private long leastGapNanos() {
        return (long) (busyness() * BUSY_GAP_NANOS);
    }

    private double strain() {
        return Math.clamp((work - EASY_WORK) / (HARD_WORK - EASY_WORK), 0, 1);
    }

    private double busyness() {
        double busy = (inputsPerSecond - QUIET_INPUTS_PER_SECOND) / (BUSY_INPUTS_PER_SECOND - QUIET_INPUTS_PER_SECOND);
        return Math.clamp(busy, 0, 1);
    }
}
