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
    private boolean guarded;

    /** Notes the places that are there now. Steps are served in turn, so they reach no more lanes than are reserved. */
    void note(List<Hold> holds) {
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
        return needs.entrySet().stream().allMatch(need -> {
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

    /** The noted lane that has waited longest. */
    @Nullable
    Lane choose(LiveEnd end) {
        Lane lane = end.first();
        for (int place = 1; lane != null && !limits.isEmpty() && left(lane) == 0; place++) {
            lane = end.choice(place);
        }
        return lane == null ? end.first() : lane;
    }

    /** Keeps new steps from its sinks, or lets them come again. */
    void guard(boolean wanted) {
        if (guarded != wanted) {
            guarded = wanted;
            for (LiveEnd end : needs.keySet()) {
                end.guards += wanted ? 1 : -1;
                end.changed();
            }
        }
    }

    private long left(Lane lane) {
        return Math.max(0, Math.min(lane.limit(), limits.getOrDefault(lane, lane.cursor)) - lane.cursor);
    }
}
