package dev.tidelock.cluster.shard;

import static com.google.common.base.Preconditions.checkState;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.ChunkSink;
import dev.tidelock.engine.store.ChunkFormat;
import dev.tidelock.model.Value;
import dev.tidelock.replication.storage.ChunkStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins one copy's state, and its engine while it leads, to its {@link ChunkStore}. Workers encode, hash and wait for the disk. */
final class CopyChunks implements ChunkSink {
    private static final Logger LOG = LoggerFactory.getLogger(CopyChunks.class);

    private interface Work<T> {
        T run() throws IOException;
    }

    private final ChunkStore store;
    private final Executor workers;

    /** What the state has sealed and the disk lacks. The log has it too, until a snapshot has been through {@link #sync}. */
    private final Map<Chunk, List<Value>> unwritten = new ConcurrentHashMap<>();

    CopyChunks(ChunkStore store, Executor workers) {
        this.store = store;
        this.workers = workers;
    }

    @Override
    public void save(Chunk chunk, List<Value> items) {
        if (!store.renew(chunk.hash()) && unwritten.putIfAbsent(chunk, items) == null) {
            start(() -> flush(chunk), Runnable::run, _ -> {}, () -> {});
        }
    }

    @Override
    public void sync(Set<Chunk> chunks) throws IOException {
        for (Chunk chunk : List.copyOf(unwritten.keySet())) {
            var _ = flush(chunk);
        }
        store.sync(chunks.stream().map(Chunk::hash).toList());
    }

    /** @param inputs runs the answers on the engine's thread */
    ChunkIo forEngine(Executor inputs, LongSupplier headBytes) {
        return new ChunkIo() {
            @Override
            public long headBytes() {
                return headBytes.getAsLong();
            }

            @Override
            public void write(List<Value> items, Consumer<Chunk> written, Runnable failed) {
                start(() -> put(items), inputs, written, failed);
            }

            @Override
            public void read(Chunk chunk, Consumer<List<Value>> loaded, Runnable failed) {
                start(() -> load(chunk), inputs, loaded, failed);
            }
        };
    }

    private Chunk put(List<Value> items) throws IOException {
        return Chunk.of(store.put(ChunkFormat.encode(items)), items);
    }

    /** Returns whether it was still unwritten. */
    private boolean flush(Chunk chunk) throws IOException {
        List<Value> items = unwritten.get(chunk);
        if (items != null) {
            checkState(put(items).equals(chunk), "this copy has other items for %s than its leader had", chunk);
            unwritten.remove(chunk);
        }
        return items != null;
    }

    private List<Value> load(Chunk chunk) throws IOException {
        List<Value> items = unwritten.get(chunk);
        return items == null ? ChunkFormat.decode(store.read(chunk.hash())) : items;
    }

    private <T> void start(Work<T> work, Executor answers, Consumer<T> succeeded, Runnable failed) {
        workers.execute(() -> {
            try {
                T result = work.run();
                answers.execute(() -> succeeded.accept(result));
            } catch (IOException e) {
                LOG.warn("Cannot read or write a part of a backlog: {}", e.getMessage());
                answers.execute(failed);
            }
        });
    }
}
