package dev.tidelock.engine.store;

import dev.tidelock.model.Value;

/** Roughly what a store takes of the heap, without its connectors. A running part's values count even if they are on disk. */
public final class Weight {
    private static final int CLIENT_BYTES = 512;

    /** An end's store, and its share of the part's definition. */
    private static final int END_BYTES = 512;

    private Weight() {}

    public static long of(Store store) {
        return store.parts().stream()
                .mapToLong(part -> part.stage() == Stage.DISCARDED ? ofEnded(part) : of(part))
                .sum();
    }

    /** Of a part without regions. */
    public static long ofEnded(PartStore part) {
        return (long) END_BYTES * part.ends().size() + of(part);
    }

    /** It only adds up sizes, so the part may be cut off between any two effects. */
    public static long ofArriving(PartStore part) {
        return of(part)
                + part.orphans().stream()
                        .mapToLong(kept -> kept.packed().size())
                        .sum();
    }

    private static long of(PartStore part) {
        long[] bytes = {
            part.ends().stream()
                    .map(EndStore::items)
                    .distinct()
                    .mapToLong(Items::heapBytes)
                    .sum()
        };
        for (EndStore end : part.ends()) {
            Value content = end.content();
            bytes[0] += content == null ? 0 : content.heapBytes();
            for (Ledger ledger : end.ledgersInHeap()) {
                bytes[0] += CLIENT_BYTES + ledger.client().length() + ledger.heapBytes();
                ledger.forEachSavedPut(value -> bytes[0] += value.heapBytes());
            }
        }
        return bytes[0]
                + part.keyed().stream().mapToLong(KeyedStore::rowHeapBytes).sum()
                + (part.hasHistory() ? part.history().heapBytes() : 0)
                - part.sharedBytes();
    }
}
