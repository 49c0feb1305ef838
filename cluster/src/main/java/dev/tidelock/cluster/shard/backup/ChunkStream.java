package dev.tidelock.cluster.shard.backup;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.net.environment.Time;
import dev.tidelock.replication.StateMachine;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands one captured state to a backup in chunks that are named by their content. One thread writes the state, and is never
 * more than a batch ahead of the reader. A chunk ends wherever the state flushes, so what has not changed gives the same ones.
 * The last batches name the chunks of its backlog, which are files already.
 */
final class ChunkStream {
    /** A capture keeps items in memory that have been taken since, so it ends if its reader is away for this long. */
    static final Duration PATIENCE = Duration.ofMinutes(1);

    private static final int BATCH_BYTES = 1 << 20;
    private static final int BATCH_NAMES = 1024;

    private record Chunk(String name, ByteString content) {}

    private record Batch(List<Chunk> chunks, List<String> backlog) {
        static final Batch END = new Batch(List.of(), List.of());
    }

    // Guarded by this.
    private CountDownLatch nextChange = new CountDownLatch(1);
    private Batch batch = Batch.END;
    private Deadline readerGone = Deadline.after(PATIENCE);
    private long offered = -1;
    private long asked;
    private @Nullable String failure;

    /** Returns when all has been read, or the reader has gone. */
    void write(StateMachine.Snapshot state, List<String> backlog) {
        try {
            var out = new Chunker();
            state.writeTo(out);
            out.flush();
            out.offerBatch();
            for (List<String> names : Lists.partition(backlog, BATCH_NAMES)) {
                offer(new Batch(List.of(), names));
            }
            offer(Batch.END);
        } catch (IOException | UncheckedIOException e) {
            abandon(String.valueOf(e.getMessage()));
        }
    }

    Backup.Batch read(long number, Set<String> wanted) {
        Batch read = await(number);
        Map<String, String> contents = new HashMap<>();
        for (Chunk chunk : read.chunks()) {
            if (wanted.contains(chunk.name())) {
                contents.put(
                        chunk.name(),
                        Base64.getEncoder().encodeToString(chunk.content().toByteArray()));
            }
        }
        return new Backup.Batch(read.chunks().stream().map(Chunk::name).toList(), contents, read.backlog());
    }

    synchronized void abandon(String reason) {
        failure = reason;
        batch = Batch.END;
        noteChange();
    }

    private Batch await(long number) {
        Deadline deadline = Deadline.after(PATIENCE);
        synchronized (this) {
            readerGone = deadline;
            if (number == offered + 1) {
                asked = number;
                noteChange();
            }
        }
        waitUntil(() -> asked == offered, () -> deadline);
        synchronized (this) {
            if (failure != null || number != offered) {
                throw new ClusterException(
                        ClusterException.Kind.NOT_FOUND,
                        "batch " + number + " of the capture cannot be read: "
                                + Objects.requireNonNullElse(failure, "it is at batch " + offered));
            }
            return batch;
        }
    }

    private void offer(Batch next) throws IOException {
        waitUntil(() -> asked > offered, () -> readerGone);
        synchronized (this) {
            if (asked <= offered || failure != null) {
                throw new IOException("its reader has stayed away");
            }
            batch = next;
            offered++;
            noteChange();
        }
    }

    /** Or until a failure, or the deadline. Both arguments are asked under the lock. */
    private void waitUntil(BooleanSupplier holds, Supplier<Deadline> deadline) {
        while (true) {
            CountDownLatch change;
            Duration left;
            synchronized (this) {
                if (holds.getAsBoolean() || failure != null || deadline.get().passed()) {
                    return;
                }
                change = nextChange;
                left = deadline.get().left();
            }
            try {
                var _ = Time.await(change, left);
            } catch (InterruptedException e) {
                throw Waiting.interrupted();
            }
        }
    }

    private void noteChange() {
        nextChange.countDown();
        nextChange = new CountDownLatch(1);
    }

    private final class Chunker extends OutputStream {
        private final ByteArrayOutputStream chunk = new ByteArrayOutputStream();
        private final List<Chunk> gathered = new ArrayList<>();
        private int gatheredBytes;

        @Override
        public void write(int oneByte) throws IOException {
            write(new byte[] {(byte) oneByte});
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            for (int done = 0; done < length; ) {
                int next = Math.min(length - done, Backup.CHUNK_BYTES - chunk.size());
                chunk.write(bytes, offset + done, next);
                done += next;
                if (chunk.size() == Backup.CHUNK_BYTES) {
                    flush();
                }
            }
        }

        @Override
        public void flush() throws IOException {
            if (chunk.size() > 0) {
                byte[] content = chunk.toByteArray();
                chunk.reset();
                gathered.add(new Chunk(Backup.nameOf(content), UnsafeByteOperations.unsafeWrap(content)));
                gatheredBytes += content.length;
            }
            if (gatheredBytes >= BATCH_BYTES || gathered.size() >= Backup.MOST_WANTED) {
                offerBatch();
            }
        }

        void offerBatch() throws IOException {
            if (!gathered.isEmpty()) {
                offer(new Batch(List.copyOf(gathered), List.of()));
                gathered.clear();
                gatheredBytes = 0;
            }
        }
    }
}
