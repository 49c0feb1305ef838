package dev.tidelock.engine.end;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The free lanes of a put port at which some {@linkplain dev.tidelock.automaton.match.Stuck sleep}: the others by age, and then those. */
final class LaneOrder {
    private static final Comparator<Lane> BY_AGE =
            Comparator.<Lane>comparingLong(lane -> lane.since).thenComparingInt(lane -> lane.id);

    private final NavigableSet<Lane> awake = new TreeSet<>(BY_AGE);
    private final NavigableSet<Lane> asleep = new TreeSet<>(BY_AGE);

    // A search asks for them in order, so it goes on from the last.
    private @Nullable Lane chosen;
    private int chosenPlace;

    LaneOrder(@Nullable Lane first) {
        for (Lane lane = first; lane != null; lane = lane.next) {
            awake.add(lane);
        }
    }

    int awake() {
        return awake.size();
    }

    boolean isEmpty() {
        return awake.isEmpty() && asleep.isEmpty();
    }

    void put(Lane lane, boolean sleeps) {
        remove(lane);
        (sleeps ? asleep : awake).add(lane);
    }

    void remove(Lane lane) {
        chosen = null;
        if (!awake.remove(lane)) {
            asleep.remove(lane);
        }
    }

    @Nullable
    Lane get(int place) {
        if (place >= awake.size() + asleep.size()) {
            return null;
        }
        NavigableSet<Lane> part = place < awake.size() ? awake : asleep;
        int start = place < awake.size() ? 0 : awake.size();
        if (chosen == null || chosenPlace > place || chosenPlace < start) {
            chosen = part.first();
            chosenPlace = start;
        }
        for (; chosenPlace < place; chosenPlace++) {
            chosen = part.higher(chosen);
        }
        return chosen;
    }
}
