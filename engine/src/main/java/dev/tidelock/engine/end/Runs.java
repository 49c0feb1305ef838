package dev.tidelock.engine.end;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableLongArray;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Saves and applies runs, for the planner and for both sides of a round. A <i>run</i> is consecutive steps that each pass one source's next
 * item unchanged to the same sinks. It has one {@link Hold} for each end, the source's first, and each end follows it up once.
 *
 * <p>A run means exactly its {@link #singles}. Whoever cannot do all of it at once splits it into those, and goes on step by step.
 */
public final class Runs {
    /** More than an item's place in a buffer or a ledger takes. */
    private static final int PLACE_BYTES = 32;

    /** Every so many steps of a run, with the uses of the lanes that have their turn in those. */
    private record Portion(int turn, int stride, List<Value> items, List<Hold> uses) {
        /** @param sealed where the run's first item lies, if ports are to log references to its items */
        void commit(Region region, Items.@Nullable InChunk sealed) {
            for (Hold use : uses) {
                checkState(
                        requireNonNull(use.lane()).position() == use.index(),
                        "%s is used out of order",
                        use.end().definition);
            }
            Effect.Run run = effect(uses, stride);
            long itemBytes = uses.getFirst().valueBytes();
            if (sealed == null) {
                region.part.write(run);
            } else {
                writeWithReferences(region, run, sealed);
            }
            for (Hold use : uses) {
                ((OwnEnd) use.end()).witness(use, stride);
                ((OwnEnd) use.end()).applied(use, run, itemBytes, false);
            }
        }

        private void writeWithReferences(Region region, Effect.Run run, Items.InChunk sealed) {
            List<Hold> atBuffers =
                    uses.stream().filter(use -> !use.isUseOf(End.Kind.TAKE)).toList();
            if (!atBuffers.isEmpty()) {
                region.part.write(effect(atBuffers, stride));
            }
            for (Hold use : uses) {
                for (int place = 0; use.isUseOf(End.Kind.TAKE) && place < run.count(); place++) {
                    region.part.write(new Effect.TakeSealed(
                            number(use.end()),
                            requireNonNull(use.lane()).id,
                            run.step(place),
                            sealed.chunk(),
                            sealed.index() + turn + stride * place));
                }
            }
        }
    }

    private Runs() {}

    /** What the item counts against {@link OwnEnd#runBytes}. */
    public static long weight(Value item) {
        return (long) PLACE_BYTES + item.heapBytes();
    }

    /** Whether this shard's take ports among those ends have equally many readers. If not, an item's memory would count more than once. */
    public static boolean takeEqualTurns(int count, IntFunction<LiveEnd> ends) {
        int readers = 0;
        for (int place = 0; place < count; place++) {
            if (ends.apply(place) instanceof OwnEnd port && port.kind() == End.Kind.TAKE) {
                if (readers != 0 && readers != port.freeLanes) {
                    return false;
                }
                readers = port.freeLanes;
            }
        }
        return true;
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
                saved.add(new Effect.SavedRun(hold.step(), indexes.build(), effect(run, 1)));
            } else {
                boolean reason = hold.role() == Hold.Role.REASON;
                saved.add(new Effect.SavedHold(hold.step(), hold.index(), reason, hold.effect(number(hold.end()))));
            }
        }
        return saved;
    }

    /**
     * Makes the steps of a run happen that this shard has decided.
     *
     * @param held whether a round has acquired the uses. Room, and a use that was never held, go to the end's lanes in turn.
     */
    public static void commit(Region region, List<Hold> run, boolean held) {
        Hold first = run.getFirst();
        List<Portion> portions = new ArrayList<>(1);
        for (Hold hold : run) {
            if (!hold.end().piece.isOwn()) {
                hold.end().commit(hold);
            } else if (held && hold.role() == Hold.Role.USE) {
                portion(portions, first, 0, 1).uses.add(hold);
            } else {
                deal(hold, portions);
            }
        }
        Items.InChunk sealed = !held && first.isUseOf(End.Kind.POP)
                ? ((OwnEnd) first.end()).store.items().firstInChunk()
                : null;
        portions.forEach(portion -> portion.commit(region, sealed));
        region.countSteps(first.stepId(), first.steps());
        region.context.count(Counter.RUNS);
        region.context.count(Counter.STEPS_IN_RUNS, first.steps());
    }

    /** Advances the lanes in the order of their last steps, which is the order in which they wait afterwards. */
    private static void deal(Hold run, List<Portion> portions) {
        Lane[] lanes = new Lane[Math.min(run.end().awakeLanes(), run.steps())];
        Arrays.setAll(lanes, turn -> requireNonNull(run.end().choice(turn)));
        for (int last = run.steps() - lanes.length; last < run.steps(); last++) {
            int turn = last % lanes.length;
            Portion portion = portion(portions, run, turn, lanes.length);
            Hold use = Hold.use(
                            run.end(),
                            lanes[turn],
                            0,
                            Effect.Run.step(run.stepId(), turn),
                            portion.items.getFirst(),
                            null)
                    .forRun(portion.items);
            lanes[turn].advancePast(use);
            portion.uses.add(use);
        }
    }

    /** It is made if need be. */
    private static Portion portion(List<Portion> portions, Hold run, int turn, int stride) {
        for (Portion portion : portions) {
            if (portion.turn == turn && portion.stride == stride) {
                return portion;
            }
        }
        List<Value> items = stride == 1 ? run.run() : new ArrayList<>(run.steps() / stride + 1);
        for (int place = turn; stride > 1 && place < run.steps(); place += stride) {
            items.add(run.run().get(place));
        }
        portions.add(new Portion(turn, stride, items, new ArrayList<>()));
        return portions.getLast();
    }

    private static Effect.Run effect(List<Hold> uses, int stride) {
        Hold first = uses.getFirst();
        List<Effect.Leg> legs = new ArrayList<>(uses.size());
        for (Hold use : uses) {
            legs.add(new Effect.Leg(number(use.end()), requireNonNull(use.lane()).id));
        }
        Effect.Leg source = first.end().kind().source() ? legs.removeFirst() : null;
        return new Effect.Run(
                first.stepId(),
                first.steps(),
                stride,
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
            fingerprints.add(use.end().fingerprintOfPut(item));
        }
        return fingerprints.build();
    }

    /** The log knows another shard's end only by its number in its fragment. */
    private static int number(LiveEnd end) {
        return end instanceof OwnEnd own ? own.store.index() : end.index;
    }
}
