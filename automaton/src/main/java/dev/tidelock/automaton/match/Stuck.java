package dev.tidelock.automaton.match;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A search has shown that the item of a put or a bag is in no candidate, and cannot be until one of these lacks is mended. So later
 * searches may pass it over: it <i>sleeps</i>. To others that sleep, one that wakes is a new item.
 *
 * @param held null for a put
 */
public record Stuck(int end, int choice, Rack.@Nullable Held held, List<Lack> lacks) {
    /** What must happen at an end. */
    public enum Need {
        READINESS,
        /** A source gets an item that it did not have. */
        NEW_ITEM,
        ANY_CHANGE
    }

    /**
     * With a wish, only a new item that meets it counts.
     *
     * @param misfits if no item of a pool meets the wish, how many were tested to show that. Otherwise {@link #SOME_FIT}.
     */
    public record Lack(int end, Need need, @Nullable Wish wish, int misfits) {
        public static final int SOME_FIT = -1;

        public Lack(int end, Need need, @Nullable Wish wish) {
            this(end, need, wish, SOME_FIT);
        }
    }
}
