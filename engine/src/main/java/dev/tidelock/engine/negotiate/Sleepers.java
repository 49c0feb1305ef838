package dev.tidelock.engine.negotiate;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.match.Stuck;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.end.Waiter;
import dev.tidelock.engine.sleep.Dormitory;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.End;
import dev.tidelock.model.Primitive;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Joins a view's searches to its {@link Dormitory}. */
final class Sleepers implements Dormitory.Host {
    private final View view;
    private final Context context;
    private final boolean maySleep;

    /** Null until it is needed, which in most regions is never. */
    private @Nullable Dormitory dormitory;

    Sleepers(View view, Region region, List<Piece> pieces) {
        this.view = view;
        context = region.context;
        maySleep = region.isCut() ? pieces.stream().anyMatch(Sleepers::hasGuard) : region.readsItems();
    }

    /** Only a guard tries an item with many partners. Elsewhere across a cut, loans and offers would wake items as often as searches try them. */
    private static boolean hasGuard(Piece piece) {
        return piece.fragment.atoms().stream()
                .anyMatch(atom -> atom.primitive() instanceof Primitive.Rules automaton
                        && atom.inputs().size() > 1
                        && automaton.rules().stream()
                                .anyMatch(rule -> !rule.guards().isEmpty()));
    }

    /** The next view has other ends, so it tries every item again. */
    void discard() {
        if (dormitory != null) {
            view.ends().forEach(LiveEnd::forgetSleepers);
            dormitory = null;
        }
    }

    /** To be called before a search within the turn. */
    void prepare(Step step, Patience patience) {
        step.wantStuckItems(maySleep);
        if (dormitory != null) {
            dormitory.beginSearch(false, patience);
        }
    }

    /** To be called before the snapshot is made for a search aside. */
    void prepareAside(Step step, Patience patience) {
        step.wantStuckItems(maySleep);
        if (maySleep) {
            dormitory().beginSearch(true, patience);
        }
    }

    /**
     * Takes in a search that has come to its end, and returns whether its result stands. If not, it is to be made again.
     *
     * @param seen null unless it was made aside
     */
    boolean conclude(Step step, boolean found, @Nullable Snapshot seen, Patience patience) {
        int asleep = dormitory == null ? 0 : dormitory.size();
        // The choices of a step number the lanes as they were.
        boolean renumbered = putToSleep(step, seen, patience) && found && seen == null;
        if (dormitory == null) {
            return true;
        }
        // A search that gave up gets further without those.
        boolean resumes = !found && dormitory.size() > asleep && view.automaton.wakeUndecided();
        boolean woken = dormitory.endSearch(
                !found ? null : renumbered ? _ -> false : waiter -> passesOver(step, seen, waiter), patience);
        dormitory.saveMisfits();
        // Long searches must get to fire though sleepers keep waking. Only a bag's order is exact.
        return !renumbered && !resumes && !(woken && (!found || seen == null || usesBag(step)));
    }

    /** Whether a step that was found aside gives a bag's item, though an older one may have come to flow since that search began. */
    boolean isOvertaken(Step step, Snapshot seen, Patience patience) {
        return dormitory != null
                && usesBag(step)
                && dormitory.wakesAny(waiter -> isInBagOf(step, waiter) && passesOver(step, seen, waiter), patience);
    }

    private boolean isInBagOf(Step step, Waiter waiter) {
        return step.pick(waiter.lane().end.viewIndex) != null;
    }

    /** Takes in a search that was cut short. */
    void collect(Step step, @Nullable Snapshot seen, Patience patience) {
        var _ = putToSleep(step, seen, patience);
        if (dormitory != null) {
            var _ = dormitory.endSearch(_ -> false, patience);
        }
    }

    void noteChange(int end) {
        if (dormitory != null) {
            dormitory.noteChange(end);
        }
    }

    /** The step is about to fire. Nothing else tells of the cells that it changes. */
    void noteStep(Step step) {
        for (int use = 0; dormitory != null && use < step.uses(); use++) {
            LiveEnd end = view.end(step.end(use));
            if (end.kind() == End.Kind.CELL && !Objects.equals(step.value(use), end.content())) {
                dormitory.noteChange(step.end(use));
            }
        }
    }

    boolean areBeingWoken() {
        return dormitory != null && dormitory.hasCalls();
    }

    @Override
    public LiveEnd end(int end) {
        return view.end(end);
    }

    @Override
    public boolean ready(int end) {
        return view.ready(end);
    }

    @Override
    public void wake(int source) {
        view.automaton.wake(source);
    }

    private Dormitory dormitory() {
        if (dormitory == null) {
            Dormitory made = new Dormitory(this);
            view.ends().filter(end -> end.kind().source()).forEach(source -> source.listener = made);
            dormitory = made;
        }
        return dormitory;
    }

    /** Returns whether there was any to put to sleep. */
    private boolean putToSleep(Step step, @Nullable Snapshot seen, Patience patience) {
        List<Stuck> stuck = step.takeStuckItems();
        if (stuck.isEmpty()) {
            return false;
        }
        Map<Waiter, Stuck> waiters = new LinkedHashMap<>();
        stuck.stream()
                .filter(item -> seen == null || seen.stillHas(item.end(), item.choice(), item.held()))
                .forEach(item -> waiters.put(new Waiter(lane(seen, item.end(), item.choice()), item.held()), item));
        context.count(Counter.SLEEPS, waiters.size());
        stuck.forEach(item ->
                item.lacks().forEach(lack -> context.count(Counter.MISFITS, Math.max(0, lack.misfits()))));
        waiters.forEach((waiter, item) -> dormitory().putToSleep(waiter, item.lacks(), patience));
        return true;
    }

    private Lane lane(@Nullable Snapshot seen, int source, int choice) {
        return seen == null ? requireNonNull(view.lane(source, choice)) : seen.lane(source, choice);
    }

    private boolean usesBag(Step step) {
        return IntStream.range(0, step.uses())
                .map(step::end)
                .anyMatch(end -> step.pick(end) != null
                        && view.end(end) instanceof OwnEnd own
                        && requireNonNull(own.store.keyed()).definition instanceof Primitive.Bag);
    }

    /** Whether the step has a younger item at the waiter's source, or else only younger ones. */
    private boolean passesOver(Step step, @Nullable Snapshot seen, Waiter waiter) {
        boolean allYounger = true;
        for (int use = 0; use < step.uses(); use++) {
            int end = step.end(use);
            if (view.end(end).kind().source()) {
                Lane lane = lane(seen, end, step.choice(use));
                if (lane.end.equals(waiter.lane().end)) {
                    return new Waiter(lane, step.pick(end)).rank() > waiter.rank();
                }
                allYounger &= lane.since > waiter.lane().since;
            }
        }
        return allYounger;
    }
}
