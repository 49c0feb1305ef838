package dev.tidelock.engine.negotiate;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Runs;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the items with which the step that the {@link Planner} has just admitted becomes a {@linkplain Runs run}. It gives none if the step
 * stays single.
 *
 * <p>A run must have exactly the steps that would have been planned one by one. So it ends where a lane runs out, an item goes
 * elsewhere, or a limit of memory might hold an end back. A round holds one lane for a run, so there it also ends at another lane's turn.
 */
final class RunFinder {
    /** The items are read with no look at the clock. */
    private static final long MOST_BYTES = 128 << 10;

    private RunFinder() {}

    /** For a step that fires at once. */
    static List<Value> toFire(View view, int mostSteps) {
        int steps = stepsInARow(view, mostSteps, false);
        Step step = view.finder.step;
        if (steps < 2 || !Runs.takeEqualTurns(step.uses(), use -> view.end(step.end(use)))) {
            return List.of();
        }
        long bytes = MOST_BYTES;
        for (int use = 0; use < step.uses(); use++) {
            // The ends may all draw on the same room.
            bytes = Math.min(bytes, ((OwnEnd) view.end(step.end(use))).runBytes() / step.uses());
        }
        return items(view, steps, bytes);
    }

    /** For a step that joins a round. No end is weighed until the decision. */
    static List<Value> toJoin(View view, int mostSteps, long mostBytes) {
        // Whether a lower fragment could drop an item is judged item by item.
        int steps = view.finder.step.uses() > 1 ? stepsInARow(view, mostSteps, true) : 1;
        return items(view, steps, Math.min(mostBytes, MOST_BYTES));
    }

    private static int stepsInARow(View view, int mostSteps, boolean inRound) {
        Step step = view.finder.step;
        long steps = view.automaton.mayRepeat() ? mostSteps : 1;
        for (int use = 0; steps > 1 && use < step.uses(); use++) {
            LiveEnd end = view.end(step.end(use));
            Lane lane = end.first();
            if (end.opensLetters || (end instanceof OwnEnd own && !own.takesRuns())) {
                return 1;
            } else if (inRound && end.kind().sink() && end.piece.isOwn()) {
                steps = Math.min(steps, end.roomInARow());
            } else if (!inRound && end instanceof OwnEnd own) {
                // With a join, the item that a step uncovers at one writer could enable a rival before the next
                // writer's turn.
                boolean mayEnableRival = end.kind().source() && end.awakeLanes() > 1 && view.automaton.hasJoins();
                steps = mayEnableRival ? 1 : Math.min(steps, own.stepsInTurn(own.reserved));
            } else {
                steps = Math.min(steps, lane == null ? 1 : lane.freeInARow());
            }
        }
        return steps > 1 && isUnwatched(view) ? (int) steps : 1;
    }

    /** Loans, attempts, patience and tracers each have something to say about every step. */
    private static boolean isUnwatched(View view) {
        return !view.finder.foundAside()
                && !view.sleepers.areBeingWoken()
                && view.attempts.isUncontested(view.finder.step)
                && view.end(0).region.part.tracers.isEmpty();
    }

    private static List<Value> items(View view, int mostSteps, long mostBytes) {
        if (mostSteps == 1) {
            return List.of();
        }
        LiveEnd source = view.end(view.finder.step.end(0));
        List<Value> items = new ArrayList<>(mostSteps);
        for (long leftBytes = mostBytes; items.size() < mostSteps; ) {
            Lane lane = requireNonNull(source.choice(items.size() % source.awakeLanes()));
            Value item = items.isEmpty()
                    ? lane.item(lane.cursor)
                    : lane.itemForStep(lane.cursor + items.size() / source.awakeLanes());
            leftBytes -= Runs.weight(item);
            if (leftBytes < 0 || !(items.isEmpty() || view.automaton.repeatsWith(item))) {
                break;
            }
            items.add(item);
        }
        return items.size() > 1 ? items : List.of();
    }
}
