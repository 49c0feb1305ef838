package dev.tidelock.cluster.slow;

import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** The durations that were measured lately. Any thread. */
final class Samples {
    /** In place of a figure that nothing has measured. */
    static final long NONE = -1;

    /** The window in which a server is judged. */
    static final Duration PRESENT = Duration.ofSeconds(1);

    /** The window of what it is compared with. Overloaded servers are late in turns, so their present would often look calm. */
    static final Duration RECENT = Duration.ofSeconds(10);

    private record Sample(long atNanos, long millis) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private final long windowNanos;

    Samples(Duration window) {
        windowNanos = window.toNanos();
    }

    /** The figure that this share of the others lie below, leaving out {@link #NONE}. It is that if none is left. */
    static long quantile(LongStream figures, double share) {
        long[] sorted = figures.filter(figure -> figure != NONE).sorted().toArray();
        return sorted.length == 0 ? NONE : sorted[(int) (share * sorted.length)];
    }

    synchronized void add(long nanos) {
        samples.add(new Sample(expire(), TimeUnit.NANOSECONDS.toMillis(Math.max(0, nanos))));
    }

    synchronized void clear() {
        samples.clear();
    }

    long quantileMillis(double share) {
        return quantile(LongStream.of(millis()), share);
    }

    private synchronized long[] millis() {
        expire();
        return samples.stream().mapToLong(Sample::millis).toArray();
    }

    /** Returns the time. */
    private long expire() {
        long now = Time.nanos();
        while (!samples.isEmpty() && now - samples.getFirst().atNanos() > windowNanos) {
            samples.removeFirst();
        }
        return now;
    }
}
