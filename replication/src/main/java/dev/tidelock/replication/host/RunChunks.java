package dev.tidelock.replication.host;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import dev.tidelock.replication.Chunks;
import dev.tidelock.replication.storage.ChunkStore;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A run's {@link Chunks}: its {@link ChunkStore}, and the writes that applied records have left to the background. */
final class RunChunks implements Chunks {
    /** Each holds a chunk in the heap. */
    private static final int LARGE_WRITERS = 4;

    private final Run run;
    private final ChunkStore store;
    private final Writers small;
    private final Writers large;

    /** Their records are in the log until a snapshot has been through {@link #sync}. */
    private final Map<HashCode, Supplier<byte[]>> unwritten = new ConcurrentHashMap<>();

    RunChunks(Run run) {
        this.run = run;
        store = run.storage.chunks();
        small = new Writers(SMALL_WRITERS);
        large = new Writers(LARGE_WRITERS);
    }

    /** Whether records should wait in the log, until the disk has caught up. */
    boolean isBehind() {
        return small.areBehind() || large.areBehind();
    }

    @Override
    public void save(HashCode hash, long roughBytes, Supplier<byte[]> content) {
        if (!store.renew(hash) && unwritten.putIfAbsent(hash, content) == null) {
            (roughBytes <= SMALL_BYTES ? small : large).start(hash);
        }
    }

    private final class Writers {
        private final List<Executor> executors;
        private final AtomicInteger started = new AtomicInteger();
        private final AtomicInteger waiting = new AtomicInteger();

        Writers(int count) {
            executors = Stream.generate(run.setting.environment.workers())
                    .limit(count)
                    .toList();
        }

        boolean areBehind() {
            return waiting.get() >= 2 * executors.size();
        }

        void start(HashCode hash) {
            waiting.incrementAndGet();
            run.offLoop(executors.get(Math.floorMod(started.getAndIncrement(), executors.size())), () -> {
                write(hash);
                waiting.decrementAndGet();
                run.post(() -> {});
            });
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
        try {
            return store.put(content);
        } catch (IOException e) {
            run.fail(e);
            throw e;
        }
    }

    @Override
    public void putPiece(HashCode hash, Piece piece) throws IOException {
        store.putPiece(hash, piece);
    }

    @Override
    public Piece readPiece(HashCode hash, int offset) throws IOException {
        Supplier<byte[]> content = unwritten.get(hash);
        if (content == null) {
            return store.readPiece(hash, offset);
        }
        byte[] file = content.get();
        return new Piece(offset, ByteString.copyFrom(file, offset, Math.min(PIECE_BYTES, file.length - offset)));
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
