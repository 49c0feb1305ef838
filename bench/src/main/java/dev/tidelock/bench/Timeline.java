package dev.tidelock.bench;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** The clock of a run: nanoseconds since its warm-up began. It never steps, and all processes start it together. */
final class Timeline {
    final long measureFrom;
    final long stopAt;

    private final long originNanoTime;
    private final long originEpochNanos;

    Timeline(Instant start, Duration warmup, Duration duration) {
        measureFrom = warmup.toNanos();
        stopAt = measureFrom + duration.toNanos();
        originEpochNanos = ChronoUnit.NANOS.between(Instant.EPOCH, start);
        originNanoTime = nanoTimeAt(start);
    }

    long now() {
        return System.nanoTime() - originNanoTime;
    }

    boolean isMeasured(long nanos) {
        return nanos >= measureFrom && nanos < stopAt;
    }

    /** A put that falls due just before the end gets as long as any other. At low rates one put is over 1% of all. */
    boolean keptUp(long dueNanos, long completedNanos) {
        return isMeasured(dueNanos)
                && completedNanos < stopAt + TimeUnit.MILLISECONDS.toNanos(Reporter.HELD_P99_MILLIS);
    }

    long toEpochNanos(long nanos) {
        return originEpochNanos + nanos;
    }

    void sleepUntil(long nanos) throws InterruptedException {
        Thread.sleep(Duration.ofNanos(Math.max(0, nanos - now())));
    }

    /** Any delay between reading the two clocks can only make a sample later, so the earliest is the best. */
    private static long nanoTimeAt(Instant instant) {
        long best = Long.MAX_VALUE;
        for (int i = 0; i < 1_000; i++) {
            Instant wall = Instant.now();
            best = Math.min(best, System.nanoTime() + ChronoUnit.NANOS.between(wall, instant));
        }
        return best;
    }
}
