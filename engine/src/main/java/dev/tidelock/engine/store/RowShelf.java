package dev.tidelock.engine.store;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tidelock.engine.SpillSpace;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a {@link Shelf} is for items: some of the {@link TableRows}, as they were written to the {@link SpillSpace}, and their changes since. */
final class RowShelf {
    /** Rows are read in any order, so each read must cost little. */
    private static final int WRITTEN_BYTES = 8 << 10;

    private final List<TableRow> written;
    private final int count;

    /** The places of the written rows that have been removed or replaced. */
    private final BitSet outdated = new BitSet();

    private final NavigableMap<Long, TableRow> newer = new TreeMap<>();

    private RowShelf(List<TableRow> written, int count) {
        this.written = written;
        this.count = count;
    }

    /** Takes the next rows, at least one. */
    static RowShelf write(Iterator<TableRow> rows, SpillSpace space) throws IOException {
        RecordWriter record = RecordWriter.forSeries();
        int count = 0;
        for (; rows.hasNext() && record.size() < WRITTEN_BYTES; count++) {
            record.write(new Effect.Row(0, rows.next(), 0));
        }
        Supplier<ByteString> file = Shelf.keep(record.finish(), space);
        return new RowShelf(new Rebuilt<>(() -> read(file.get())), count);
    }

    RowShelf copy() {
        RowShelf copy = new RowShelf(written, count);
        copy.outdated.or(outdated);
        copy.newer.putAll(newer);
        return copy;
    }

    long lastWrittenId() {
        return written.getLast().id;
    }

    boolean isEmpty() {
        return newer.isEmpty() && outdated.cardinality() == count;
    }

    Stream<TableRow> inHeap() {
        return newer.values().stream();
    }

    Stream<TableRow> stream() {
        Stream<TableRow> unchanged =
                IntStream.range(0, count).filter(place -> !outdated.get(place)).mapToObj(written::get);
        return Stream.concat(unchanged, inHeap()).sorted(Comparator.comparingLong(row -> row.id));
    }

    @Nullable
    TableRow ceiling(long id) {
        int found = search(id);
        int place = outdated.nextClearBit(found < 0 ? -found - 1 : found);
        TableRow unchanged = place < count ? written.get(place) : null;
        Map.Entry<Long, TableRow> changed = newer.ceilingEntry(id);
        return changed == null || (unchanged != null && unchanged.id < changed.getKey())
                ? unchanged
                : changed.getValue();
    }

    /** Returns the row that it replaces. */
    @Nullable
    TableRow put(TableRow row) {
        TableRow replaced = remove(row.id);
        newer.put(row.id, row);
        return replaced;
    }

    @Nullable
    TableRow remove(long id) {
        int place = search(id);
        if (place < 0 || outdated.get(place)) {
            return newer.remove(id);
        }
        outdated.set(place);
        return written.get(place);
    }

    private int search(long id) {
        return Collections.binarySearch(Lists.transform(written, row -> row.id), id);
    }

    private static List<TableRow> read(ByteString record) {
        List<TableRow> rows = new ArrayList<>();
        RecordReader.read(record, effect -> rows.add(((Effect.Row) effect).row()));
        return rows;
    }
}
