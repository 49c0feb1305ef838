package dev.tidelock.client;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Spreads a reader's takes over its partitions, when there may be no more of them than callers. Each take is timed, so that it comes
 * back to be placed again. Guarded by the gathering's lock.
 *
 * <p>With enough callers, every partition has a take, and each item earns its partition two more. With fewer, they go round: to a
 * partition that has just given, or one that has not been asked for a while. If there is neither they wait at the partition that the
 * time of day picks, so that readers which must take in one step meet there.
 */
final class Rounds {
    private static final long ROUND_MILLIS = 200;
    static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(ROUND_MILLIS);

    /** When no other partition could want the take. */
    private static final long REST_NANOS = 10 * ROUND_NANOS;

    /** Time for the other parties of the last step to come again. */
    private static final long AGAIN_NANOS = ROUND_NANOS / 10;

    private final List<Source> sources;
    private int nextToAsk;
    private int nextToGive;
    private boolean askedLast;

    Rounds(List<Source> sources) {
        this.sources = sources;
    }

    /**
     * @param callers how many wait
     * @param spare how many of those have no take
     * @param overdue the latest deadline that has passed, or -1. Each partition must be asked after it.
     * @param deadline the next that has not
     */
    void place(int callers, int spare, long now, long overdue, long deadline) {
        Predicate<Source> idle = source -> source.takes == 0 && source.room(now) > 0;
        List<Source> uncovered = sources.stream().filter(idle).toList();
        boolean covers = spare >= uncovered.size();
        int left = spare;
        if (covers) {
            long endsAt = Math.min(deadline, now + (callers >= 2 * sources.size() ? REST_NANOS : ROUND_NANOS));
            uncovered.forEach(source -> source.take(1, now, source.emptyAt < overdue ? now : endsAt));
            left -= uncovered.size();
        }
        Predicate<Source> due = idle.and(source -> source.emptyAt < overdue || now - source.heardAt >= ROUND_NANOS);
        Predicate<Source> giving = source -> source.promise > 0 && source.room(now) > 0;
        int share = Math.max(
                1, left / (int) Math.max(1, sources.stream().filter(giving).count()));
        while (left > 0) {
            Source toGive = first(nextToGive, giving);
            Source toAsk = covers || (askedLast && toGive != null) ? null : first(nextToAsk, due);
            askedLast = toAsk != null;
            if (toAsk != null) {
                nextToAsk = sources.indexOf(toAsk) + 1;
                toAsk.take(1, now, now);
                left--;
            } else if (toGive != null) {
                nextToGive = sources.indexOf(toGive) + 1;
                int count = Math.min(Math.min(share, left), Math.min(toGive.promise, toGive.room(now)));
                toGive.promise -= count;
                toGive.take(count, now, Math.min(deadline, now + (covers ? ROUND_NANOS : AGAIN_NANOS)));
                left -= count;
            } else {
                break;
            }
        }
        long millis = System.currentTimeMillis();
        long roundEndsAt = now + TimeUnit.MILLISECONDS.toNanos(ROUND_MILLIS - millis % ROUND_MILLIS);
        for (Source meeting;
                left > 0
                        && overdue < 0
                        && (meeting = first((int) (millis / ROUND_MILLIS % sources.size()), idle)) != null;
                left--) {
            meeting.take(1, now, Math.min(deadline, roundEndsAt));
        }
    }

    private @Nullable Source first(int from, Predicate<Source> wanted) {
        for (int i = 0; i < sources.size(); i++) {
            Source source = sources.get((from + i) % sources.size());
            if (wanted.test(source)) {
                return source;
            }
        }
        return null;
    }
}
