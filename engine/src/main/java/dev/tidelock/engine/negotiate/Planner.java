package dev.tidelock.engine.negotiate;

import com.google.common.collect.Lists;
import dev.tidelock.automaton.Step;
import dev.tidelock.engine.commit.Coordinator;
import dev.tidelock.engine.commit.Round;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Overdue;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the automaton's steps into effects. A step that needs only free ends of this shard fires at once; any other
 * joins a round.
 */
final class Planner {
    /** Steps before the other regions run. */
    private static final int STEPS_AT_A_TIME = 256;

    private final Region region;
    private final Context context;
    private final Coordinator coordinator;
    private final Gathering gathering;

    private final List<Hold> holds = new ArrayList<>();

    Planner(Region region, Coordinator coordinator, Gathering gathering) {
        this.gathering = gathering;
        this.coordinator = coordinator;
        this.region = region;
        this.context = region.context;
    }

    /** Returns whether it stopped with steps perhaps left. */
    boolean plan(View view) {
        Step step = view.finder.step;
        IntFunction<@Nullable Lane> lanes = use -> view.finder.lane(step.end(use), step.choice(use));
        for (int planned = 0; planned < STEPS_AT_A_TIME; planned++) {
            if (!coordinator.hasRoom() || region.isResting() || !view.finder.next(coordinator.wantsOptions())) {
                return false;
            }
            if (view.hasShortcuts && leavesToChild(view)) {
                continue;
            }
            Overdue overdue = view.overdueIn(step, lanes, null);
            if (overdue != null) {
                overdue.refuse();
                continue;
            }
            boolean crossesCut = false;
            boolean followsRound = false;
            boolean servesPort = false;
            boolean advancesItem = false;
            for (int index = 0; index < step.uses() + step.reasons() + step.partners(); index++) {
                LiveEnd end = end(view, index);
                crossesCut |= !end.piece.isOwn();
                followsRound |= end.isHeld() || end.isOverbooked() || coordinator.owesFirstPlaceAt(end);
                if (index < step.uses()) {
                    servesPort |= end.kind().port() && end.first() != null;
                    advancesItem |= end.kind() == End.Kind.POP && !end.onRing;
                    end.busy = true;
                    end.servedTicket = context.ticket();
                }
            }
            region.stepPlanned(servesPort, advancesItem);
            if (crossesCut || followsRound) {
                join(view, chooseRound(view), crossesCut);
            } else {
                fire(view);
            }
            if (context.firing.isSliceOver()) {
                break;
            }
        }
        return true;
    }

    /** A shortcut brings news here before the child has it, but the child still has the first try at the steps behind it. */
    private boolean leavesToChild(View view) {
        Step step = view.finder.step;
        List<LiveEnd> ends = IntStream.range(0, step.uses() + step.reasons() + step.partners())
                .mapToObj(index -> end(view, index))
                .toList();
        if (ends.isEmpty()
                || !Reservations.areBehindOneChild(ends)
                || ends.stream().anyMatch(end -> end.isHeld() || gathering.isAttempting(end))) {
            return false;
        }
        boolean leaves = false;
        for (int index = 0; index < ends.size(); index++) {
            Lane lane = index < step.uses() ? view.finder.lane(step.end(index), step.choice(index)) : null;
            leaves |= ((MirrorEnd) ends.get(index)).awaitsChild(lane);
        }
        if (leaves) {
            MirrorEnd.leaveToChild(ends.stream().map(MirrorEnd.class::cast).toList());
        }
        return leaves;
    }

    private void fire(View view) {
        Step step = view.finder.step;
        long stepId = context.journal.newStepId(false);
        // All holds are made before any is applied, since a step is judged on the state before it.
        for (int use = 0; use < step.uses(); use++) {
            holds.add(hold(view, use, 0, stepId, false));
        }
        region.fire(holds);
        holds.clear();
    }

    private void join(View view, Round round, boolean crossesCut) {
        Step step = view.finder.step;
        long stepId = context.journal.newStepId(crossesCut);
        for (int use = 0; use < step.uses(); use++) {
            holds.add(hold(view, use, round.steps, stepId, true));
        }
        for (int reason = 0; reason < step.reasons(); reason++) {
            LiveEnd end = view.end(step.reason(reason));
            Value lost = step.optionalItem(step.reason(reason));
            holds.add(
                    lost == null
                            ? Hold.reason(end, round.steps, stepId, step.sieve(reason))
                            : Hold.optional(end, Hold.Role.REASON, null, round.steps, stepId, lost));
        }
        for (int partner = 0; partner < step.partners(); partner++) {
            int end = step.partner(partner);
            Lane lane = view.finder.lane(end, step.partnerChoice(partner));
            holds.add(Hold.partner(view.end(end), lane, round.steps, stepId));
        }
        coordinator.addStep(round, holds);
        if (crossesCut) {
            view.handback.noteStep(Lists.transform(holds, Hold::end));
        }
        holds.clear();
    }

    private Hold hold(View view, int use, int place, long stepId, boolean inRound) {
        Step step = view.finder.step;
        LiveEnd end = view.end(step.end(use));
        Value value = step.value(use);
        boolean optional = step.optionalItem(step.end(use)) != null;
        if (end.kind().sink() && end instanceof OwnEnd own) {
            return inRound && !end.definition.lossy() && !(optional && end.reserved == 0)
                    ? Hold.of(end, Hold.Role.ROOM, place, stepId, value)
                    : own.sink(place, stepId, value);
        }
        if (optional) {
            return Hold.optional(end, Hold.Role.USE, null, place, stepId, value);
        }
        Lane lane = view.finder.lane(step.end(use), step.choice(use));
        return Hold.use(end, lane, place, stepId, value, step.refusal());
    }

    private Round chooseRound(View view) {
        Step step = view.finder.step;
        Set<Piece> involved = new HashSet<>();
        long latestHolder = 0;
        boolean onCredit = false;
        for (int index = 0; index < step.uses() + step.reasons() + step.partners(); index++) {
            LiveEnd end = end(view, index);
            involved.add(end.piece);
            onCredit |= end.isOverbooked();
            latestHolder = end.isHeld() ? Math.max(latestHolder, end.lastRound) : latestHolder;
        }
        return coordinator.roundFor(involved, latestHolder, onCredit);
    }

    /** The step's uses, then its reasons, and then its partners. */
    private static LiveEnd end(View view, int index) {
        Step step = view.finder.step;
        if (index < step.uses()) {
            return view.end(step.end(index));
        }
        int unused = index - step.uses();
        return view.end(unused < step.reasons() ? step.reason(unused) : step.partner(unused - step.reasons()));
    }
}
