package dev.tidelock.engine.store;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.HistoryReader.Place;
import dev.tidelock.model.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive steps of one part's history, which lie in one chunk together with their values. It refers to nothing else, so it stays
 * valid in any part.
 *
 * @param sealedNanos by its history's {@linkplain Effect.HistoryClock clock}, a time after its last step
 * @param keepMillis it goes so long after that
 * @param looseIndex null once its index lies in a chunk
 * @param sealedIndex null until then
 */
public record HistoryBlock(
        Chunk chunk,
        Bounds bounds,
        long sealedNanos,
        long keepMillis,
        @Nullable Value looseIndex,
        ChunkIo.@Nullable Place sealedIndex) {
    /** What a leader's two stores and its host keep for each. */
    public static final int HEAP_BYTES = 480;

    /**
     * What a search knows of a block without reading anything.
     *
     * @param firstTime as in {@link Place}. Its steps before that have been trimmed.
     * @param leastStep the steps whose ids are not from this to {@code mostStep} are in its index
     * @param fields a hash of the fields whose keys are in its index
     * @param firstMillis the earliest time of day of its steps. Any before that have been trimmed.
     */
    public record Bounds(
            long firstTime,
            long lastTime,
            long leastStep,
            long mostStep,
            int fields,
            long firstMillis,
            long lastMillis) {
        /** Of steps whose places tell their times of day. */
        public Bounds(long firstTime, long lastTime, long leastStep, long mostStep, int fields) {
            this(firstTime, lastTime, leastStep, mostStep, fields, Place.millisOf(firstTime), Place.millisOf(lastTime));
        }

        public Bounds dated(long first, long last) {
            return new Bounds(firstTime, lastTime, leastStep, mostStep, fields, first, last);
        }

        /** Without the steps before either of these. */
        public Bounds from(long time, long millis) {
            return new Bounds(
                    Math.max(firstTime, time),
                    lastTime,
                    leastStep,
                    mostStep,
                    fields,
                    Math.max(firstMillis, millis),
                    lastMillis);
        }

        /** Whether any step is before that {@link Place#time}, by its place or by its time of day. */
        public boolean beginsBefore(long time) {
            return firstTime < time || firstMillis < Place.millisOf(time);
        }

        public boolean endsBefore(long time) {
            return lastTime < time || lastMillis < Place.millisOf(time);
        }

        /** Only from level 4 on. */
        boolean hasOwnDates() {
            return firstMillis != Place.millisOf(firstTime) || lastMillis != Place.millisOf(lastTime);
        }
    }

    public List<Chunk> chunks() {
        return sealedIndex == null ? List.of(chunk) : List.of(chunk, sealedIndex.chunk());
    }

    public boolean isDueAt(long clockNanos) {
        return (clockNanos - sealedNanos) / 1_000_000 >= keepMillis;
    }

    HistoryBlock indexedAt(ChunkIo.Place place) {
        return new HistoryBlock(chunk, bounds, sealedNanos, keepMillis, null, place);
    }

    HistoryBlock trimmedTo(long time) {
        Bounds rest = bounds.from(time, Place.millisOf(time));
        return new HistoryBlock(chunk, rest, sealedNanos, keepMillis, looseIndex, sealedIndex);
    }

    HistoryBlock retimed(long otherSealedNanos, long otherKeepMillis) {
        return new HistoryBlock(chunk, bounds, otherSealedNanos, otherKeepMillis, looseIndex, sealedIndex);
    }
}
