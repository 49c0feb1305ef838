package dev.tidelock.engine.store;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Chunk;
import dev.tidelock.model.Value;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive {@link Items} before the tail. They are either <i>loose</i>, which means in every copy's heap and in snapshots, or
 * a range of a chunk. Only a leader loads a chunk's items, and that is no change of durable state.
 */
public final class Segment {
    /** It starts at the first item that is left. It is empty unless it has all of them. */
    final Ring<Value> values;

    final long end;

    /** The number that the chunk's first item has, or would have, in this buffer. */
    final long origin;

    /** Of the items in {@link #values}. */
    long loadedBytes;

    private final @Nullable Chunk chunk;

    Segment(long start, long end, long origin, @Nullable Chunk chunk) {
        this.values = new Ring<>(start);
        this.end = end;
        this.origin = origin;
        this.chunk = chunk;
    }

    public long start() {
        return values.start();
    }

    /** Also true once all its items have left. */
    public boolean isLoaded() {
        return values.end() == end;
    }

    /** What it takes of the heap, or at most will when it is loaded. */
    public long heapBytes() {
        return isLoaded() ? loadedBytes : chunk().itemBytes() + chunk().count() * Items.OVERHEAD_BYTES;
    }

    /** Of one that is not loose. */
    public Chunk chunk() {
        return requireNonNull(chunk);
    }

    boolean isLoose() {
        return chunk == null;
    }
}
