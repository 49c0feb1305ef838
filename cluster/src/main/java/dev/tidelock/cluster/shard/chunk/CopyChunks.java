package dev.tidelock.cluster.shard.chunk;

import com.google.common.hash.HashCode;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.ChunkSink;
import dev.tidelock.engine.store.ChunkFormat;
import dev.tidelock.model.Value;
import dev.tidelock.net.environment.Time;
import dev.tidelock.replication.Chunks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins one copy's state, and its engine while it leads, to its {@link Chunks}. Workers encode, hash and wait for the disk. */
public final class CopyChunks implements ChunkSink {
    private static final Logger LOG = LoggerFactory.getLogger(CopyChunks.class);

    /** The engine tries again as soon as it hears of a failure, and a read may ask every server. */
    private static final Executor AFTER_A_PAUSE = task -> Time.after(Duration.ofSeconds(1), task);

    /** Gets a chunk from another server. It blocks, and fails with a {@link ClusterException}. */
    public interface Remote {
        byte[] fetch(HashCode hash);
    }

    /** See {@link dev.tidelock.replication.StateMachine#gather}. */
    public interface Gatherer {
        CompletableFuture<Boolean> gather(List<HashCode> missing, long index);
    }

    private interface Work<T> {
        T run() throws IOException;
    }

    private final Remote remote;
    private final Gatherer gatherer;
    private final Executor writers = DiskThreads.named("chunk-write");
    private final Executor smallWriters = DiskThreads.named("chunk-write-small", Chunks.SMALL_WRITERS);
    private final Executor readers = DiskThreads.named("chunk-read");
    private final ItemReader itemReader =
            new ItemReader((hash, ranges) -> files().readUnchecked(hash, ranges), this::readOrFetch);
    private final AtomicLong restores = new AtomicLong();
    private final Semaphore news = new Semaphore(0);
    private volatile @Nullable Chunks files;
    private volatile Set<HashCode> restored = Set.of();

    public CopyChunks(Remote remote, Gatherer gatherer) {
        this.remote = remote;
        this.gatherer = gatherer;
    }

    public CompletableFuture<Boolean> gather(List<HashCode> missing, long index) {
        return gatherer.gather(missing, index);
    }

    /** The copy has opened its files, perhaps not for the first time. */
    public void attach(Chunks opened) {
        files = opened;
    }

    /** The state has been replaced by one that lists chunks. */
    public void noteRestore(Set<HashCode> listed) {
        restored = listed;
        restores.incrementAndGet();
        wakeRepair();
    }

    /** What the last restored snapshot lists, until {@link #noteReplayed}. */
    Set<HashCode> restored() {
        return restored;
    }

    void noteReplayed() {
        restored = Set.of();
    }

    long restores() {
        return restores.get();
    }

    void wakeRepair() {
        news.release();
    }

    /** For {@link ChunkRepair}, between its rounds. */
    void awaitNews(Duration longest) {
        try {
            var _ = Time.tryAcquire(news, longest);
            news.drainPermits();
        } catch (InterruptedException e) {
            throw Waiting.interrupted();
        }
    }

    /** Fails with a {@link ClusterException} until the copy has opened its files. */
    Chunks files() {
        Chunks opened = files;
        if (opened == null) {
            throw Waiting.unavailable("the copy has yet to open its files");
        }
        return opened;
    }

    /** See {@link Chunks#missing}. */
    public List<HashCode> missing(Collection<HashCode> wanted) {
        Chunks opened = files;
        return opened == null ? List.copyOf(wanted) : opened.missing(wanted);
    }

    boolean has(HashCode hash) {
        return missing(List.of(hash)).isEmpty();
    }

    /** See {@link Chunks#pin}. */
    public Runnable pin(Collection<HashCode> hashes) {
        return files().pin(hashes);
    }

    @Override
    public void save(Chunk chunk, List<Value> items) {
        files().save(chunk.hash(), chunk.itemBytes(), () -> ChunkFormat.encode(items));
    }

    @Override
    public void saveNow(Chunk chunk, List<Value> items) {
        try {
            var _ = has(chunk.hash()) ? chunk.hash() : files().put(ChunkFormat.encode(items));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * A sweep may delete what the engine has written before its seal is applied. Applying it then writes the file again.
     *
     * @param inputs runs the answers on the engine's thread
     * @param withheld says if chunks must not be read yet. It may block.
     */
    public ChunkIo forEngine(
            Executor inputs, LongSupplier headBytes, IntSupplier chunkGrowth, Predicate<List<HashCode>> withheld) {
        return new ChunkIo() {
            @Override
            public long headBytes() {
                return headBytes.getAsLong();
            }

            @Override
            public int chunkGrowth() {
                return chunkGrowth.getAsInt();
            }

            @Override
            public void write(List<Value> items, Consumer<Chunk> written, Runnable failed) {
                boolean small = items.stream().mapToLong(Value::size).sum() <= Chunks.SMALL_BYTES;
                start(
                        small ? smallWriters : writers,
                        () -> Chunk.of(files().put(ChunkFormat.encode(items)), items),
                        written,
                        failed);
            }

            @Override
            public void read(Chunk chunk, Consumer<List<Value>> loaded, Runnable failed) {
                startRead(List.of(chunk), () -> ChunkFormat.decode(readOrFetch(chunk.hash())), loaded, failed);
            }

            @Override
            public void readItems(List<Place> places, Consumer<List<Value>> loaded, Runnable failed) {
                startRead(places.stream().map(Place::chunk).toList(), () -> itemReader.read(places), loaded, failed);
            }

            private void startRead(
                    List<Chunk> chunks, Work<List<Value>> read, Consumer<List<Value>> loaded, Runnable failed) {
                start(
                        readers,
                        () -> withheld.test(chunks.stream()
                                        .map(Chunk::hash)
                                        .distinct()
                                        .toList())
                                ? Optional.<List<Value>>empty()
                                : Optional.of(read.run()),
                        items -> items.ifPresentOrElse(
                                loaded, () -> AFTER_A_PAUSE.execute(() -> inputs.execute(failed))),
                        failed);
            }

            private <T> void start(Executor workers, Work<T> work, Consumer<T> succeeded, Runnable failed) {
                workers.execute(() -> {
                    try {
                        T result = work.run();
                        inputs.execute(() -> succeeded.accept(result));
                    } catch (IOException | RuntimeException e) {
                        LOG.warn("Cannot read or write a chunk of a backlog: {}", e.toString());
                        AFTER_A_PAUSE.execute(() -> inputs.execute(failed));
                    }
                });
            }
        };
    }

    /** Waits for the disk, or for another server. It fails with a {@link ClusterException}. */
    public List<Value> readNow(Chunk chunk) {
        try {
            return ChunkFormat.decode(readOrFetch(chunk.hash()));
        } catch (IOException e) {
            throw Waiting.unavailable("a chunk cannot be read: " + e.getMessage());
        }
    }

    /** {@link ChunkRepair} replaces the file, so a disk that cannot be written delays no take. */
    private byte[] readOrFetch(HashCode hash) {
        try {
            return files().read(hash);
        } catch (IOException _) {
            wakeRepair();
            return remote.fetch(hash);
        }
    }
}
