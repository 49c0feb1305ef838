package dev.tidelock.engine.store;

import dev.tidelock.engine.SpillSpace;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Puts a store's loose items, outcomes, clients and tables on {@linkplain Shelf shelves} when, with their objects, they take more of the heap than it may have.
 * That is no change of durable state: they are still loose, and a leader seals them as it would others.
 */
final class Shelving {
    /** A value that would be written with so many bytes, over all its holders, stays an object. {@link Spill} can move its bytes once. */
    private static final int WORTH_AN_OBJECT_BYTES = 4 << 10;

    /** A smaller value never stays, since its holders' references are then what fills the heap. */
    private static final int WORTH_A_REFERENCE_BYTES = 128;

    /** A row with its key, its array and its list, all empty. */
    private static final int ROW_BYTES = 128;

    /** A queue by key that is opened, or comes back from its shelf, with one entry. */
    private static final int QUEUE_BYTES = 512;

    private final SpillSpace space;
    private long roomBytes;

    Shelving(SpillSpace space) {
        this.space = space;
    }

    void note(Effect effect) {
        roomBytes -= mostOverheadBytes(effect);
    }

    /** @param numbered further holds on the store's values, which must let go with it */
    void review(Store store, int recordBytes, ValueRing... numbered) {
        roomBytes -= recordBytes;
        if (roomBytes >= 0) {
            return;
        }
        long limitBytes = space.limitBytes();
        long objectBytes =
                store.parts().stream().mapToLong(Shelving::objectBytes).sum();
        long mostBytes = Weight.of(store) + objectBytes;
        roomBytes = Math.max(limitBytes / 4, limitBytes - mostBytes);
        if (mostBytes <= limitBytes) {
            return;
        }
        List<EndStore> ends =
                store.parts().stream().flatMap(part -> part.ends().stream()).toList();
        Census census = new Census();
        ends.stream().map(EndStore::items).distinct().forEach(items -> items.forEachLoose(census));
        ends.forEach(end -> end.ledgersInHeap().forEach(census::add));
        census.heapBytes += objectBytes;
        List<KeyedStore> tables =
                store.parts().stream().flatMap(part -> part.keyed().stream()).toList();
        tables.forEach(census::add);
        if (census.heapBytes > limitBytes) {
            shelve(ends, tables, census::stays, numbered);
        }
    }

    /**
     * Unlike values, the objects of clients and queues are made again for a leader and for each snapshot. So they may fill only the part of the
     * limit that a leader's budget gives them, and far less where some have not fitted already.
     */
    static long weighObjects(long bytes, boolean hasShelves) {
        return hasShelves ? 6 * bytes : bytes / 5 * 7;
    }

    private static long objectBytes(PartStore part) {
        return part.ends().stream().mapToLong(EndStore::ledgerObjectBytes).sum()
                + part.keyed().stream()
                        .mapToLong(table -> table.queues().objectBytes())
                        .sum();
    }

    private void shelve(List<EndStore> ends, List<KeyedStore> tables, Predicate<Value> stays, ValueRing... numbered) {
        try {
            for (ValueRing values : numbered) {
                values.shelve(stays, space);
            }
            for (EndStore end : ends) {
                for (ValueRing values : end.items().looseRings()) {
                    values.shelve(stays, space);
                }
                end.shelveLedgers(space);
                for (Ledger ledger : end.ledgersInHeap()) {
                    ledger.shelve(stays, space);
                }
            }
            for (KeyedStore table : tables) {
                table.shelve(space);
            }
        } catch (IOException _) {
            // The space has reported it, and the next review tries again.
        }
    }

    /** What the effect may add to the heap beyond its values' sizes. */
    private static long mostOverheadBytes(Effect effect) {
        return switch (effect) {
            case Effect.Run run ->
                run.count()
                        * (Items.OVERHEAD_BYTES
                                + Ledger.OUTCOME_BYTES * (run.sinks().size() + 1L));
            case Effect.Row change -> ROW_BYTES + change.row().heapItems.size() * Items.OVERHEAD_BYTES;
            case Effect.AddClient _ -> LedgerShelves.LEDGER_BYTES;
            case Effect.OnQueue _ -> QUEUE_BYTES;
            case Effect.Unseal unseal -> unseal.items().size() * Items.OVERHEAD_BYTES;
            case Effect.Prepare prepare -> {
                long bytes = 0;
                for (Effect.Held held : prepare.held()) {
                    bytes += mostOverheadBytes(
                            switch (held) {
                                case Effect.SavedRun saved -> saved.run();
                                case Effect.SavedHold hold -> hold.use();
                            });
                }
                yield bytes;
            }
            default -> Items.OVERHEAD_BYTES + Ledger.OUTCOME_BYTES;
        };
    }

    /** Counts what lies on no shelf. */
    private static final class Census implements Consumer<Value> {
        private final IdentityHashMap<Value, Integer> holders = new IdentityHashMap<>();
        private long heapBytes;

        @Override
        public void accept(Value value) {
            boolean first = !value.isShared() || holders.merge(value, 1, Integer::sum) == 1;
            heapBytes += Items.PLACE_BYTES + (first ? value.heapBytes() - (value.isSpilled() ? value.size() : 0) : 0);
        }

        void add(Ledger ledger) {
            heapBytes += Ledger.OUTCOME_BYTES * (ledger.nextSeq() - ledger.firstUnshelvedSeq());
            ledger.forEachValue(this);
        }

        void add(KeyedStore table) {
            table.rows().inHeap().forEach(this::add);
            table.queues().forEachLoose(this);
            heapBytes += table.log == null ? 0 : table.log.unshelvedBytes();
        }

        private void add(TableRow row) {
            heapBytes += ROW_BYTES + row.key.length() + (long) Long.BYTES * row.numbers.length;
            row.heapItems.forEach(this);
        }

        boolean stays(Value value) {
            return value.size() >= WORTH_A_REFERENCE_BYTES
                    && (long) value.size() * holders.getOrDefault(value, 1) >= WORTH_AN_OBJECT_BYTES;
        }
    }
}
