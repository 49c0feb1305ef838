package dev.tidelock.automaton;

import dev.tidelock.model.Value;

/** Decides how long one call of an {@code Automaton} may go on. Short calls never ask it. */
@FunctionalInterface
public interface Patience {
    Patience ENDLESS = _ -> false;

    /** Whether the call must end. If not, it may go on for roughly {@code aheadNanos} before it asks again. */
    boolean runsOut(long aheadNanos);

    /** Whether reading that large item counts as work. */
    default boolean chargesFor(Value item) {
        return true;
    }

    /** The call is about to fill much memory with parsed items or computed values. It may have to wait for others. */
    default void takePermit() {}

    /** Follows each {@link #takePermit}, however the call ends. */
    default void returnPermit() {}

    /** The call is about to keep so many bytes of computed values in all, perhaps for long. It may have to wait for others, and has no permit. */
    default void reserveResults(long bytes) {}

    /** Follows one {@link #reserveResults} or several, however the call ends. */
    default void releaseResults() {}

    /** Ends a call whose patience has run out. It is an error because the CEL library absorbs exceptions. */
    final class RanOut extends Error {
        private static final long serialVersionUID = 1;

        RanOut() {
            super(null, null, false, false);
        }
    }
}
