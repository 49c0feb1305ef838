package dev.tidelock.model;

import java.util.List;

/**
 * One alternative of a rule-based automaton, solved into assignments. Exactly the listed inputs and outputs flow.
 * Terms read cells as they were before the step. The rule is disabled if a guard fails or an output would be empty.
 *
 * @param updates new contents of cells; the other cells keep theirs
 */
public record Rule(List<Integer> inputs, List<Assignment> outputs, List<Guard> guards, List<Assignment> updates) {
    /** Gives {@code term} to the output or cell numbered {@code target}. */
    public record Assignment(int target, Term term) {}
}
