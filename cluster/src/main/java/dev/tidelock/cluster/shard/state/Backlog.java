package dev.tidelock.cluster.shard.state;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Committed records that a copy has yet to apply. Nobody waits for them, and the state that they change has left the
 * processor's caches between one record and the next. Applied many at a time, they fetch it once.
 */
final class Backlog {
    /** What a takeover may have to apply first, which takes a few milliseconds. */
    private static final int MOST_BYTES = 512 << 10;

    /** What a record holds of the heap besides its bytes, which also bounds the number of small ones. */
    private static final int RECORD_BYTES = 1 << 10;

    private final Queue<Runnable> records = new ArrayDeque<>();
    private long bytes;

    /** @param heldBytes what {@code apply} keeps alive */
    void add(long heldBytes, Runnable apply) {
        records.add(apply);
        bytes += RECORD_BYTES + heldBytes;
        if (bytes >= MOST_BYTES) {
            applyAll();
        }
    }

    /** A record that fails stays first, so that the state is never read without it. */
    void applyAll() {
        for (Runnable apply; (apply = records.peek()) != null; records.remove()) {
            apply.run();
        }
        bytes = 0;
    }

    void clear() {
        records.clear();
        bytes = 0;
    }
}
