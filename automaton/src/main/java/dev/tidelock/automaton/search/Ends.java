package dev.tidelock.automaton.search;

import dev.tidelock.automaton.match.Rack;
import dev.tidelock.model.Value;
import org.jspecify.annotations.Nullable;

/** The state of a region's ends, as the automaton reads it. Nothing changes during one call of the automaton. */
public interface Ends {
    /** See {@link #overdueSink}. */
    int NONE = -1;

    /** See {@link #groupRoom}. */
    int AMPLE = Integer.MAX_VALUE;

    /** See {@link #groupRoom}. */
    int DUPLICATE = -1;

    /** None is ready, and that is certain. */
    Ends IDLE = new Ends() {
        @Override
        public boolean ready(int end) {
            return false;
        }

        @Override
        public boolean drops(int end) {
            return true;
        }

        @Override
        public boolean certain(int end) {
            return true;
        }

        @Override
        public long since(int end) {
            return 0;
        }

        @Override
        public @Nullable Value item(int end, int choice) {
            return null;
        }

        @Override
        public @Nullable Value cell(int end) {
            return null;
        }
    };

    /** Whether a step may use the end now: a source has an item, a sink has room or drops, a cell is not held. */
    boolean ready(int end);

    /**
     * How many groups a step may open in a join, if it gives this very item to that ready input. It is {@link #AMPLE} if the item opens none,
     * or if no step could open too many. At a pool, it is {@link #DUPLICATE} if an item with its id is held. Its automaton is woken when that may have changed.
     */
    default int groupRoom(int end, Value item) {
        return AMPLE;
    }

    /**
     * Whether a limit keeps an item from that ready sink, which is then not {@linkplain #certain certain}. Its automaton is woken when that may have changed.
     *
     * @param origin an end that goes into the item, or negative
     * @param item null if it is not known
     */
    default boolean keepsOut(int sink, int origin, @Nullable Value item) {
        return false;
    }

    /** Whether a lossy sink has no room, as far as is known. Its automaton is woken when it gets some. */
    boolean drops(int end);

    /**
     * Whether the end's state may serve as a reason to lose an item or pass over a priority. An uncertain end must be
     * assumed able to give, take or contain anything when asking whether a better step exists.
     */
    boolean certain(int end);

    /** Whether a request at the end has spoilt the last step that relied on it. A step does without such a reason if it can. */
    default boolean unstable(int end) {
        return false;
    }

    /** A sink whose steps go before those of all younger sources, or {@link #NONE}. */
    default int overdueSink() {
        return NONE;
    }

    /** Since when a ready source or sink has waited, on a logical clock: the smallest has waited longest. */
    long since(int end);

    /** Since when a ready source's {@code choice}-th client has waited. It must exist. */
    default long since(int end, int choice) {
        return since(end);
    }

    /** The items of a ready end that {@linkplain dev.tidelock.model.End#isRack is a rack}. Without them, it counts as having only its {@link #item}. */
    default @Nullable Rack rack(int end) {
        return null;
    }

    /** How many of a ready source's clients do not {@linkplain dev.tidelock.automaton.match.Stuck sleep}, at most. */
    default int awake(int end) {
        return Integer.MAX_VALUE;
    }

    /** The first item of a ready source's {@code choice}-th client, longest waiting first, but those that sleep last; null past the last. */
    @Nullable
    Value item(int end, int choice);

    /** The content of a ready cell; null if it is empty. */
    @Nullable
    Value cell(int end);

    /** The size of the largest value for which a ready cell has memory. Its automaton is woken when that grows. */
    default int cellRoom(int end) {
        return Integer.MAX_VALUE;
    }
}
