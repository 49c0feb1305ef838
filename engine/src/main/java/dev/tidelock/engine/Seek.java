package dev.tidelock.engine;

import dev.tidelock.automaton.cel.Expressions;
import java.util.List;
import java.util.Optional;

/**
 * Where a subscriber of a log is to go on.
 *
 * @param number an offset, or a time of day in milliseconds
 * @param where a valid CEL expression over {@code value}, or empty
 * @param acknowledges whether its kept outcomes go, as if it had said {@code done}, but for sought items that the log has dropped
 */
public record Seek(Target to, long number, String where, boolean acknowledges) {
    /** What is wrong with that filter, in one line. Compiling it is too slow for an engine's or a network's thread. */
    public static Optional<String> problemOf(String where) {
        return Expressions.problem(where, List.of(Expressions.ITEM));
    }

    public enum Target {
        OLDEST,
        NEWEST,
        OFFSET,
        TIME
    }
}
