package dev.tidelock.engine.keyed;

import com.google.common.base.Ascii;
import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.automaton.cel.ExpressionException;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.engine.Host;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.model.LogItems;
import dev.tidelock.model.Value;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber's filter. Plain comparisons are made in the turn. All else is compiled and evaluated aside, some items at a time,
 * so that a costly filter delays only its own subscriber.
 */
final class Where {
    private static final int MOST_ITEMS_ASIDE = 512;
    private static final long MOST_BYTES_ASIDE = 1 << 20;
    private static final int FAILURE_CHARACTERS = 300;

    /** @param failure null unless the filter has failed on the item */
    record Verdict(boolean passes, @Nullable String failure) {
        static final Verdict PASS = new Verdict(true, null);
        static final Verdict SKIP = new Verdict(false, null);
    }

    /** What the filters of one log share. Each job pins its items, so only a few are out at once. */
    static final class Desk {
        private static final int MOST_JOBS = 8;
        private static final long RETRY_MILLIS = 5;

        private final LivePart part;
        private final Effort effort = new Effort();
        private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
        private final Chore retry;
        private int jobs;

        Desk(LivePart part) {
            this.part = part;
            retry = new Chore(part.context.timers.afterMillis(RETRY_MILLIS), this::wakeSome);
        }

        private boolean admits(Runnable again) {
            if (jobs < MOST_JOBS) {
                jobs++;
                return true;
            }
            waiting.add(again);
            return false;
        }

        private void finished() {
            jobs--;
            if (!waiting.isEmpty()) {
                part.context.timers.after(0, this::wakeSome);
            }
        }

        /** One that is woken may no longer want a job, so the rest are looked at again. */
        private void wakeSome() {
            for (int free = MOST_JOBS - jobs; free > 0 && !waiting.isEmpty() && part.isAlive(); free--) {
                waiting.removeFirst().run();
            }
            if (!waiting.isEmpty() && jobs < MOST_JOBS && part.isAlive()) {
                retry.schedule();
            }
        }
    }

    private final Desk desk;
    private final LivePart part;
    private final String text;
    /** Only the bounded cache of {@link Expressions} keeps it, since it can be forty times the size of its text. */
    private WeakReference<Expression> known = new WeakReference<>(null);

    private boolean isAside;

    // What the last job has found.
    private long firstJudged;
    private int judgedCount;
    private final BitSet passed = new BitSet();
    /** Of the last of those items, since a failure ends a job. */
    private @Nullable Verdict failed;

    Where(Desk desk, String text) {
        this.desk = desk;
        this.part = desk.part;
        this.text = text;
    }

    /** Null if that takes a while. Then {@code again} runs once it is worth asking again. */
    @Nullable
    Verdict judge(long offset, LogReader.Stretch stretch, Runnable again) {
        if (offset >= firstJudged && offset < firstJudged + judgedCount) {
            int index = (int) (offset - firstJudged);
            if (failed != null && index == judgedCount - 1) {
                return failed;
            }
            return passed.get(index) ? Verdict.PASS : Verdict.SKIP;
        }
        if (isAside) {
            return null;
        }
        Value item = LogItems.unwrap(stretch.items().apply(offset));
        Expression expression = known.get();
        if (expression != null && !item.opaque() && expression.isPlainOn(desk.effort, item)) {
            return judge(expression, desk.effort, item);
        }
        if (!desk.admits(again)) {
            return null;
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
            return new Verdict(false, Ascii.truncate(e.description(), FAILURE_CHARACTERS, "..."));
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
                    if (verdicts.getLast().failure() != null) {
                        break;
                    }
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
            known = new WeakReference<>(compiled);
            firstJudged = first;
            judgedCount = verdicts.size();
            for (int index = 0; index < judgedCount; index++) {
                passed.set(index, verdicts.get(index).passes());
            }
            failed = judgedCount > 0 && verdicts.getLast().failure() != null ? verdicts.getLast() : null;
            isAside = false;
            if (part.isAlive()) {
                // A host may finish a job within the call that began it.
                desk.finished();
                part.context.timers.after(0, again);
            }
        }
    }
}
