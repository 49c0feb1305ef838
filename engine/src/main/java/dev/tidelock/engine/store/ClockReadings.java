package dev.tidelock.engine.store;

import com.google.common.collect.ImmutableSortedMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * When one copy heard of the times that a keyed buffer logged. Besides the last, it keeps those after which the buffer's clock fell behind
 * the server's own, as it does a little at each change of leader. None is saved, but a leader saves the {@link Effect.Arrears} that follow.
 */
public final class ClockReadings {
    /** A longer loss was an outage. It stays lost, since clients may need as long to return. */
    public static final long OUTAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int MOST = 32;

    /**
     * The buffer's clock had reached {@code timeNanos} by {@code heardNanos} on this server's.
     *
     * @param outagesNanos all that this copy had seen by then
     * @param saved the arrears that were saved then
     */
    private record Reading(long timeNanos, long heardNanos, long outagesNanos, Map<Long, Long> saved) {
        /** It grows as the buffer's clock falls behind, but for outages. Only differences have a meaning. */
        long lagNanos() {
            return heardNanos - timeNanos - outagesNanos;
        }

        long lossUntil(long laterTimeNanos, long laterHeardNanos) {
            return (laterHeardNanos - heardNanos) - (laterTimeNanos - timeNanos);
        }
    }

    private final List<Reading> readings = new ArrayList<>(0);

    public OptionalLong lastHeardNanos() {
        return readings.isEmpty() ? OptionalLong.empty() : OptionalLong.of(readings.getLast().heardNanos);
    }

    /** Those of a clock that goes on from the last reading. Each reading shows what was saved before it, and what was lost after it. */
    public ImmutableSortedMap<Long, Long> arrears() {
        NavigableMap<Long, Long> shown = new TreeMap<>();
        for (Reading reading : readings) {
            long afterNanos = readings.getLast().lagNanos() - reading.lagNanos();
            shown.merge(reading.timeNanos, afterNanos, Math::max);
            reading.saved.forEach((time, beforeNanos) -> shown.merge(time, beforeNanos + afterNanos, Math::max));
        }
        List<Map.Entry<Long, Long>> steps = new ArrayList<>();
        for (Map.Entry<Long, Long> step : shown.descendingMap().entrySet()) {
            if (step.getValue() > (steps.isEmpty() ? 0 : steps.getFirst().getValue())) {
                steps.addFirst(step);
                thin(steps, Map.Entry::getValue);
            }
        }
        return ImmutableSortedMap.copyOf(steps);
    }

    boolean hasAnyBefore(long timeNanos) {
        return !readings.isEmpty() && readings.getFirst().timeNanos < timeNanos;
    }

    void add(long timeNanos, long heardNanos, Map<Long, Long> saved) {
        while (!readings.isEmpty()
                && (readings.getLast().timeNanos > timeNanos
                        || readings.getLast().lossUntil(timeNanos, heardNanos) <= 0)) {
            readings.removeLast();
        }
        long outagesNanos = 0;
        if (!readings.isEmpty()) {
            long lossNanos = readings.getLast().lossUntil(timeNanos, heardNanos);
            outagesNanos = readings.getLast().outagesNanos + (lossNanos > OUTAGE_NANOS ? lossNanos : 0);
        }
        readings.add(new Reading(timeNanos, heardNanos, outagesNanos, saved));
        thin(readings, Reading::lagNanos);
    }

    void copyFrom(ClockReadings other) {
        clear();
        readings.addAll(other.readings);
    }

    void clear() {
        readings.clear();
    }

    /** Drops the step whose waits lose least by counting from the next. */
    private static <T> void thin(List<T> steps, ToLongFunction<T> nanos) {
        if (steps.size() > MOST) {
            int least = 0;
            long leastNanos = Long.MAX_VALUE;
            for (int index = 0; index < MOST; index++) {
                long gapNanos = Math.abs(nanos.applyAsLong(steps.get(index + 1)) - nanos.applyAsLong(steps.get(index)));
                least = gapNanos < leastNanos ? index : least;
                leastNanos = Math.min(leastNanos, gapNanos);
            }
            steps.remove(least);
        }
    }
}
