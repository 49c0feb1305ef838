package dev.tidelock.cluster.load;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The last few seconds' readings of running totals, from which rates are worked out. Any thread. */
final class Recent<T> {
    /** Over less time than this, batches make a rate meaningless. */
    static final Duration SHORTEST_SPAN = Duration.ofMillis(400);

    private static final Duration LONGEST_SPAN = Duration.ofSeconds(8);

    record At<T>(long nanos, T totals) {
        double secondsSince(At<T> earlier) {
            return (nanos - earlier.nanos) / 1e9;
        }
    }

    private final Deque<At<T>> kept = new ArrayDeque<>();
    private @Nullable At<T> latest;

    synchronized At<T> add(long nanos, T totals) {
        At<T> now = new At<>(nanos, totals);
        latest = now;
        kept.removeIf(old -> nanos - old.nanos() > LONGEST_SPAN.toNanos());
        if (kept.isEmpty() || nanos - kept.getFirst().nanos() >= SHORTEST_SPAN.toNanos()) {
            kept.addFirst(now);
        }
        return now;
    }

    /** Null if there is none, or it is too old to pass for the present. */
    synchronized @Nullable At<T> latest(long nowNanos) {
        return latest == null || nowNanos - latest.nanos() > LONGEST_SPAN.toNanos() ? null : latest;
    }

    /** The latest comparable reading that lies {@code span} or more before {@code end}, or else the earliest. */
    synchronized @Nullable At<T> before(At<T> end, Duration span, Predicate<T> comparable) {
        At<T> found = null;
        for (At<T> earlier : kept) {
            long nanos = end.nanos() - earlier.nanos();
            if (nanos >= SHORTEST_SPAN.toNanos() && comparable.test(earlier.totals())) {
                found = earlier;
                if (nanos >= span.toNanos()) {
                    break;
                }
            }
        }
        return found;
    }

    /** The earliest reading that a rate until {@code end} can be taken from. */
    @Nullable
    At<T> earliest(At<T> end) {
        return before(end, LONGEST_SPAN, _ -> true);
    }
}
