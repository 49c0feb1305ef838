package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.Automaton;
import dev.tidelock.automaton.Ends;
import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.Step;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a request whose timeout has passed a step within its own fragment, though its port is kept for an older request
 * elsewhere. It passes no older request that a step within the fragment could serve in its place. The fragment's ends come first in a view, so they have
 * the same numbers here.
 */
final class LastCall implements Ends {
    /** The automaton finds the oldest item's step first, which may be one that has to wait. */
    private static final int MOST_OTHER_STEPS = 16;

    private final Region region;
    private final View view;
    private final Automaton automaton;
    private final Allowance allowance;
    private final BitSet leftOut = new BitSet();
    private @Nullable Lane expired;

    LastCall(Region region, View view) {
        this.region = region;
        this.view = view;
        this.automaton = Automaton.of(List.of(region.own.fragment), this);
        this.allowance = new Allowance(region.context);
    }

    /** Returns whether the lane's first request has been served. */
    boolean serve(Lane lane) {
        return call(lane, step -> fire(step, lane));
    }

    boolean couldServe(Lane lane) {
        return call(lane, _ -> {});
    }

    private boolean call(Lane lane, Consumer<Step> found) {
        if (lane.end.isHeld()
                || !lane.end.admits(region.part.self)
                || isBehindOtherTakes(lane)
                || !allowance.renew(view).covers(0)) {
            return false;
        }
        expired = lane;
        try {
            Step step = find(lane);
            if (step != null) {
                found.accept(step);
            }
            return step != null;
        } catch (Patience.RanOut _) {
            return false;
        } finally {
            expired = null;
            leftOut.clear();
        }
    }

    /** Rounds may have reserved the older takes. Older puts may be unable to flow, which the search shows. */
    private static boolean isBehindOtherTakes(Lane lane) {
        return lane.end.kind().sink() && !lane.end.isAmongFirst(lane.end.reserved + 1, lane);
    }

    private @Nullable Step find(Lane lane) {
        BitSet owed = new BitSet();
        Step step = new Step();
        step.limit(region.part.budget.stepBytes());
        for (int others = 0; others < MOST_OTHER_STEPS; others++) {
            IntStream.range(0, region.own.ends.size()).forEach(automaton::wake);
            if (!automaton.next(step, allowance)) {
                break;
            }
            for (int use = 0; use < step.uses(); use++) {
                if (isCalled(step.end(use))) {
                    boolean isNext = lane.end.kind().sink() || lane.equals(lane.end.choice(step.choice(use)));
                    return isNext && usedEnds(step).noneMatch(owed::get) && isInTime(step) ? step : null;
                }
            }
            usedEnds(step).filter(end -> !view.end(end).definition.lossy()).forEach(owed::set);
            leftOut.set(step.end(0));
        }
        return null;
    }

    private boolean isInTime(Step step) {
        IntFunction<@Nullable Lane> lanes = use ->
                isCalled(step.end(use)) ? expired : view.end(step.end(use)).choice(step.choice(use));
        return view.overdueIn(step, lanes, expired) == null;
    }

    private static IntStream usedEnds(Step step) {
        return IntStream.range(0, step.uses()).map(step::end);
    }

    private void fire(Step step, Lane lane) {
        long stepId = region.context.journal.newStepId(false);
        List<Hold> holds = new ArrayList<>();
        for (int use = 0; use < step.uses(); use++) {
            OwnEnd end = (OwnEnd) view.end(step.end(use));
            Lane used = isCalled(step.end(use)) ? lane : end.choice(step.choice(use));
            holds.add(
                    !isCalled(step.end(use)) && end.kind().sink()
                            ? end.sink(0, stepId, step.value(use))
                            : Hold.use(end, used, 0, stepId, step.value(use), step.refusal()));
            end.busy = true;
            end.servedTicket = region.context.ticket();
        }
        region.stepPlanned(true, false);
        region.fire(holds);
        holds.forEach(hold -> hold.end().changed());
    }

    private boolean isCalled(int end) {
        return expired != null && expired.end.viewIndex == end;
    }

    /** Whether a step may use it or rely on it without following a round. */
    private boolean isAsInView(int index) {
        LiveEnd end = view.end(index);
        return !isCalled(index) && !leftOut.get(index) && !end.isHeld() && !end.isOverbooked();
    }

    @Override
    public boolean ready(int end) {
        return isCalled(end) || (isAsInView(end) && view.ready(end));
    }

    @Override
    public boolean certain(int end) {
        return isAsInView(end) && view.certain(end);
    }

    @Override
    public boolean drops(int end) {
        return view.drops(end);
    }

    @Override
    public long since(int end) {
        return view.since(end);
    }

    @Override
    public long since(int end, int choice) {
        return view.since(end, choice);
    }

    @Override
    public @Nullable Value item(int end, int choice) {
        boolean younger =
                isCalled(end) && choice > 0 && Objects.equals(view.end(end).choice(choice - 1), expired);
        return younger ? null : view.item(end, choice);
    }

    @Override
    public @Nullable Value cell(int end) {
        return view.cell(end);
    }

    @Override
    public int cellRoom(int end) {
        return view.cellRoom(end);
    }
}
