package dev.tidelock.engine.negotiate;

import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.negotiate.Gathering.Goal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits what {@link Lookouts} cost a buffer's other users when they serve nobody. A missing buffer may be on its way, but
 * its client may also be waiting for the very one that is kept, and only trying tells these apart. After a few tries in
 * vain a buffer is spared, each time for twice as long.
 */
final class Setbacks {
    private static final int FREE_TRIES = 2;
    private static final int MOST_DOUBLINGS = 3;
    private static final long FIRST_REST_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final long LONGEST_REST_NANOS = FIRST_REST_NANOS << MOST_DOUBLINGS;

    /** The last was for the goal, and began at {@code sinceTicket}. A step that was planned for it may have fallen short. */
    private record Tries(int count, Goal goal, long sinceTicket, long restsUntilTicket) {
        boolean isForgiven(long nowTicket) {
            boolean served = goal.isReached() && Gathering.lastService(goal.lane().end) > sinceTicket;
            return served || nowTicket > restsUntilTicket + LONGEST_REST_NANOS;
        }
    }

    private final Map<LiveEnd, Tries> tries = new HashMap<>(0);

    /** Counts against the buffers among the ends, unless the goal has been served, or until it is. */
    void note(List<LiveEnd> ends, Goal goal, long sinceTicket, long nowTicket) {
        tries.values().removeIf(past -> past.isForgiven(nowTicket));
        ends.stream().filter(end -> Gathering.isBuffer(end.kind())).forEach(buffer -> {
            Tries past = tries.get(buffer);
            int count = past == null ? 1 : Math.min(past.count(), FREE_TRIES + MOST_DOUBLINGS) + 1;
            long restNanos = count <= FREE_TRIES ? 0 : FIRST_REST_NANOS << (count - FREE_TRIES - 1);
            tries.put(buffer, new Tries(count, goal, sinceTicket, nowTicket + restNanos));
        });
    }

    boolean sparesAny(List<LiveEnd> ends, long nowTicket) {
        return ends.stream()
                .map(tries::get)
                .anyMatch(past -> past != null && nowTicket < past.restsUntilTicket() && !past.isForgiven(nowTicket));
    }

    void forget() {
        tries.clear();
    }
}
