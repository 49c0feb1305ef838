package dev.tidelock.engine.deploy;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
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
        for (Effect.Prepare share : List.copyOf(part.prepared())) {
            int prefix = prefixes.getOrDefault(share.round(), 0);
            out.accept(new Effect.Resolve(share.round(), 0));
            share.holds().stream()
                    .filter(held -> held.step() < prefix && !held.reason())
                    .forEach(held -> settle(part, 0, held, out));
        }
        Map<Integer, Integer> firstEnds = new HashMap<>();
        int ends = 0;
        for (Fragment fragment : part.part().fragments()) {
            firstEnds.put(fragment.region(), ends);
            ends += fragment.ends().size();
        }
        for (Effect.PrepareCopy copy : copies) {
            Integer firstEnd = firstEnds.get(copy.round().region());
            if (firstEnd != null && copy.shard() == part.part().shard() && part.isAboveMark(copy.round())) {
                out.accept(new Effect.Mark(copy.round()));
                copy.holds().forEach(held -> settle(part, firstEnd, held, out));
            }
        }
        List.copyOf(part.pledges()).forEach(pledge -> out.accept(new Effect.Unpledge(pledge.end())));
    }

    /** A shard that was put back from a backup may lack the client, or its earlier outcomes. */
    private static void settle(PartStore part, int firstEnd, Effect.SavedHold held, Consumer<Effect> out) {
        Effect.Use use = held.use();
        EndStore end = part.ends().get(firstEnd + use.end());
        if (end.isNext(use.lane(), held.index())) {
            out.accept(
                    new Effect.Use(end.index(), use.lane(), use.step(), use.fingerprint(), use.value(), use.refusal()));
        }
    }
}
