package dev.tidelock.engine.store;

import com.google.common.collect.Sets;
import dev.tidelock.engine.Overflow;
import dev.tidelock.model.Value;
import java.util.Set;
import java.util.function.Consumer;

/** Moves a store's values to the {@link Overflow} when the heap has too many. It counts them only when that could be so. */
public final class Spill {
    /** A smaller value would take as much heap afterwards. */
    private static final int SMALLEST_BYTES = 32;

    /** What a stowed value keeps in the heap in place of its bytes. */
    private static final int STOWED_BYTES = 48;

    /** A ledger with its first page, and without its name. */
    private static final int LEDGER_BYTES = 512;

    /** A bundle whose value is stowed. */
    private static final int BUNDLE_BYTES = 256;

    /** An end's store, and its share of the part's definition. */
    private static final int END_BYTES = 512;

    /** No budget counts the values of parts that have ended, so they get only this part of the limit. */
    private static final int ENDED_SHARE = 8;

    private final Overflow overflow;
    private long roomBytes;
    private long countedBytes;
    private boolean failed;

    public Spill(Overflow overflow) {
        this.overflow = overflow;
    }

    /** What a part without regions would take of the heap if all its clients' values were stowed. */
    public static long leastHeapBytes(PartStore part) {
        Set<Value> seen = Sets.newIdentityHashSet();
        long[] bytes = {(long) END_BYTES * part.ends().size()};
        for (EndStore end : part.ends()) {
            for (Ledger ledger : end.ledgers()) {
                bytes[0] += LEDGER_BYTES + ledger.client().length() + ledger.heapBytes();
                ledger.bundles().forEach(bundle -> bytes[0] -= bundle.heapBytes() - BUNDLE_BYTES);
                ledger.forEachValue(value -> bytes[0] -= !value.isShared() || seen.add(value)
                        ? Math.max(0, value.size() - STOWED_BYTES)
                        : value.heapBytes());
            }
        }
        return bytes[0];
    }

    /** The store has applied a record of this size. */
    public void review(Store store, int recordBytes) {
        roomBytes -= recordBytes;
        if (roomBytes >= 0) {
            return;
        }
        long limitBytes = overflow.limitBytes();
        long leastRoomBytes = limitBytes / 4;
        failed = false;
        countedBytes = 0;
        forEachInHeap(store, true, value -> keepOrStow(value, limitBytes / ENDED_SHARE));
        long endedBytes = countedBytes;
        forEachInHeap(store, false, value -> countedBytes += value.size());
        if (countedBytes > limitBytes) {
            countedBytes = endedBytes;
            forEachInHeap(store, false, value -> keepOrStow(value, limitBytes - leastRoomBytes));
        }
        roomBytes = Math.max(leastRoomBytes, limitBytes - countedBytes);
    }

    private void keepOrStow(Value value, long mostBytes) {
        if (!failed && countedBytes + value.size() > mostBytes) {
            var stowed = overflow.stow(value.bytes());
            if (stowed != null) {
                value.stow(stowed);
                return;
            }
            failed = true;
        }
        countedBytes += value.size();
    }

    private static void forEachInHeap(Store store, boolean ended, Consumer<Value> work) {
        Set<Value> seen = Sets.newIdentityHashSet();
        Consumer<Value> once = value -> {
            if (value.size() >= SMALLEST_BYTES && !value.isStowed() && (!value.isShared() || seen.add(value))) {
                work.accept(value);
            }
        };
        for (PartStore part : store.parts()) {
            if ((part.stage() == Stage.DISCARDED) == ended) {
                EndStore.forEachValue(part.ends(), once);
                part.ends()
                        .forEach(end -> end.ledgers().forEach(ledger -> {
                            ledger.forEachSavedPut(once);
                            ledger.bundles().forEach(bundle -> once.accept(bundle.packed()));
                        }));
                part.orphans().forEach(orphan -> once.accept(orphan.packed()));
            }
        }
    }
}
