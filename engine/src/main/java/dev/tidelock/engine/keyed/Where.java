package dev.tidelock.engine.keyed;

import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.engine.Host;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.model.LogItems;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber's filter. Plain comparisons are made in the turn. All else is compiled and evaluated aside, some items at a time,
 * so that a costly filter delays only its own subscriber.
 */
final class Where {
    private static final int MOST_ITEMS_ASIDE = 512;
    private static final long MOST_BYTES_ASIDE = 1 << 20;

    /** @param failure null unless the filter has failed on the item */
    record Verdict(boolean passes, @Nullable String failure) {
        static final Verdict PASS = new Verdict(true, null);
        static final Verdict SKIP = new Verdict(false, null);
    }

    private final LivePart part;
    private final String text;
    private final Effort effort = new Effort();
    private @Nullable Expression expression;
    private boolean isAside;

    // What the last job has found.
    private long firstJudged;
    private List<Verdict> judged = List.of();

    Where(LivePart part, String text) {
        this.part = part;
        this.text = text;
    }

    /** Null if that takes a while. Then {@code again} runs once it is worth asking again. */
    @Nullable
    Verdict judge(long offset, LogReader.Stretch stretch, Runnable again) {
        if (offset >= firstJudged && offset < firstJudged + judged.size()) {
            return judged.get((int) (offset - firstJudged));
        }
        if (isAside) {
            return null;
        }
        Value item = LogItems.unwrap(stretch.items().apply(offset));
        if (expression != null && !item.opaque() && expression.isPlainOn(effort, item)) {
            return judge(expression, effort, item);
        }
        List<Value> batch = new ArrayList<>();
        for (long next = offset, bytes = 0;
                next < stretch.end() && batch.size() < MOST_ITEMS_ASIDE && bytes < MOST_BYTES_ASIDE;
                next++) {
            batch.add(stretch.items().apply(next));
            bytes += batch.getLast().size();
        }
        isAside = true;
        part.context.host.runAside(part.deployment(), new Job(offset, batch, part.context.owner.bind(again)));
        return null;
    }

    private static Verdict judge(Expression test, Effort effort, Value item) {
        try {
            return test.holds(effort, item) ? Verdict.PASS : Verdict.SKIP;
        } catch (ExpressionException e) {
            return new Verdict(false, e.description());
        }
    }

    private final class Job implements Host.Job {
        private final long first;
        private final List<Value> batch;
        private final Runnable again;
        private final List<Verdict> verdicts = new ArrayList<>();
        private @Nullable Expression compiled;

        Job(long first, List<Value> batch, Runnable again) {
            this.first = first;
            this.batch = batch;
            this.again = again;
        }

        @Override
        public void run(Patience patience) {
            Effort own = new Effort();
            own.begin(patience);
            try {
                compiled = Expressions.compile(text, List.of(Expressions.ITEM));
                for (Value item : batch) {
                    verdicts.add(judge(compiled, own, LogItems.unwrap(item)));
                }
            } catch (IllegalArgumentException e) {
                // It was valid for the release that took the seek.
                verdicts.add(new Verdict(false, String.valueOf(e.getMessage())));
            } catch (Patience.RanOut _) {
                // The verdicts so far stand.
            }
        }

        @Override
        public void finish() {
            expression = compiled;
            firstJudged = first;
            judged = verdicts;
            isAside = false;
            if (part.isAlive()) {
                // A host may finish a job within the call that began it.
                part.context.timers.after(0, again);
            }
        }
    }
}
