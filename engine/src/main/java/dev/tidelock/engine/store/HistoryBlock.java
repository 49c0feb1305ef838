package dev.tidelock.engine.store;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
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
     * @param firstTime as in {@link dev.tidelock.engine.HistoryReader.Place}. Its steps before that have been trimmed.
     * @param leastStep the steps whose ids are not from this to {@code mostStep} are in its index
     * @param fields a hash of the fields whose keys are in its index
     */
    public record Bounds(long firstTime, long lastTime, long leastStep, long mostStep, int fields) {}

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
        var rest = new Bounds(time, bounds.lastTime, bounds.leastStep, bounds.mostStep, bounds.fields);
        return new HistoryBlock(chunk, rest, sealedNanos, keepMillis, looseIndex, sealedIndex);
    }

    HistoryBlock retimed(long otherSealedNanos, long otherKeepMillis) {
        return new HistoryBlock(chunk, bounds, otherSealedNanos, otherKeepMillis, looseIndex, sealedIndex);
    }
}
