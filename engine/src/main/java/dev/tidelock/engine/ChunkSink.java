package dev.tidelock.engine;

import dev.tidelock.model.Value;
import java.util.List;

/** Where a copy's {@link ShardState} puts the items that a committed record seals. */
public interface ChunkSink {
    /** For a shard whose leaders all have {@link ChunkIo#NONE}. */
    ChunkSink NONE = (chunk, _) -> {
        throw new IllegalStateException("this copy has no place for the chunk " + chunk.hash());
    };

    /** Must not wait for the disk. The state drops the items, so the sink keeps them until they are written, which is before a snapshot is saved. */
    void save(Chunk chunk, List<Value> items);

    /** Waits for the disk. It is for converting what an earlier release stored, which may be far more than fits the heap. */
    default void saveNow(Chunk chunk, List<Value> items) {
        save(chunk, items);
    }
}
