package dev.tidelock.automaton.search;

import java.util.List;

/**
 * Why a candidate cannot fire, and what is to be done instead.
 *
 * @param origin the end whose item is refused or set aside. If the step waits, it is the first of the suspects that holds items, or none.
 * @param suspects the buffers and cells whose items may be at fault, though that is not shown
 */
public record Failure(Verdict verdict, int origin, List<Integer> suspects, Step.Fault fault) {
    /** What becomes of the origin's item. */
    public enum Verdict {
        /** Its put is refused, or it becomes a dead letter. */
        GOES,
        /** Nothing moves. */
        WAITS,
        /** The step is too large, and {@link OversizeSteps} has yet to say. */
        TOO_LARGE
    }

    static Failure of(int origin, Step.Fault fault) {
        return new Failure(Verdict.GOES, origin, List.of(), fault);
    }

    static Failure tooLarge(int origin, Step.Fault fault) {
        return new Failure(Verdict.TOO_LARGE, origin, List.of(), fault);
    }

    public boolean waits() {
        return verdict == Verdict.WAITS;
    }
}
