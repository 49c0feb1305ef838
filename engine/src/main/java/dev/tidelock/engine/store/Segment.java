package dev.tidelock.engine.store;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Chunk;
import dev.tidelock.model.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive {@link Items} before the tail. They are either <i>loose</i>, which means in every copy's heap and in snapshots, or
 * a range of a chunk. Only a leader loads a chunk's items, and that is no change of durable state.
 */
public final class Segment {
    /** What a leader's two stores and its host keep for each one that is not loaded. */
    public static final int HEAP_BYTES = 400;

    /** It starts at the first item that is left. Of a chunk it has only the first ones, or none. */
    final ValueRing values;

    final long end;

    /** The number that the chunk's first item has, or would have, in this buffer. */
    final long origin;

    /** Of the items in {@link #values}. */
    long loadedBytes;

    private final @Nullable Chunk chunk;

    Segment(long start, long end, long origin, @Nullable Chunk chunk) {
        this.values = new ValueRing(start);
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

    public long end() {
        return end;
    }

    public long origin() {
        return origin;
    }

    public long loadedEnd() {
        return values.end();
    }

    public long loadedBytes() {
        return loadedBytes;
    }

    /** What all of its chunk takes of the heap while it is read. */
    public long chunkHeapBytes() {
        return heapBytesOf(chunk());
    }

    public static long heapBytesOf(Chunk chunk) {
        return chunk.itemBytes() + chunk.count() * Items.OVERHEAD_BYTES;
    }

    /** Its own items among all those of its chunk. */
    public List<Value> ownOf(List<Value> all) {
        return all.subList(Math.toIntExact(start() - origin), Math.toIntExact(end - origin));
    }

    /** Of one that is not loose. */
    public Chunk chunk() {
        return requireNonNull(chunk);
    }

    boolean isLoose() {
        return chunk == null;
    }
}
