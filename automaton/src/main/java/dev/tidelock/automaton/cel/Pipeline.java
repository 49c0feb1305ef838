package dev.tidelock.automaton.cel;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.Patience;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The filters and transformers that an item meets on a way with no branches. Ways that merge share their rest. Any thread may use it. */
public final class Pipeline {
    /**
     * What becomes of one item.
     *
     * @param result what leaves the way, if anything. After a failure that no filter follows, it is {@link Primitive.ResultCheck#FAILED}.
     * @param refusal the cause, if an expression has failed on the item
     */
    public record Verdict(@Nullable Value result, @Nullable String refusal) {
        public static final Verdict DROPPED = new Verdict(null, null);
    }

    private final Expression first;
    private final boolean isFilter;
    private final @Nullable Pipeline rest;
    private final boolean hasFilter;
    private final boolean hasTransformer;

    private Pipeline(String first, boolean isFilter, @Nullable Pipeline rest) {
        this.first = Expressions.compile(first, List.of(Expressions.ITEM));
        this.isFilter = isFilter;
        this.rest = rest;
        this.hasFilter = isFilter || (rest != null && rest.hasFilter);
        this.hasTransformer = !isFilter || (rest != null && rest.hasTransformer);
    }

    /** Whether a way may have that channel. */
    public static boolean admits(Primitive channel) {
        return channel instanceof Primitive.Sync
                || channel instanceof Primitive.Filter
                || channel instanceof Primitive.Transformer;
    }

    /** The way through that channel and then the rest. Null stands for a way with no expression. */
    public static @Nullable Pipeline of(Primitive channel, @Nullable Pipeline rest) {
        return switch (channel) {
            case Primitive.Filter(String text) -> new Pipeline(text, true, rest);
            case Primitive.Transformer(String text) -> new Pipeline(text, false, rest);
            default -> rest;
        };
    }

    public boolean hasFilter() {
        return hasFilter;
    }

    public boolean hasTransformer() {
        return hasTransformer;
    }

    /** It may throw {@link Patience.RanOut}. */
    public Verdict judge(Value item, Patience patience) {
        Effort effort = new Effort();
        effort.begin(patience);
        Value value = item;
        for (Pipeline ahead = this; ahead != null; ahead = ahead.rest) {
            try {
                if (!ahead.isFilter) {
                    value = ahead.first.apply(effort, value);
                } else if (!ahead.first.holds(effort, value)) {
                    return Verdict.DROPPED;
                }
            } catch (ExpressionException failure) {
                return new Verdict(ahead.hasFilter ? null : Primitive.ResultCheck.FAILED, failure.description());
            }
        }
        return new Verdict(value, null);
    }
}
