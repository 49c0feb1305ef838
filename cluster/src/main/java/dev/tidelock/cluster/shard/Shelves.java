package dev.tidelock.cluster.shard;

import com.google.common.annotations.VisibleForTesting;
import dev.tidelock.automaton.Step;
import dev.tidelock.cluster.catalog.Shard;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Bounds the computed values that searches keep. The few that keep most have a shelf each, of the size that a step may
 * compute, and all others share a common one by their bytes. The largest can always go on, so none waits for ever.
 */
final class Shelves {
    private static final int HEAPS_PER_COMMON_SHELF = 16;

    private final int ownShelves;
    private final long commonBytes;
    private final Lock lock = new ReentrantLock(true);
    private final Condition cleared = lock.newCondition();
    private final Map<Object, Long> keptBytes = new HashMap<>();

    Shelves(int ownShelves, long commonBytes) {
        this.ownShelves = ownShelves;
        this.commonBytes = commonBytes;
    }

    /** The common shelf has room for any step that the heap allows. */
    static Shelves forHeap(int ownShelves, long heapBytes) {
        long stepBytes = Math.min(new HeapShare(Shard.COPIES, heapBytes).stepBytes(), Step.MOST_BYTES);
        return new Shelves(ownShelves, Math.max(heapBytes / HEAPS_PER_COMMON_SHELF, stepBytes));
    }

    /** Waits until the search may keep so much in all. */
    void keep(Object search, long bytes) {
        lock.lock();
        try {
            while (!fits(search, bytes)) {
                cleared.awaitUninterruptibly();
            }
            keptBytes.put(search, bytes);
        } finally {
            lock.unlock();
        }
    }

    void clear(Object search) {
        lock.lock();
        try {
            keptBytes.remove(search);
            cleared.signalAll();
        } finally {
            lock.unlock();
        }
    }

    @VisibleForTesting
    boolean fits(Object search, long bytes) {
        Map<Object, Long> wanted = new HashMap<>(keptBytes);
        wanted.put(search, bytes);
        return wanted.values().stream()
                        .sorted(Comparator.reverseOrder())
                        .skip(ownShelves)
                        .mapToLong(Long::longValue)
                        .sum()
                <= commonBytes;
    }
}
