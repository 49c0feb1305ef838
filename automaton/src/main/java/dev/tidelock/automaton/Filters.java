package dev.tidelock.automaton;

import dev.tidelock.model.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The filters that an item meets on a way with no branches. Ways that merge share their rest. Any thread may use it. */
public final class Filters {
    /** If there is a refusal, an expression has failed on the item with that cause. */
    public record Verdict(boolean passes, @Nullable String refusal) {
        public static final Verdict PASSED = new Verdict(true, null);
        static final Verdict DROPPED = new Verdict(false, null);
    }

    private final Expression first;
    private final @Nullable Filters rest;

    public Filters(String first, @Nullable Filters rest) {
        this.first = Expressions.compile(first, List.of(Expressions.ITEM));
        this.rest = rest;
    }

    /** It may throw {@link Patience.RanOut}. */
    public Verdict judge(Value item, Patience patience) {
        Effort effort = new Effort();
        effort.begin(patience);
        try {
            for (Filters ahead = this; ahead != null; ahead = ahead.rest) {
                if (!ahead.first.holds(effort, item)) {
                    return Verdict.DROPPED;
                }
            }
            return Verdict.PASSED;
        } catch (ExpressionException failure) {
            return new Verdict(false, failure.description());
        }
    }
}
