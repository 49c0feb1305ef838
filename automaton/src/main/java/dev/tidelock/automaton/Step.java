package dev.tidelock.automaton;

import dev.tidelock.model.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A step that the automaton found, told by its effect on ends. It is overwritten by the next search. */
public final class Step {
    /** The most that a step's expressions may make, and that it may give to ends. It has to fit one log record. */
    public static final int MOST_BYTES = 64 << 20;

    private int[] ends = new int[8];
    private int[] choices = new int[8];
    private @Nullable Value[] values = new Value[8];
    private int uses;
    private int[] reasons = new int[4];
    private int reasonCount;
    private @Nullable String refusal;

    /** How many ends the step uses. Each end is used at most once. */
    public int uses() {
        return uses;
    }

    public int end(int use) {
        return ends[use];
    }

    /** For a source, whose item flows, as numbered by {@link Ends#item}. */
    public int choice(int use) {
        return choices[use];
    }

    /** The item that a source gives or a sink gets, or a cell's next content (its present one if only read). */
    public @Nullable Value value(int use) {
        return values[use];
    }

    /** How many certain ends the step does not use but relies on, to lose an item or to pass over a priority. */
    public int reasons() {
        return reasonCount;
    }

    public int reason(int index) {
        return reasons[index];
    }

    /** If not null, an expression failed on a put's item. That put is the only use, and is refused with this cause. */
    public @Nullable String refusal() {
        return refusal;
    }

    void clear() {
        Arrays.fill(values, 0, uses, null);
        uses = 0;
        reasonCount = 0;
        refusal = null;
    }

    void use(int end, int choice, @Nullable Value value) {
        if (uses == ends.length) {
            ends = Arrays.copyOf(ends, 2 * uses);
            choices = Arrays.copyOf(choices, 2 * uses);
            values = Arrays.copyOf(values, 2 * uses);
        }
        ends[uses] = end;
        choices[uses] = choice;
        values[uses++] = value;
    }

    void relyOn(int end) {
        if (reasonCount == reasons.length) {
            reasons = Arrays.copyOf(reasons, 2 * reasonCount);
        }
        reasons[reasonCount++] = end;
    }

    void refuse(String cause) {
        refusal = cause;
    }
}
