package dev.tidelock.engine.end;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableLongArray;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;

/**
 * Saves and applies runs, for the planner and for both sides of a round. A <i>run</i> is consecutive steps that each pass one lane's next
 * item unchanged to the same sinks. It has one {@link Hold} for each end, the source's first, and each end follows it up once.
 *
 * <p>A run means exactly its {@link #singles}. Whoever cannot do all of it at once splits it into those, and goes on step by step.
 */
public final class Runs {
    /** More than an item's place in a buffer or a ledger takes. */
    private static final int PLACE_BYTES = 32;

    private Runs() {}

    /** What the item counts against {@link OwnEnd#runBytes}. */
    public static long weight(Value item) {
        return (long) PLACE_BYTES + item.heapBytes();
    }

    /** The place after the holds of the step or run that begins at {@code first}. */
    public static int past(List<Hold> holds, int first) {
        int past = first + 1;
        while (past < holds.size() && holds.get(past).step() == holds.get(first).step()) {
            past++;
        }
        return past;
    }

    /** The same steps with no run among them. Ends need not be told, since they count steps. */
    public static List<Hold> singles(List<Hold> holds) {
        List<Hold> singles = new ArrayList<>(holds.size());
        for (int first = 0, past; first < holds.size(); first = past) {
            past = past(holds, first);
            for (int place = 0; place < holds.get(first).steps(); place++) {
                for (Hold hold : holds.subList(first, past)) {
                    singles.add(hold.isRun() ? hold.single(place) : hold);
                }
            }
        }
        return singles;
    }

    /** The durable form of a share, whose holds are on the ends of one fragment. */
    public static List<Effect.Held> saved(List<Hold> share) {
        List<Effect.Held> saved = new ArrayList<>(share.size());
        for (int first = 0, past; first < share.size(); first = past) {
            Hold hold = share.get(first);
            past = hold.isRun() ? past(share, first) : first + 1;
            if (hold.isRun()) {
                List<Hold> run = share.subList(first, past);
                ImmutableLongArray.Builder indexes = ImmutableLongArray.builder(run.size());
                run.forEach(leg -> indexes.add(leg.index()));
                saved.add(new Effect.SavedRun(hold.step(), indexes.build(), effect(run)));
            } else {
                boolean reason = hold.role() == Hold.Role.REASON;
                saved.add(new Effect.SavedHold(hold.step(), hold.index(), reason, hold.effect(number(hold.end()))));
            }
        }
        return saved;
    }

    /** Takes the positions of a use that was never held. It must then be {@linkplain #commit committed}. */
    public static void advance(Hold use) {
        requireNonNull(use.lane()).advancePast(use);
    }

    /** Makes the steps of a run happen that this shard has decided. Its lanes have advanced past it. */
    public static void commit(Region region, List<Hold> uses) {
        Hold first = uses.getFirst();
        List<Hold> own = new ArrayList<>(uses.size());
        for (Hold use : uses) {
            if (use.end() instanceof OwnEnd end) {
                checkState(
                        requireNonNull(use.lane()).position() == use.index(),
                        "%s is used out of order",
                        end.definition);
                own.add(use);
            } else {
                use.end().commit(use);
            }
        }
        if (!own.isEmpty()) {
            Effect.Run run = effect(own);
            long itemBytes = first.valueBytes();
            region.part.write(run);
            for (Hold use : own) {
                ((OwnEnd) use.end()).applied(use, run, itemBytes, false);
            }
        }
        region.countSteps(first.stepId(), first.steps());
        region.context.count(Counter.RUNS);
        region.context.count(Counter.STEPS_IN_RUNS, first.steps());
    }

    private static Effect.Run effect(List<Hold> uses) {
        Hold first = uses.getFirst();
        List<Effect.Leg> legs = new ArrayList<>(uses.size());
        for (Hold use : uses) {
            legs.add(new Effect.Leg(number(use.end()), requireNonNull(use.lane()).id));
        }
        Effect.Leg source = first.end().kind().source() ? legs.removeFirst() : null;
        return new Effect.Run(
                first.stepId(),
                first.steps(),
                source,
                legs,
                fingerprints(first),
                legs.isEmpty() ? List.of() : first.run());
    }

    private static ImmutableLongArray fingerprints(Hold use) {
        if (use.end().kind() != End.Kind.PUT) {
            return ImmutableLongArray.of();
        }
        ImmutableLongArray.Builder fingerprints = ImmutableLongArray.builder(use.steps());
        for (Value item : use.run()) {
            fingerprints.add(item.fingerprint());
        }
        return fingerprints.build();
    }

    /** The log knows another shard's end only by its number in its fragment. */
    private static int number(LiveEnd end) {
        return end instanceof OwnEnd own ? own.store.index() : end.index;
    }
}
