package dev.tidelock.engine.end;

import dev.tidelock.automaton.match.Rack;
import dev.tidelock.model.Value;
import org.jspecify.annotations.Nullable;

/**
 * An item that a search may choose at a source: the first of a lane, or any of a rack.
 *
 * @param held null unless the lane is a {@link RackLane}
 */
public record Waiter(Lane lane, Rack.@Nullable Held held) {
    /** Hears of the items of a source. One that a lane uncovers arrives like any other. */
    public interface Listener {
        void arrived(Waiter waiter);

        void left(Waiter waiter);
    }

    public Value item() {
        return held == null ? lane.item(lane.cursor) : held.item;
    }

    /** Orders the waiters of one source by age. */
    public long rank() {
        return held == null ? lane.since : held.number;
    }

    /** See {@link dev.tidelock.automaton.match.Stuck}. */
    public void setAsleep(boolean asleep) {
        if (held == null) {
            lane.end.setAsleep(lane, asleep);
        } else {
            ((RackLane) lane).rack().setAsleep(held, asleep);
        }
    }
}
