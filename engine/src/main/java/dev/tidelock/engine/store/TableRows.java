package dev.tidelock.engine.store;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link KeyedStore}'s rows, in the order of their ids, in which they must also be added. There may be millions, so they lie in one array with gaps. */
public final class TableRows {
    private static final int SPARE_PLACES = 8;

    private long[] ids = {};
    private @Nullable TableRow[] rows = {};
    private int start;
    private int end;
    private int size;

    public int size() {
        return size;
    }

    public TableRow get(long id) {
        return requireNonNull(rows[search(id)]);
    }

    /** The first row with at least that id. */
    public @Nullable TableRow ceiling(long id) {
        int found = search(id);
        for (int place = found < 0 ? -found - 1 : found; place < end; place++) {
            if (rows[place] != null) {
                return rows[place];
            }
        }
        return null;
    }

    public Stream<TableRow> stream() {
        return Arrays.stream(rows, start, end).filter(Objects::nonNull);
    }

    /** Returns the row that it replaces. */
    @Nullable
    TableRow put(TableRow row) {
        int place = search(row.id);
        if (place < 0) {
            checkArgument(-place - 1 == end, "row %s is added out of order", row.id);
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
        int earliest = (int) Math.max(start, end - 1 - (ids[end - 1] - id));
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
