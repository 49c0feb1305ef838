package dev.tidelock.replication.raft;

import dev.tidelock.replication.storage.Entry;
import java.util.ArrayList;
import java.util.List;

/** The last entries of a log, in memory. */
final class Tail {
    private final List<Entry> entries = new ArrayList<>();
    private long bytes;

    long bytes() {
        return bytes;
    }

    void add(Entry entry) {
        entries.add(entry);
        bytes += entry.weight();
    }

    /** Empty if the first is not here. Otherwise it stops after the entry that reaches {@code maxBytes}. */
    List<Entry> slice(long firstIndex, long lastIndex, long maxBytes) {
        if (entries.isEmpty() || firstIndex < entries.getFirst().index()) {
            return List.of();
        }
        int from = offset(firstIndex);
        int to = from;
        for (long taken = 0; to < offset(lastIndex + 1) && taken < maxBytes; to++) {
            taken += entries.get(to).weight();
        }
        return List.copyOf(entries.subList(from, to));
    }

    void dropFrom(long index) {
        drop(offset(index), entries.size());
    }

    /** Drops the entries through one index, and those through a second as far as it takes to get down to a size. */
    void dropThrough(long unwantedIndex, long spareIndex, long maxBytes) {
        drop(0, offset(unwantedIndex + 1));
        int count = 0;
        for (long left = bytes; left > maxBytes && count < offset(spareIndex + 1); count++) {
            left -= entries.get(count).weight();
        }
        drop(0, count);
    }

    private void drop(int from, int to) {
        if (from < to) {
            List<Entry> dropped = entries.subList(from, to);
            dropped.forEach(entry -> bytes -= entry.weight());
            dropped.clear();
        }
    }

    private int offset(long index) {
        return entries.isEmpty() ? 0 : Math.clamp(index - entries.getFirst().index(), 0, entries.size());
    }
}
