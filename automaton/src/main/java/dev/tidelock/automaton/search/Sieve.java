package dev.tidelock.automaton.search;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.List;

/**
 * Tells which of a put port's items could rule a step out. An item helps a rival only by reaching a high input, a syncdrain or a
 * rule. So one that a filter drops on each way there is as good as absent.
 *
 * @param ways the filters and transformers on each such way, in order
 */
public record Sieve(List<List<Primitive>> ways) {
    private static final int UNITS_PER_EVALUATION = 32;

    /** An item on which an expression fails passes. It may throw {@link Patience.RanOut}. */
    public boolean passes(Value item, Effort effort) {
        try {
            for (List<Primitive> way : ways) {
                if (reachesEnd(way, item, effort)) {
                    return true;
                }
            }
            return false;
        } catch (ExpressionException _) {
            return true;
        }
    }

    private static boolean reachesEnd(List<Primitive> way, Value item, Effort effort) throws ExpressionException {
        Value value = item;
        for (Primitive channel : way) {
            effort.spend(UNITS_PER_EVALUATION);
            if (channel instanceof Primitive.Transformer(String expression)) {
                value = compile(expression).apply(effort, value);
            } else if (channel instanceof Primitive.Filter(String expression)
                    && !compile(expression).holds(effort, value)) {
                return false;
            }
        }
        return true;
    }

    private static Expression compile(String expression) {
        return Expressions.compile(expression, List.of(Expressions.ITEM));
    }
}
