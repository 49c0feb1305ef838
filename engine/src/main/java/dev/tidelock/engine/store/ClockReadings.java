package dev.tidelock.engine.store;

import java.util.ArrayList;
import java.util.List;

/**
 * When one copy heard of the times that a keyed buffer logged. Besides the last, it keeps those after which the buffer's clock fell behind
 * the server's own, as it does a little at each change of leader. None is saved.
 */
public final class ClockReadings {
    private static final int MOST = 32;

    /** The buffer's clock had reached {@code timeNanos} by {@code heardNanos} on this server's. */
    public record Reading(long timeNanos, long heardNanos) {
        /** By how much the buffer's clock has fallen behind between this reading and a later one. */
        public long lossNanos(Reading later) {
            return (later.heardNanos - heardNanos) - (later.timeNanos - timeNanos);
        }
    }

    private final List<Reading> readings = new ArrayList<>(0);

    /** Oldest first. */
    public List<Reading> all() {
        return List.copyOf(readings);
    }

    void add(Reading next) {
        while (!readings.isEmpty()
                && (readings.getLast().timeNanos > next.timeNanos
                        || readings.getLast().lossNanos(next) <= 0)) {
            readings.removeLast();
        }
        readings.add(next);
        if (readings.size() > MOST) {
            int least = 0;
            for (int index = 1; index < MOST; index++) {
                least = lossAfter(index) < lossAfter(least) ? index : least;
            }
            readings.remove(least);
        }
    }

    void clear() {
        readings.clear();
    }

    private long lossAfter(int index) {
        return readings.get(index).lossNanos(readings.get(index + 1));
    }
}
