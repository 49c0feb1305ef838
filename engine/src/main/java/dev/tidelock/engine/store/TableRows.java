package dev.tidelock.engine.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import dev.tidelock.engine.SpillSpace;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link KeyedStore}'s rows, in the order of their ids, in which most are added. There may be millions, so those lie in one array with gaps. */
public final class TableRows {
    private static final int SPARE_PLACES = 8;

    /** By the highest id that each may have. Those in the array are higher. */
    private final NavigableMap<Long, RowShelf> shelves = new TreeMap<>();

    /** Those that came after a higher id in the array. Only from level 3 on. */
    private final NavigableMap<Long, TableRow> late = new TreeMap<>();

    private long[] ids = {};
    private @Nullable TableRow[] rows = {};
    private int start;
    private int end;
    private int size;
    private int shelvedSize;

    public int size() {
        return size + shelvedSize + late.size();
    }

    public boolean has(long id) {
        TableRow row = ceiling(id);
        return row != null && row.id == id;
    }

    public TableRow get(long id) {
        if (isLate(id)) {
            return requireNonNull(late.get(id));
        }
        RowShelf shelf = shelfOf(id);
        TableRow row = requireNonNull(shelf == null ? rows[search(id)] : shelf.ceiling(id));
        checkArgument(row.id == id, "there is no row %s", id);
        return row;
    }

    /** The first row with at least that id. */
    public @Nullable TableRow ceiling(long id) {
        TableRow inOrder = ceilingInOrder(id);
        Map.Entry<Long, TableRow> other = late.ceilingEntry(id);
        return other == null || (inOrder != null && inOrder.id < other.getKey()) ? inOrder : other.getValue();
    }

    private @Nullable TableRow ceilingInOrder(long id) {
        for (RowShelf shelf : hasShelves() ? shelves.tailMap(id).values() : List.<RowShelf>of()) {
            TableRow row = shelf.ceiling(id);
            if (row != null) {
                return row;
            }
        }
        int found = search(id);
        for (int place = found < 0 ? -found - 1 : found; place < end; place++) {
            if (rows[place] != null) {
                return rows[place];
            }
        }
        return null;
    }

    public Stream<TableRow> stream() {
        return Stream.concat(shelves.values().stream().flatMap(RowShelf::stream), inArray());
    }

    Stream<TableRow> inHeap() {
        return Stream.concat(shelves.values().stream().flatMap(RowShelf::inHeap), inArray());
    }

    public boolean hasShelves() {
        return !shelves.isEmpty();
    }

    TableRows copy() {
        TableRows copy = new TableRows();
        shelves.forEach((lastId, shelf) -> copy.shelves.put(lastId, shelf.copy()));
        copy.shelvedSize = shelvedSize;
        inArray().forEach(copy::put);
        return copy;
    }

    /** Shelves whose rows have changed are written again. */
    void shelve(SpillSpace space) throws IOException {
        for (long lastId : List.copyOf(shelves.keySet())) {
            RowShelf shelf = requireNonNull(shelves.get(lastId));
            if (shelf.inHeap().findAny().isPresent()) {
                Map<Long, RowShelf> again = write(shelf.stream().iterator(), space);
                shelves.remove(lastId);
                shelves.putAll(again);
            }
        }
        if (size >= Shelf.FEWEST) {
            shelves.putAll(write(inArray().iterator(), space));
            shelvedSize += size + late.size();
            late.clear();
            size = 0;
            start = end;
            closeGaps();
        }
    }

    private static Map<Long, RowShelf> write(Iterator<TableRow> rows, SpillSpace space) throws IOException {
        Map<Long, RowShelf> written = new TreeMap<>();
        while (rows.hasNext()) {
            RowShelf shelf = RowShelf.write(rows, space);
            written.put(shelf.lastWrittenId(), shelf);
        }
        return written;
    }

    private @Nullable RowShelf shelfOf(long id) {
        Map.Entry<Long, RowShelf> found = hasShelves() ? shelves.ceilingEntry(id) : null;
        return found == null ? null : found.getValue();
    }

    private boolean isLate(long id) {
        return !late.isEmpty() && late.containsKey(id);
    }

    /** With the late ones, in order. */
    private Stream<TableRow> inArray() {
        Stream<TableRow> inOrder = Arrays.stream(rows, start, end).filter(Objects::nonNull);
        return late.isEmpty()
                ? inOrder
                : Streams.stream(Iterators.mergeSorted(
                        List.of(inOrder.iterator(), late.values().iterator()),
                        Comparator.comparingLong(row -> row.id)));
    }

    /** Returns the row that it replaces. */
    @Nullable
    TableRow put(TableRow row) {
        RowShelf shelf = shelfOf(row.id);
        if (shelf != null) {
            TableRow replaced = shelf.put(row);
            shelvedSize += replaced == null ? 1 : 0;
            return replaced;
        }
        int place = search(row.id);
        if (isLate(row.id) || (place < 0 && -place - 1 != end)) {
            return late.put(row.id, row);
        }
        if (place < 0) {
            if (end == rows.length) {
                closeGaps();
            }
            place = end++;
            ids[place] = row.id;
        }
        TableRow replaced = rows[place];
        rows[place] = row;
        size += replaced == null ? 1 : 0;
        return replaced;
    }

    TableRow remove(long id) {
        if (isLate(id)) {
            return requireNonNull(late.remove(id));
        }
        RowShelf shelf = shelfOf(id);
        if (shelf != null) {
            TableRow removed = requireNonNull(shelf.remove(id));
            shelvedSize--;
            if (shelf.isEmpty()) {
                shelves.remove(shelves.ceilingKey(id));
            }
            return removed;
        }
        int place = search(id);
        TableRow removed = requireNonNull(rows[place]);
        rows[place] = null;
        size--;
        while (start < end && rows[start] == null) {
            start++;
        }
        if (rows.length / 16 > size + SPARE_PLACES) {
            closeGaps();
        }
        return removed;
    }

    /** As {@link Arrays#binarySearch}. Ids usually follow each other, which tells the place at once. */
    private int search(long id) {
        if (start == end || id > ids[end - 1]) {
            return -end - 1;
        }
        int earliest = id <= ids[start] ? start : (int) Math.max(start, end - 1 - (ids[end - 1] - id));
        return ids[earliest] == id ? earliest : Arrays.binarySearch(ids, earliest, end, id);
    }

    private void closeGaps() {
        long[] keptIds = new long[size + size / 2 + SPARE_PLACES];
        @Nullable TableRow[] kept = new TableRow[keptIds.length];
        int count = 0;
        for (int place = start; place < end; place++) {
            if (rows[place] != null) {
                keptIds[count] = ids[place];
                kept[count++] = rows[place];
            }
        }
        ids = keptIds;
        rows = kept;
        start = 0;
        end = count;
    }
}
