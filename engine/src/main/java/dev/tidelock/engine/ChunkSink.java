package dev.tidelock.engine;

import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** Where a copy's {@link ShardState} puts the items that a committed record seals. */
public interface ChunkSink {
    /** For a shard whose leaders all have {@link ChunkIo#NONE}. */
    ChunkSink NONE = new ChunkSink() {
        @Override
        public void save(Chunk chunk, List<Value> items) {
            throw new IllegalStateException("this copy has no place for the chunk " + chunk.hash());
        }

        @Override
        public void sync(Set<Chunk> chunks) throws IOException {
            if (!chunks.isEmpty()) {
                throw new IOException("this copy has no place for chunks");
            }
        }
    };

    /** Must not wait for the disk. The state drops the items, so the sink keeps them until they are written. */
    void save(Chunk chunk, List<Value> items);

    /** Returns once all of these would survive a power cut. The thread that writes a snapshot calls it first. */
    void sync(Set<Chunk> chunks) throws IOException;
}
