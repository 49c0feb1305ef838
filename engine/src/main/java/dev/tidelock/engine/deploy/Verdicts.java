package dev.tidelock.engine.deploy;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RecordReader;
import dev.tidelock.engine.store.RecordWriter;
import dev.tidelock.engine.store.RoundId;
import dev.tidelock.model.Fragment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Ends the rounds of a connector whose parts cannot finish them with each other. A frozen part commits nothing more, and
 * keeps each commit until all its participants have saved it. So once all are frozen, their logs decide every round.
 */
public final class Verdicts {
    private static final Comparator<Effect.PrepareCopy> IN_ORDER = Comparator.<Effect.PrepareCopy>comparingLong(
                    copy -> copy.round().term())
            .thenComparingLong(copy -> copy.round().number());

    private final Map<RoundId, Integer> prefixes = new HashMap<>();
    private final List<Effect.PrepareCopy> copies = new ArrayList<>();

    /** @param decisions what {@link #of} gives for each part */
    public Verdicts(List<ByteString> decisions) {
        decisions.forEach(record -> RecordReader.read(record, effect -> {
            if (effect instanceof Effect.Commit commit) {
                prefixes.put(commit.round(), commit.prefix());
            } else {
                copies.add((Effect.PrepareCopy) effect);
            }
        }));
        copies.sort(IN_ORDER);
    }

    /** The commits that other parts may not have saved yet. */
    public static ByteString of(PartStore part) {
        RecordWriter record = new RecordWriter();
        part.commits().forEach(record::write);
        part.prepareCopies().forEach(record::write);
        return record.finish();
    }

    /** Gives the part's ports their outcomes. Its buffers and cells are left out, since their contents are to be dropped. */
    public void apply(PartStore part, Consumer<Effect> out) {
        List<Effect.SavedHold> holds = unapplied(part);
        List.copyOf(part.prepared()).forEach(share -> out.accept(new Effect.Resolve(share.round(), 0)));
        missed(part).forEach(copy -> out.accept(new Effect.Mark(copy.round())));
        for (Effect.SavedHold held : holds) {
            // A shard that was put back from a backup may lack the client, or its earlier outcomes.
            if (part.ends().get(held.use().end()).isNext(held.use().lane(), held.index())) {
                out.accept(held.use());
            }
        }
        List.copyOf(part.pledges()).forEach(pledge -> out.accept(new Effect.Unpledge(pledge.end())));
    }

    /** What the committed steps do to the part's ends and its log does not show yet, in order. */
    List<Effect.SavedHold> unapplied(PartStore part) {
        List<Effect.SavedHold> holds = new ArrayList<>();
        for (Effect.Prepare share : part.prepared()) {
            int prefix = prefixes.getOrDefault(share.round(), 0);
            share.holds().stream()
                    .filter(held -> held.step() < prefix && !held.reason())
                    .forEach(holds::add);
        }
        Map<Integer, Integer> firstEnds = firstEnds(part);
        for (Effect.PrepareCopy copy : missed(part)) {
            int firstEnd = requireNonNull(firstEnds.get(copy.round().region()));
            copy.holds().forEach(held -> holds.add(shifted(held, firstEnd)));
        }
        return holds;
    }

    /** The shares that the part voted for, and then lost before it had saved them. */
    private List<Effect.PrepareCopy> missed(PartStore part) {
        Map<Integer, Integer> firstEnds = firstEnds(part);
        return copies.stream()
                .filter(copy -> firstEnds.containsKey(copy.round().region())
                        && copy.shard() == part.part().shard()
                        && part.isAboveMark(copy.round()))
                .toList();
    }

    /** By region. */
    private static Map<Integer, Integer> firstEnds(PartStore part) {
        Map<Integer, Integer> firstEnds = new HashMap<>();
        int ends = 0;
        for (Fragment fragment : part.part().fragments()) {
            firstEnds.put(fragment.region(), ends);
            ends += fragment.ends().size();
        }
        return firstEnds;
    }

    private static Effect.SavedHold shifted(Effect.SavedHold held, int firstEnd) {
        Effect.Use use = held.use();
        return new Effect.SavedHold(
                held.step(),
                held.index(),
                held.reason(),
                new Effect.Use(
                        firstEnd + use.end(), use.lane(), use.step(), use.fingerprint(), use.value(), use.refusal()));
    }
}
