package dev.tidelock.engine.commit;

import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.VoteTiming;
import dev.tidelock.engine.turn.Context;
import java.util.Collection;
import java.util.Collections;
import java.util.Set;

/**
 * Limits, for the {@link Coordinator}, how long rounds wait for the places of a buffer on which they have counted. Giving up voids
 * the rounds behind, so the wait is as long as the bound on progress allows. Only the first round at a sink is timed, since the
 * others wait behind older steps.
 */
final class RoomWaits {
    /** With no place, a round's requests need the rest of the bound for another step. With some, it waits one more. */
    private static final int ROUND_TRIPS = 2;

    private final Context context;
    private final Collection<Round> undecided;
    private final Runnable reconsider;

    RoomWaits(Context context, Collection<Round> undecided, Runnable reconsider) {
        this.context = context;
        this.undecided = undecided;
        this.reconsider = reconsider;
    }

    /** The round has all its votes, and is not decided. Earlier such rounds wait at those sinks. */
    void limit(Round round, Set<LiveEnd> awaitedSinks) {
        if (!round.expectedRoom.isEmpty()
                && !round.isRoomWaitTimed
                && Collections.disjoint(awaitedSinks, round.expectedRoom.keySet())) {
            round.isRoomWaitTimed = true;
            afterWait(round, ROUND_TRIPS, () -> {
                if (round.expectedRoom.keySet().stream().allMatch(sink -> sink.free > 0)) {
                    afterWait(round, 1, () -> giveUp(round));
                } else {
                    giveUp(round);
                }
            });
        }
    }

    private void afterWait(Round round, int roundTrips, Runnable ifUndecided) {
        long roundTripNanos = Math.max(VoteTiming.usualNanos(round.shares), context.commitNanos);
        context.timers.after(roundTrips * roundTripNanos, () -> {
            if (!round.decided) {
                ifUndecided.run();
            }
        });
    }

    private void giveUp(Round first) {
        Set<LiveEnd> stalled = Set.copyOf(first.expectedRoom.keySet());
        undecided.forEach(round -> round.expectedRoom.keySet().removeAll(stalled));
        reconsider.run();
    }
}
