package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkSink;
import dev.tidelock.engine.store.ChunkFormat;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Every chunk that any leader has written. All shards share them, so neither copying nor deleting is simulated. */
final class ChunkFiles implements ChunkSink {
    private final Map<Chunk, byte[]> files = new HashMap<>();

    Chunk write(List<Value> items) {
        byte[] file = ChunkFormat.encode(items);
        Chunk chunk = ChunkFormat.describe(items, file);
        files.put(chunk, file);
        return chunk;
    }

    List<Value> read(Chunk chunk) {
        try {
            return ChunkFormat.decode(requireNonNull(files.get(chunk)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean has(Chunk chunk) {
        return files.containsKey(chunk);
    }

    void keepOnly(Set<Chunk> listed) {
        files.keySet().retainAll(listed);
    }

    /** Whether it is loose or sealed. */
    Value item(Items items, long index) {
        return describe(items, index) instanceof Effect.AppendChunk sealed
                ? read(sealed.chunk()).get(sealed.skip())
                : items.at(index);
    }

    /** The effect that would append that item. */
    static Effect describe(Items items, long index) {
        return items.describe(0, index, index + 1).iterator().next();
    }

    @Override
    public void save(Chunk chunk, List<Value> items) {
        checkState(read(chunk).equals(items), "a copy seals %s, and its leader other items", items);
    }

    void checkWritten(Set<Chunk> chunks) {
        checkState(files.keySet().containsAll(chunks), "a snapshot lists a chunk that was never written");
    }
}
