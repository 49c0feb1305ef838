package dev.tidelock.engine.keyed;

import com.google.common.hash.Hashing;
import dev.tidelock.engine.store.TableRow;
import dev.tidelock.engine.store.TableRows;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds rows by their keys at nine bytes each, for a table that does not fit the heap. A key's rows are {@linkplain #take taken} out of
 * it together, before any of them changes its marks or leaves.
 */
final class ShelvedKeys {
    private final TableRows rows;

    /** For other threads. */
    private final TableRows unchanging;

    private final long firstId;

    /** The bits of an entry that have its row's id, counted from the first. The others have a hash of its key. */
    private final long idMask;

    private final long[] entries;
    private final boolean[] taken;
    private int size;

    /** The keys of the rows {@linkplain TableRows#inHeap in the heap} must be taken before any {@link #ends} are asked for. */
    ShelvedKeys(TableRows rows, long nextId, Predicate<TableRow> wanted) {
        this.rows = rows;
        unchanging = rows.onDisk();
        TableRow first = rows.ceiling(0);
        firstId = first == null ? nextId : first.id;
        idMask = -1L >>> Long.numberOfLeadingZeros(nextId - firstId + 1);
        entries = rows.stream()
                .filter(wanted)
                .mapToLong(row -> hash(row.key) | (row.id - firstId))
                .toArray();
        Arrays.sort(entries);
        taken = new boolean[entries.length];
        size = entries.length;
    }

    int size() {
        return size;
    }

    /** Gives the key's rows, oldest first, and forgets them. */
    void take(String key, Consumer<TableRow> out) {
        long hash = hash(key);
        for (int place = placeOf(hash), end = placeOf(hash | idMask); place < end; place++) {
            TableRow row = taken[place] ? null : rows.get(idAt(place));
            if (row != null && row.key.equals(key)) {
                taken[place] = true;
                size--;
                out.accept(row);
            }
        }
    }

    /** The key's oldest row and its newest, if those differ. Any thread may ask. */
    List<TableRow> ends(String key) {
        int start = placeOf(hash(key));
        int end = placeOf(hash(key) | idMask);
        return Stream.concat(
                        first(key, IntStream.range(start, end)),
                        first(key, IntStream.range(start, end).map(place -> end - 1 - (place - start))))
                .distinct()
                .toList();
    }

    private Stream<TableRow> first(String key, IntStream places) {
        return places
                .filter(place -> !taken[place])
                .mapToObj(place -> unchanging.get(idAt(place)))
                .filter(row -> row.key.equals(key))
                .findFirst()
                .stream();
    }

    private long idAt(int place) {
        return firstId + (entries[place] & idMask);
    }

    private int placeOf(long entry) {
        int found = Arrays.binarySearch(entries, entry);
        return found < 0 ? -found - 1 : found;
    }

    private long hash(String key) {
        return Hashing.murmur3_128().hashUnencodedChars(key).asLong() & ~idMask;
    }
}
