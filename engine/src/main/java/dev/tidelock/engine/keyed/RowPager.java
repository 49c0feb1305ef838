package dev.tidelock.engine.keyed;

import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.part.Occupant;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.engine.store.Segment;
import dev.tidelock.engine.store.TableRow;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Weighs a {@link Table}'s rows, and moves the items of the oldest to the private queue when there are many or memory is short. That queue goes to
 * disk like any other. It reads those back that the kind asks for, in batches and in any order.
 *
 * <p>The queue shrinks only at its front. So when most of it belongs to no row, the rows of its first half get their items again,
 * and the {@link QueuePager} copies the extents that lie there.
 */
final class RowPager extends Occupant.Paged {
    /** Rows keep so many times a queue's head in the heap, and at most this part of their connector's limit. */
    private static final int HEADS_KEPT = 16;

    /** Finding items takes a pass over the rows, so they must be at least this part of the weight. */
    private static final int LEAST_PART_EVICTED = 16;

    private static final long BATCH_BYTES = 2 << 20;
    private static final int BATCH_ROWS = 4096;
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Whatever others hold. It is a part of what the buffer's definition was charged at its deploy. */
    private static final long ASSURED_BYTES = 4 << 10;

    private final Table table;
    private final KeyedStore store;
    private final Queue queue;
    private final Runnable wake;

    /** The indexes in the queue of the rows' items. */
    private final SparseIndexes inUse = new SparseIndexes();

    private final SortedSet<Long> wanted = new TreeSet<>();
    private Map<Long, Value> loaded = Map.of();
    private long wantedBytes;
    private boolean reading;

    /** One failed read fails its whole batch, so batches shrink until some get through. */
    private long batchBytes = BATCH_BYTES;

    private long evictedDownToBytes = Long.MAX_VALUE;
    private long nextToPage;
    private long nextToCompact;
    private long compactedBelow = Long.MIN_VALUE;

    RowPager(Table table, Runnable wake) {
        super(table.part, Budget.Kind.STATE);
        this.table = table;
        this.store = table.store;
        this.queue = table.queues.getLast();
        this.wake = wake;

        store.rows().stream().forEach(row -> setInUse(row, 0, true));
    }

    /** The row's first so many items. Null if any is on disk: the buffer is then woken when they have been read. */
    @Nullable
    List<Value> itemsOf(TableRow row, int count) {
        if (row.pagedCount() == 0) {
            return row.heapItems.subList(0, count);
        }
        List<Value> items = new ArrayList<>(count);
        for (int item = 0; item < count; item++) {
            Value value =
                    item < row.pagedCount() ? at(row.pagedIndex(item)) : row.heapItems.get(item - row.pagedCount());
            if (value == null) {
                var _ = want(row, count);
                return null;
            }
            items.add(value);
        }
        return items;
    }

    /** Has the row's first so many items read with the next batch. Returns whether that has room for more. */
    boolean want(TableRow row, int count) {
        for (int item = 0; item < Math.min(count, row.pagedCount()); item++) {
            wanted.add(row.pagedIndex(item));
        }
        wantedBytes += Math.max(BATCH_BYTES / BATCH_ROWS, row.bytesFrom(0) - row.bytesFrom(count));
        return !reading && wantedBytes < batchBytes;
    }

    /** Whether the kind has missed an item in this run. */
    boolean isAsked() {
        return !wanted.isEmpty();
    }

    /** The row is about to lose its items from that one on. */
    void release(TableRow row, int first) {
        setInUse(row, first, false);
    }

    @Override
    protected boolean hasRoom() {
        // The requests in a bag may be waiting for what its pools have yet to get.
        return heapBytes() < ASSURED_BYTES
                || (store.definition instanceof Primitive.Bag ? use.allowsWithSpare(heapBytes()) : super.hasRoom());
    }

    /** Whether rows must not grow until some of their items have been paged out. */
    boolean isBehind() {
        return isOverLimit() && isWorthEvicting();
    }

    /** Ends a run of the kind. Returns whether it has more to do at once. */
    boolean review(boolean kindIsDone) {
        boolean more = pageOut();
        if (queue.items.size() > 0) {
            dropUnused();
            more |= compact();
        }
        QueuePager ofQueues = table.queuePager();
        if (ofQueues != null) {
            more |= ofQueues.review(compactedBelow);
            dropUnused();
        }
        if (kindIsDone) {
            loaded = Map.of();
        }
        if (!reading && !wanted.isEmpty()) {
            reading = true;
            List<Long> indexes = List.copyOf(wanted);
            long bytes = wantedBytes;
            table.part.account.of(Budget.Kind.LOADED_ITEMS).reserve(bytes, () -> read(indexes, bytes));
        }
        wanted.clear();
        wantedBytes = 0;
        return more;
    }

    @Override
    public long evict() {
        long bytes = 0;
        if (isWorthEvicting()) {
            evictedDownToBytes = store.heapItemBytes() / 2;
            bytes = evictedDownToBytes;
        }
        QueuePager ofQueues = table.queuePager();
        if (ofQueues != null && store.queues().looseHeapBytes() > store.rowHeapBytes() / LEAST_PART_EVICTED) {
            bytes += ofQueues.evict();
        }
        if (bytes > 0) {
            wake.run();
        }
        return bytes;
    }

    @Override
    protected void reviewed() {
        wake.run();
    }

    private boolean isWorthEvicting() {
        return !store.definition.isRack() && store.heapItemBytes() > store.rowHeapBytes() / LEAST_PART_EVICTED;
    }

    private long keptBytes() {
        return HEADS_KEPT * Math.min(io().headBytes(), table.part.backlog.maxBytes() / HEADS_KEPT / HEADS_KEPT);
    }

    private boolean pageOut() {
        long excessBytes = store.heapItemBytes() - Math.min(evictedDownToBytes, keptBytes());
        if (excessBytes <= 0) {
            evictedDownToBytes = Long.MAX_VALUE;
        }
        if (excessBytes <= 0 || queue.awaitsSealing()) {
            return false;
        }
        long targetBytes = store.heapItemBytes() - Math.min(excessBytes, BATCH_BYTES);
        for (int seen = 0; seen < BATCH_ROWS && store.heapItemBytes() > targetBytes; seen++) {
            TableRow row = store.rows().ceiling(nextToPage);
            nextToPage = row == null ? 0 : row.id + 1;
            if (row != null && !row.heapItems.isEmpty()) {
                table.pageOut(row.id);
                setInUse(store.rows().get(row.id), row.pagedCount(), true);
            }
        }
        return store.heapItemBytes() > Math.min(evictedDownToBytes, keptBytes())
                || evictedDownToBytes != Long.MAX_VALUE;
    }

    private void dropUnused() {
        long first = Math.min(inUse.first(), queue.items.end());
        var extents = store.queues().extents();
        queue.dropBefore(
                extents.isEmpty()
                        ? first
                        : Math.min(first, extents.iterator().next().start()));
    }

    private boolean compact() {
        if (compactedBelow <= queue.items.start()) {
            if (queue.items.bytes() - 3 * (store.pagedBytes() + store.queues().pagedBytes())
                    <= (queue.fillsDisk() ? 0 : keptBytes())) {
                return false;
            }
            compactedBelow = queue.items.end() - queue.items.size() / 2;
            nextToCompact = 0;
        }
        if (inUse.first() >= compactedBelow) {
            return false;
        }
        boolean waits = reading || isBehind();
        TableRow row = waits ? null : store.rows().ceiling(nextToCompact);
        for (int seen = 0;
                row != null && seen < BATCH_ROWS;
                seen++, row = store.rows().ceiling(row.id + 1)) {
            if (row.pagedCount() > 0 && row.pagedIndex(0) < compactedBelow) {
                List<Value> items = itemsOf(row, row.itemCount());
                if (items != null) {
                    table.put(new TableRow(row.id, row.key, row.timeNanos, row.marks(), items), 0);
                }
                waits |= items == null;
            }
            nextToCompact = waits ? nextToCompact : row.id + 1;
            if (wantedBytes >= batchBytes) {
                break;
            }
        }
        return !waits;
    }

    private @Nullable Value at(long index) {
        Value value = loaded.get(index);
        return value != null || queue.items.unloadedAt(index) != null ? value : queue.items.at(index);
    }

    private void read(List<Long> indexes, long reservedBytes) {
        Map<Long, Value> batch = new HashMap<>();
        List<Long> onDisk = new ArrayList<>();
        List<ChunkIo.Place> places = new ArrayList<>();
        for (long index : indexes) {
            if (!inUse.contains(index) || !table.part.isAlive()) {
                continue;
            }
            Segment segment = queue.items.unloadedAt(index);
            if (segment == null) {
                batch.put(index, queue.items.at(index));
            } else {
                onDisk.add(index);
                places.add(new ChunkIo.Place(segment.chunk(), (int) (index - segment.origin())));
            }
        }
        Runnable done = () -> {
            table.part.account.of(Budget.Kind.LOADED_ITEMS).add(-reservedBytes);
            reading = false;
            loaded = batch;
            wake.run();
        };
        if (places.isEmpty()) {
            table.part.context.timers.after(0, done);
            return;
        }
        io().readItems(
                        places,
                        values -> {
                            for (int place = 0; place < values.size(); place++) {
                                batch.put(onDisk.get(place), values.get(place));
                            }
                            batchBytes = Math.min(BATCH_BYTES, 2 * batchBytes);
                            done.run();
                        },
                        () -> {
                            batchBytes = Math.max(1, reservedBytes / 2);
                            table.part.context.timers.after(RETRY_NANOS, done);
                        });
    }

    private void setInUse(TableRow row, int first, boolean used) {
        for (int item = first; item < row.pagedCount(); item++) {
            inUse.set(row.pagedIndex(item), used);
        }
    }

    private ChunkIo io() {
        return table.part.context.disk();
    }
}
