package dev.tidelock.automaton.cel;

import dev.tidelock.automaton.Effort;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An evaluation in an atom that has failed. The terms gave its arguments. */
public record Evaluation(
        int atom, List<Term> terms, Expression expression, List<Value> arguments, ExpressionException failure) {
    /** The expression that failed: its own, or the key that it checks. */
    Expression culprit() {
        Expression key = expression.probe();
        return key.text().equals(failure.expression) ? key : expression;
    }

    /** The fields of its arguments that it reads. */
    Set<Reads.Field> fields() {
        return failure.field == null
                ? Reads.in(culprit()).of(culprit().syntax(), List.of())
                : Set.of(new Reads.Field(0, List.of(failure.field)));
    }

    /** The first on which any expression fails, or -1. */
    int unreadableArgument(Effort effort) {
        for (int i = 0; i < arguments.size(); i++) {
            try {
                var _ = expression.bind(effort, new Value[] {arguments.get(i)}, Map::size);
            } catch (ExpressionException _) {
                return i;
            }
        }
        return -1;
    }
}
