package dev.tidelock.engine.keyed;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of indexes that may lie far apart. Those that lie close together take a bit or so each. */
final class SparseIndexes {
    private final NavigableMap<Long, Long> words = new TreeMap<>();

    void set(long index, boolean member) {
        words.compute(Math.floorDiv(index, Long.SIZE), (_, old) -> {
            long before = old == null ? 0 : old;
            long bits = member ? before | bit(index) : before & ~bit(index);
            return bits == 0 ? null : bits;
        });
    }

    boolean contains(long index) {
        return (words.getOrDefault(Math.floorDiv(index, Long.SIZE), 0L) & bit(index)) != 0;
    }

    /** {@link Long#MAX_VALUE} if it is empty. */
    long first() {
        Map.Entry<Long, Long> word = words.firstEntry();
        return word == null ? Long.MAX_VALUE : word.getKey() * Long.SIZE + Long.numberOfTrailingZeros(word.getValue());
    }

    private static long bit(long index) {
        return 1L << Math.floorMod(index, Long.SIZE);
    }
}
