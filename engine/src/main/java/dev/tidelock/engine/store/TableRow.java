package dev.tidelock.engine.store;

import com.google.common.collect.ImmutableList;
import dev.tidelock.model.Value;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One immutable row of a {@link KeyedStore}. Its time and its marks mean what the buffer's kind says. Its first items may be <i>paged out</i>: they
 * then lie in the buffer's private queue, and the row has only their indexes and sizes.
 */
public final class TableRow {
    /** As the first mark of a row of a {@code jobs}: it stands for a lease, whose job was cancelled, and has no items. */
    public static final long CANCELLED_LEASE = -1;

    public final long id;
    public final String key;
    public final long timeNanos;

    /** Those after the ones that are paged out. */
    public final List<Value> heapItems;

    /** The marks, and then an index and a size for each item that is paged out. */
    final long[] numbers;

    final int markCount;

    /** It takes the array over. */
    public TableRow(long id, String key, long timeNanos, long[] marks, List<Value> items) {
        this(id, key, timeNanos, marks, marks.length, items);
    }

    TableRow(long id, String key, long timeNanos, long[] numbers, int markCount, List<Value> heapItems) {
        this.id = id;
        this.key = key;
        this.timeNanos = timeNanos;
        this.numbers = numbers;
        this.markCount = markCount;
        this.heapItems = heapItems;
    }

    public long mark(int place) {
        return numbers[place];
    }

    /** Only for a row of a {@code jobs}. */
    public boolean isCancelledLease() {
        return mark(0) == CANCELLED_LEASE;
    }

    public long[] marks() {
        return Arrays.copyOf(numbers, markCount);
    }

    public int itemCount() {
        return pagedCount() + heapItems.size();
    }

    public int pagedCount() {
        return (numbers.length - markCount) / 2;
    }

    public long pagedIndex(int item) {
        return numbers[markCount + 2 * item];
    }

    /** The sizes of the items from that place on. */
    public long bytesFrom(int first) {
        long bytes = 0;
        for (int item = first; item < itemCount(); item++) {
            bytes += item < pagedCount()
                    ? numbers[markCount + 2 * item + 1]
                    : heapItems.get(item - pagedCount()).size();
        }
        return bytes;
    }

    /** This row, with so many of the earlier one's items before its own, which are all in the heap. */
    TableRow after(TableRow earlier, int keptItems) {
        int paged = Math.min(keptItems, earlier.pagedCount());
        long[] all = paged == 0 ? numbers : Arrays.copyOf(numbers, markCount + 2 * paged);
        System.arraycopy(earlier.numbers, earlier.markCount, all, markCount, 2 * paged);
        List<Value> items = heapItems.isEmpty() && keptItems == earlier.itemCount()
                ? earlier.heapItems
                : ImmutableList.<Value>builder()
                        .addAll(earlier.heapItems.subList(0, keptItems - paged))
                        .addAll(heapItems)
                        .build();
        return new TableRow(id, key, timeNanos, all, markCount, items);
    }

    TableRow pagedOutTo(Items queue) {
        long[] all = Arrays.copyOf(numbers, numbers.length + 2 * heapItems.size());
        int next = numbers.length;
        for (Value item : heapItems) {
            all[next++] = queue.end();
            all[next++] = item.size();
            queue.add(item);
        }
        return new TableRow(id, key, timeNanos, all, markCount, List.of());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TableRow that
                && id == that.id
                && key.equals(that.key)
                && timeNanos == that.timeNanos
                && markCount == that.markCount
                && Arrays.equals(numbers, that.numbers)
                && heapItems.equals(that.heapItems);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(id);
    }
}
