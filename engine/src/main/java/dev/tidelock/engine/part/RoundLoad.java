package dev.tidelock.engine.part;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The values that all undecided rounds of one part hold. No budget counts them until their steps have happened. */
public final class RoundLoad {
    private static final long MOST_BYTES = 16L << 20;

    private final Set<Runnable> waiting = new LinkedHashSet<>(0);
    private long bytes;

    /** If not, {@code whenRoom} runs once there is. */
    public boolean hasRoom(Runnable whenRoom) {
        if (bytes >= MOST_BYTES) {
            waiting.add(whenRoom);
        }
        return bytes < MOST_BYTES;
    }

    public void add(long moreBytes) {
        bytes += moreBytes;
        if (bytes < MOST_BYTES && !waiting.isEmpty()) {
            List<Runnable> due = List.copyOf(waiting);
            waiting.clear();
            due.forEach(Runnable::run);
        }
    }
}
