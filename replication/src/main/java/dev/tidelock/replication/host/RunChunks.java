package dev.tidelock.replication.host;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterators;
import com.google.common.hash.HashCode;
import dev.tidelock.replication.Chunks;
import dev.tidelock.replication.storage.ChunkStore;
import java.io.IOException;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A run's {@link Chunks}: its {@link ChunkStore}, and the writes that applied records have left to the background. */
final class RunChunks implements Chunks {
    /** Each file takes an fsync, and those that overlap share the file system's commit. */
    private static final int WRITERS = 4;

    private static final int MOST_UNWRITTEN = 2 * WRITERS;

    private final Run run;
    private final ChunkStore store;

    /** Guarded by itself. */
    private final Iterator<Executor> writers;

    /** Their records are in the log until a snapshot has been through {@link #sync}. */
    private final Map<HashCode, Supplier<byte[]>> unwritten = new ConcurrentHashMap<>();

    RunChunks(Run run) {
        this.run = run;
        store = run.storage.chunks();
        writers = Iterators.cycle(Stream.generate(run.setting.environment.workers())
                .limit(WRITERS)
                .toList());
    }

    /** Whether records should wait in the log, until the disk has caught up. */
    boolean isBehind() {
        return unwritten.size() >= MOST_UNWRITTEN;
    }

    @Override
    public void save(HashCode hash, Supplier<byte[]> content) {
        if (!store.renew(hash) && unwritten.putIfAbsent(hash, content) == null) {
            run.offLoop(nextWriter(), () -> {
                write(hash);
                run.post(() -> {});
            });
        }
    }

    private Executor nextWriter() {
        synchronized (writers) {
            return writers.next();
        }
    }

    private void write(HashCode hash) throws IOException {
        Supplier<byte[]> content = unwritten.get(hash);
        if (content != null) {
            checkState(store.put(content.get()).equals(hash), "this copy's chunk %s differs from its leader's", hash);
            unwritten.remove(hash);
        }
    }

    @Override
    public HashCode put(byte[] content) throws IOException {
        return store.put(content);
    }

    @Override
    public boolean link(HashCode hash, Chunks source) throws IOException {
        return source instanceof RunChunks other && store.link(hash, other.store);
    }

    @Override
    public void checkNames() throws IOException {
        store.checkNames();
    }

    @Override
    public void sync() throws IOException {
        for (HashCode hash : List.copyOf(unwritten.keySet())) {
            write(hash);
        }
        store.sync();
    }

    @Override
    public byte[] read(HashCode hash) throws IOException {
        Supplier<byte[]> content = unwritten.get(hash);
        return content == null ? store.read(hash) : content.get();
    }

    @Override
    public List<byte[]> readUnchecked(HashCode hash, List<Range> ranges) throws IOException {
        return store.readUnchecked(hash, ranges);
    }

    @Override
    public List<HashCode> missing(Collection<HashCode> wanted) {
        return wanted.stream()
                .filter(hash -> !unwritten.containsKey(hash) && !store.renew(hash))
                .toList();
    }

    @Override
    public Runnable pin(Collection<HashCode> hashes) {
        return store.pin(hashes);
    }
}
