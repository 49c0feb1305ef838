package dev.tidelock.engine.buffer;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the items that all of a part's split buffers have on their way to one shard. A value that a thousand buffers
 * share here becomes a thousand values on the wire.
 */
final class ItemWindow {
    private static final long BYTES = 16L << 20;

    private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
    private long bytes;

    /** If not, the sender is run by a later {@link #offerRoom}. */
    boolean hasRoomFor(Runnable sender) {
        if (bytes >= BYTES) {
            waiting.add(sender);
        }
        return bytes < BYTES;
    }

    void add(long moreBytes) {
        bytes += moreBytes;
    }

    void offerRoom() {
        while (bytes < BYTES && !waiting.isEmpty()) {
            waiting.removeFirst().run();
        }
    }
}
