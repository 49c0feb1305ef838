package dev.tidelock.engine.store;

import dev.tidelock.engine.Opening;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;

/**
 * By when each generation of a shard's clients had surely begun: when this copy first held it, on this server's clock. So
 * a leader can tell a request's age from that of a generation which an earlier leader began. It is not saved.
 */
public final class Births {
    private static final int KEPT = 4096;

    /** Until it is dated, a generation is newer than any request. */
    private static final long UNDATED = Long.MAX_VALUE;

    private final SequencedMap<Long, Long> latest = new LinkedHashMap<>(0);

    private final Set<Long> own = new HashSet<>(0);

    /** Stands for all that are no longer among the latest. */
    private long earlierNanos = Long.MIN_VALUE;

    private boolean dated = true;

    public long of(long generation) {
        return latest.getOrDefault(generation, earlierNanos);
    }

    /** Of a generation that this copy has held. */
    public OptionalLong dateOf(long generation) {
        long nanos = of(generation);
        return nanos == UNDATED || nanos == Long.MIN_VALUE ? OptionalLong.empty() : OptionalLong.of(nanos);
    }

    public boolean isAmongLatest(long generation) {
        return latest.containsKey(generation);
    }

    /** This leader begins the generation, so no other copy can have held it sooner. */
    public void noteOwn(long generation) {
        note(generation);
        own.add(generation);
    }

    public boolean isOwn(long generation) {
        return own.contains(generation);
    }

    /** All that this copy holds had begun by this time. */
    public void date(long nanos) {
        if (dated) {
            return;
        }
        dated = true;
        earlierNanos = earlierNanos == UNDATED ? nanos : earlierNanos;
        for (Map.Entry<Long, Long> birth : latest.reversed().entrySet()) {
            if (birth.getValue() != UNDATED) {
                break;
            }
            birth.setValue(nanos);
        }
    }

    void note(long generation) {
        if (generation != Opening.FIRST_GENERATION && latest.putIfAbsent(generation, UNDATED) == null) {
            dated = false;
            if (latest.size() > KEPT) {
                Map.Entry<Long, Long> oldest = latest.pollFirstEntry();
                own.remove(oldest.getKey());
                earlierNanos = Math.max(earlierNanos, oldest.getValue());
            }
        }
    }

    void replaceWith(Births other) {
        latest.clear();
        latest.putAll(other.latest);
        earlierNanos = other.earlierNanos;
        dated = other.dated;
    }
}
