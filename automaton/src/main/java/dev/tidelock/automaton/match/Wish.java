package dev.tidelock.automaton.match;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.automaton.cel.Fit;
import dev.tidelock.model.Value;

/**
 * What a rule demands of a source's item, now that it has the asking one.
 *
 * @param ofPool whether a pair on which the test fails just does not fit. In any other guard, that is a step which refuses an item or sets it aside.
 */
public record Wish(Fit fit, Value asking, boolean ofPool) {
    /** Whether the item might get further than this test. */
    public boolean isMetBy(Value offered, Effort effort) {
        try {
            return ofPool ? fit.holds(asking, offered, effort) : !fit.rulesOut(asking, offered, false, effort);
        } catch (ExpressionException _) {
            return false;
        }
    }
}
