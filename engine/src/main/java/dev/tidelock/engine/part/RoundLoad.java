package dev.tidelock.engine.part;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The values that all undecided rounds of one shard hold. No budget counts them until their steps have happened. Past half
 * of the limit, only parts that hold little go on, so that those whose neighbours are silent do not stop the rest.
 */
public final class RoundLoad {
    private static final long PART_BYTES = 16L << 20;
    private static final long LITTLE_BYTES = 256 << 10;

    private final Set<Share> heldBack = new LinkedHashSet<>(0);
    private long limitBytes = Long.MAX_VALUE;
    private long bytes;

    void limit(long newLimitBytes) {
        limitBytes = Math.max(2 * PART_BYTES, newLimitBytes);
        wake();
    }

    private void wake() {
        if (!heldBack.isEmpty() && bytes < limitBytes) {
            heldBack.stream().filter(Share::isOpen).toList().forEach(Share::wake);
        }
    }

    /** One part's. */
    public final class Share {
        private final Set<Runnable> waiting = new LinkedHashSet<>(0);
        private long ownBytes;
        private boolean closed;

        /** If not, {@code whenRoom} runs once there is. */
        public boolean hasRoom(Runnable whenRoom) {
            boolean open = isOpen();
            if (!open) {
                waiting.add(whenRoom);
                heldBack.add(this);
            }
            return open;
        }

        public void add(long moreBytes) {
            if (closed) {
                return;
            }
            ownBytes += moreBytes;
            bytes += moreBytes;
            if (moreBytes < 0) {
                RoundLoad.this.wake();
            }
        }

        void close() {
            heldBack.remove(this);
            add(-ownBytes);
            closed = true;
        }

        private boolean isOpen() {
            return ownBytes < PART_BYTES && bytes < (ownBytes < LITTLE_BYTES ? limitBytes : limitBytes / 2);
        }

        private void wake() {
            heldBack.remove(this);
            List<Runnable> due = List.copyOf(waiting);
            waiting.clear();
            due.forEach(Runnable::run);
        }
    }
}
