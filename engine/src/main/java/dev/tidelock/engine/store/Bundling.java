package dev.tidelock.engine.store;

import dev.tidelock.model.Value;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Makes the {@linkplain Effect.Bundle bundles} of a part that has ended. Each must be applied before the next is made. */
public final class Bundling {
    private static final int BUNDLE_BYTES = 64 << 10;
    private static final int BUNDLE_OUTCOMES = 2048;

    /** Fewer take no more of the heap than their bundle would. */
    private static final int FEWEST_OUTCOMES = 8;

    /** Larger values go to disk one by one. They are too few to fill a heap with what that leaves of each. */
    private static final int MEAN_BYTES = 8 << 10;

    /** Each ledger's bundles have their own copy of a value that many share. */
    private static final int MEAN_SHARED_BYTES = 512;

    private final Iterator<Ledger> ledgers;
    private @Nullable Ledger current;

    public Bundling(PartStore part) {
        ledgers = part.ends().stream()
                .flatMap(end -> end.ledgers().stream())
                .toList()
                .iterator();
    }

    /** Null when nothing more is worth it. */
    public Effect.@Nullable Bundle next() {
        while (current == null || current.looseOutcomes() == 0) {
            if (!ledgers.hasNext()) {
                return null;
            }
            Ledger ledger = ledgers.next();
            current = isWorthIt(ledger) ? ledger : null;
        }
        return bundle(current);
    }

    private static boolean isWorthIt(Ledger ledger) {
        long outcomes = ledger.looseOutcomes();
        long[] sharedBytes = {0};
        ledger.forEachValue(value -> sharedBytes[0] += value.isShared() ? value.size() : 0);
        return outcomes >= FEWEST_OUTCOMES
                && ledger.keptBytes() <= outcomes * MEAN_BYTES
                && sharedBytes[0] <= outcomes * MEAN_SHARED_BYTES;
    }

    private static Effect.Bundle bundle(Ledger ledger) {
        RecordWriter record = new RecordWriter();
        long firstSeq = ledger.nextSeq() - ledger.looseOutcomes();
        long seq = firstSeq;
        long items = 0;
        for (; seq < Math.min(ledger.nextSeq(), firstSeq + BUNDLE_OUTCOMES) && record.size() < BUNDLE_BYTES; seq++) {
            Effect.Use outcome = ledger.outcome(seq);
            record.write(outcome);
            items += outcome.value() == null ? 0 : 1;
        }
        return new Effect.Bundle(
                ledger.end(),
                ledger.lane(),
                firstSeq,
                seq - 1,
                items,
                ledger.looseHeapBytesThrough(seq - 1),
                Value.copyOf(record.finish(), true));
    }
}
