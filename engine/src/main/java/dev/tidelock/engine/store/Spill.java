package dev.tidelock.engine.store;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.ChunkSink;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.model.Value;
import java.util.Set;
import java.util.function.Consumer;

/** Moves a store's values to the {@link SpillSpace} when the heap has too many: small ones by {@link Shelving}, and the bytes of the others. It counts them only when that could be so. */
public final class Spill {
    /** A smaller value would take as much heap afterwards. */
    private static final int SMALLEST_BYTES = 32;

    /** No budget counts the values of parts that have ended, so they get only this part of the limit. */
    private static final int ENDED_SHARE = 8;

    private final SpillSpace spillSpace;
    private final Shelving shelving;
    private long roomBytes;
    private long countedBytes;
    private boolean failed;

    public Spill(SpillSpace spillSpace) {
        this.spillSpace = spillSpace;
        this.shelving = new Shelving(spillSpace);
    }

    /** Applies one of a record's effects, which {@link #review} must then follow. */
    public void apply(Store store, Effect effect, ChunkSink sink) {
        shelving.note(effect);
        store.apply(effect, sink);
    }

    /** Applies a snapshot's next record, and reviews the store together with the values that the snapshot has numbered. */
    void readNext(Store store, ByteString record, ValueRing numbered, ChunkSink sink) {
        RecordReader.readNext(record, numbered.asList(), effect -> apply(store, effect, sink));
        shelving.review(store, record.size(), numbered);
        reviewBytes(store, record.size());
    }

    /** The store has applied a record of this size. */
    public void review(Store store, int recordBytes) {
        shelving.review(store, recordBytes);
        reviewBytes(store, recordBytes);
    }

    private void reviewBytes(Store store, int recordBytes) {
        roomBytes -= recordBytes;
        if (roomBytes >= 0) {
            return;
        }
        long limitBytes = spillSpace.limitBytes();
        long leastRoomBytes = limitBytes / 4;
        failed = false;
        countedBytes = 0;
        forEachInHeap(store, true, value -> keepOrSpill(value, limitBytes / ENDED_SHARE));
        long endedBytes = countedBytes;
        forEachInHeap(store, false, value -> countedBytes += value.size());
        if (countedBytes > limitBytes) {
            countedBytes = endedBytes;
            forEachInHeap(store, false, value -> keepOrSpill(value, limitBytes - leastRoomBytes));
        }
        roomBytes = Math.max(leastRoomBytes, limitBytes - countedBytes);
    }

    private void keepOrSpill(Value value, long mostBytes) {
        if (!failed && countedBytes + value.size() > mostBytes) {
            var spilled = spillSpace.spill(value.bytes());
            if (spilled != null) {
                value.spill(spilled);
                return;
            }
            failed = true;
        }
        countedBytes += value.size();
    }

    private static void forEachKeptByShelves(EndStore end, Set<Items> visited, Consumer<Value> work) {
        if (end.items().size() > 0 && visited.add(end.items())) {
            end.items().looseRings().forEach(values -> values.forEachKept(work));
        }
        end.ledgersInHeap()
                .forEach(ledger ->
                        ledger.shelvedPages().forEach(page -> page.shelf.kept().forEach(work)));
    }

    private static void forEachInHeap(Store store, boolean ended, Consumer<Value> work) {
        Set<Value> seen = Sets.newIdentityHashSet();
        Consumer<Value> once = value -> {
            if (value.size() >= SMALLEST_BYTES && !value.isSpilled() && (!value.isShared() || seen.add(value))) {
                work.accept(value);
            }
        };
        Set<Items> visited = Sets.newIdentityHashSet();
        for (PartStore part : store.parts()) {
            if ((part.stage() == Stage.DISCARDED) == ended) {
                EndStore.forEachValue(part.ends(), Ledger::forEachValue, once);
                part.ends().forEach(end -> end.ledgersInHeap().forEach(ledger -> ledger.forEachSavedPut(once)));
                part.ends().forEach(end -> forEachKeptByShelves(end, visited, once));
                part.keyed().forEach(buffer -> buffer.rows().inHeap().forEach(row -> row.heapItems.forEach(once)));
                part.keyed().forEach(buffer -> buffer.queues().forEachLoose(once));
                part.orphans().forEach(orphan -> once.accept(orphan.packed()));
                if (part.hasHistory()) {
                    part.history().tail().forEach(once);
                }
            }
        }
    }
}
