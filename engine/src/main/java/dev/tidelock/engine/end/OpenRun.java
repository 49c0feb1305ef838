package dev.tidelock.engine.end;

import com.google.common.primitives.ImmutableLongArray;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * An {@link Effect.Run} that the planner is gathering. Its ends follow it up once, not once for each step.
 *
 * <p>It must have exactly the steps that would have fired one by one. So it ends where a lane runs out, another lane would have its turn, or
 * a limit of memory might hold an end back.
 */
public final class OpenRun {
    /** Its items are read with no look at the clock. */
    private static final long MOST_BYTES = 128 << 10;

    /** More than an item's place in a buffer or a ledger takes. */
    private static final int PLACE_BYTES = 32;

    private final List<Lane> lanes;
    private final Lane source;
    private final List<Value> items = new ArrayList<>();
    private long itemBytes;

    /** Begins with the step that uses those lanes of this shard's ends: a source's, and then sinks'. No round may hold them. */
    public OpenRun(List<Lane> lanes) {
        this.lanes = lanes;
        this.source = lanes.getFirst();
        add(source.item(source.cursor));
    }

    /** Whether a second step could use the end's first lane. It spares most single steps the rest. */
    public static boolean mayInclude(LiveEnd end) {
        Lane lane = end.first();
        return lane != null && lane.freeInARow() > 1;
    }

    /** Whether the item is small enough to be looked at for a run. */
    public static boolean mayInclude(Value item) {
        return weight(item) <= MOST_BYTES;
    }

    public int steps() {
        return items.size();
    }

    /** Adds a step for each further item that {@code repeats} the first step, up to so many in all. */
    public void extend(int mostSteps, Predicate<Value> repeats) {
        long steps = mostSteps;
        long leftBytes = MOST_BYTES;
        for (Lane lane : lanes) {
            steps = Math.min(steps, lane.freeInARow());
            // The ends may all draw on the same room.
            leftBytes = Math.min(leftBytes, end(lane).runBytes() / lanes.size());
        }
        leftBytes -= weight(items.getFirst());
        while (steps() < steps) {
            Value item = source.item(source.cursor + steps());
            leftBytes -= weight(item);
            if (leftBytes < 0 || !repeats.test(item)) {
                return;
            }
            add(item);
        }
    }

    /** Makes its steps happen. */
    public void fire() {
        Region region = source.end.region;
        Effect.Run run = effect(region.context.journal.newStepIds(steps(), false));
        for (Lane lane : lanes) {
            lane.advancePast(lane.cursor + steps() - 1);
            lane.end.history.advances += steps() - 1;
        }
        region.part.write(run);
        for (Lane lane : lanes) {
            end(lane).applied(lane, run, itemBytes);
        }
        region.countSteps(steps());
        region.context.count(Counter.RUNS);
        region.context.count(Counter.STEPS_IN_RUNS, steps());
    }

    private Effect.Run effect(long firstStep) {
        List<Effect.Leg> sinks = new ArrayList<>(lanes.size() - 1);
        for (int index = 1; index < lanes.size(); index++) {
            sinks.add(leg(lanes.get(index)));
        }
        return new Effect.Run(
                firstStep, steps(), leg(source), sinks, fingerprints(), sinks.isEmpty() ? List.of() : items);
    }

    private ImmutableLongArray fingerprints() {
        if (source.end.kind() != End.Kind.PUT) {
            return ImmutableLongArray.of();
        }
        ImmutableLongArray.Builder fingerprints = ImmutableLongArray.builder(steps());
        items.forEach(item -> fingerprints.add(item.fingerprint()));
        return fingerprints.build();
    }

    private void add(Value item) {
        items.add(item);
        itemBytes += item.size();
    }

    private static long weight(Value item) {
        return (long) PLACE_BYTES + item.heapBytes();
    }

    private static Effect.Leg leg(Lane lane) {
        return new Effect.Leg(end(lane).store.index(), lane.id);
    }

    private static OwnEnd end(Lane lane) {
        return (OwnEnd) lane.end;
    }
}
