package dev.tidelock.engine;

import dev.tidelock.model.Value;
import org.jspecify.annotations.Nullable;

/**
 * The first item of a buffer, or a cell's, as an operator's order has found it.
 *
 * @param id names the item for as long as it stays there in this deployment, under any leader and after a move. No later item has it.
 */
public record FirstItem(State state, String id, @Nullable Value value) {
    /** Only the first two have an item. */
    public enum State {
        THERE,
        SET_ASIDE,
        /** There is none, or not the one that was named. */
        ABSENT,
        /** No expression reads it, so its region has no way to the dead letters. */
        NO_DEAD_LETTERS,
        /** The dead letters are at a limit, or their shard has yet to grant a place. */
        NO_ROOM,
        /** The part does not run here now. */
        NOT_RUNNING
    }

    public static FirstItem none(State state) {
        return new FirstItem(state, "", null);
    }
}
