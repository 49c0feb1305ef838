package dev.tidelock.engine.negotiate;

import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.search.Step;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.RackLane;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A rack passes over an item only if that cannot flow, which no buffer shows while it is in doubt or awaits the disk. Another rack may lack the
 * right item whatever it holds. So that a stream into it holds nothing up, only puts that were under way when the step was found count.
 */
final class RackDoubts {
    private record Use(int end, Optional<Rack.Held> pick) {}

    private record Found(List<Use> step, long ticket) {}

    private final View view;

    /** By the first end at which the step passes an item over. */
    private final Map<Integer, Found> waiting = new HashMap<>(0);

    RackDoubts(View view) {
        this.view = view;
    }

    /** The ends at which the step gives another item than the oldest. */
    int[] passingEnds(Step step) {
        return IntStream.range(0, step.uses())
                .map(step::end)
                .filter(end -> passesItemOver(step, end))
                .toArray();
    }

    /** The ends whose doubt the step must wait out. */
    List<LiveEnd> awaitedBy(Step step) {
        List<LiveEnd> inDoubt = view.bufferEnds.stream()
                .filter(end -> end.isLackInDoubt() || end.awaitsItems())
                .toList();
        int[] passing = inDoubt.isEmpty() ? new int[0] : passingEnds(step);
        if (passing.length == 0) {
            return List.of();
        }
        long found = foundAt(step, passing[0]);
        // What comes to the passing rack itself is younger.
        List<LiveEnd> awaited = inDoubt.stream()
                .filter(end -> end.rackLane() == null
                        || (IntStream.of(passing).anyMatch(rack -> rack != end.viewIndex)
                                && (end.awaitsItems() || end.mayHaveBeenChangedBy(found))))
                .toList();
        if (awaited.isEmpty()) {
            waiting.remove(passing[0]);
        }
        return awaited;
    }

    /** News of any end may then enable an older item. */
    boolean holdStepsBack() {
        return !waiting.isEmpty();
    }

    /** The search has ended, and only those ends still have a step that waits. */
    void retain(IntPredicate waits) {
        if (!waiting.isEmpty()) {
            waiting.keySet().removeIf(end -> !waits.test(end));
        }
    }

    private long foundAt(Step step, int rack) {
        List<Use> uses = IntStream.range(0, step.uses())
                .map(step::end)
                .mapToObj(end -> new Use(end, Optional.ofNullable(step.pick(end))))
                .toList();
        Found now = new Found(uses, view.end(rack).region.context.ticket());
        return waiting.merge(rack, now, (before, _) -> before.step().equals(uses) ? before : now)
                .ticket();
    }

    private boolean passesItemOver(Step step, int end) {
        RackLane rack = view.end(end).rackLane();
        Rack.Held pick = step.pick(end);
        return rack != null && pick != null && !rack.isOldest(pick);
    }
}
