package dev.tidelock.engine.commit;

import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The takes and free places at a coordinator's own sinks that a round may bind. It binds them only when it is decided, and
 * one that came after its fragments last looked could be newer than a request that they missed.
 */
final class Places {
    /** How many the round needs at each sink. */
    private final Map<LiveEnd, Integer> needs = new LinkedHashMap<>(0);

    private final Map<Lane, Long> limits = new HashMap<>(0);

    /** Until they are, any will do. */
    boolean noted;

    /** Notes the places that are there now. Steps are served in turn, so they reach no more lanes than are reserved. */
    void note(List<Hold> holds) {
        noted = true;
        needs.clear();
        limits.clear();
        for (Hold hold : holds) {
            if (hold.role() == Hold.Role.ROOM) {
                needs.merge(hold.end(), 1, Integer::sum);
            }
        }
        needs.forEach((end, need) -> {
            Lane lane;
            for (int place = 0; place < Math.max(need, end.reserved) && (lane = end.choice(place)) != null; place++) {
                limits.put(lane, lane.limit());
            }
        });
    }

    /** Whether those that were noted and are left will do, or no others have come. */
    boolean suffice() {
        return noted
                && needs.entrySet().stream().allMatch(need -> {
                    long wanted = Math.min(need.getValue(), need.getKey().free);
                    Lane lane;
                    for (int place = 0; wanted > 0 && (lane = need.getKey().choice(place)) != null; place++) {
                        wanted -= left(lane);
                    }
                    return wanted <= 0;
                });
    }

    /** The round's steps will follow those that have used its sinks. */
    long usedTicket() {
        return needs.keySet().stream()
                .mapToLong(end -> end.history.usedTicket)
                .max()
                .orElse(0);
    }

    /** The noted lane that has waited longest. Null if there is none, or another round has bound all that are. */
    @Nullable
    Lane choose(LiveEnd end, long round) {
        Lane lane;
        for (int place = 0; (lane = end.choice(place)) != null; place++) {
            if ((!noted || left(lane) > 0) && (!lane.isHeld() || end.lastRound == round)) {
                break;
            }
        }
        return lane;
    }

    private long left(Lane lane) {
        return Math.max(0, Math.min(lane.limit(), limits.getOrDefault(lane, lane.cursor)) - lane.cursor);
    }
}
