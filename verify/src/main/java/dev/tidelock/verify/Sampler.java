package dev.tidelock.verify;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tidelock.verify.meaning.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Keeps whole records of all operations whose key hashes below a threshold, which falls as the run goes on. Processes
 * thus pick the same keys without talking, and a short run is kept in full. Thread-safe.
 */
final class Sampler {
    /** One operation. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Sighting(int port, long id, Outcome outcome, long step, long sentNs, long answeredNs) {}

    /** All operations whose key has a {@link #rank} of at most {@code threshold}. */
    record Sample(long threshold, List<Sighting> sightings) {}

    private final ToLongFunction<Sighting> key;
    private final int limit;
    private final List<Sighting> sightings = new ArrayList<>();
    private volatile long threshold = Long.MAX_VALUE;

    Sampler(ToLongFunction<Sighting> key, int limit) {
        this.key = key;
        this.limit = limit;
    }

    static long rank(long key) {
        return Values.mix(~key) >>> 1;
    }

    boolean wants(long key) {
        return rank(key) <= threshold;
    }

    synchronized void add(Sighting sighting) {
        if (wants(key.applyAsLong(sighting))) {
            sightings.add(sighting);
            threshold = thin(sightings, threshold, limit);
        }
    }

    synchronized Sample sample(int size) {
        List<Sighting> kept = new ArrayList<>(sightings);
        return new Sample(thin(kept, threshold, size), kept);
    }

    private long thin(List<Sighting> kept, long from, int size) {
        long lowered = from;
        while (kept.size() > size) {
            long bound = (lowered - 1) >> 1;
            kept.removeIf(sighting -> rank(key.applyAsLong(sighting)) > bound);
            lowered = bound;
        }
        return lowered;
    }
}
