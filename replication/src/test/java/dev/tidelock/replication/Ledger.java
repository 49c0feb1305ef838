package dev.tidelock.replication;

import com.google.common.hash.HashCode;
import dev.tidelock.replication.storage.ChunkStore;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A state machine that lists the number at the start of each record. A negative one makes it throw. */
final class Ledger implements StateMachine {
    record Gathering(List<HashCode> missing, CompletableFuture<Boolean> done) {}

    /** For the test to carry out. */
    final BlockingQueue<Gathering> gatherings = new LinkedBlockingQueue<>();

    private final List<Long> numbers = new ArrayList<>();
    private final List<Long> termsLed = new ArrayList<>();
    private volatile List<String> successors = List.of();
    private long leadingTerm;
    private int restores;
    private volatile int chunksKept;
    private volatile @Nullable Chunks files;
    private volatile int paddingBytes;

    static byte[] record(long number, int bytes) {
        return ByteBuffer.allocate(bytes).putLong(number).array();
    }

    synchronized List<Long> numbers() {
        return List.copyOf(numbers);
    }

    synchronized List<Long> termsLed() {
        return List.copyOf(termsLed);
    }

    /** Zero unless this copy leads. */
    synchronized long leadingTerm() {
        return leadingTerm;
    }

    /** Makes this copy's snapshots larger. */
    void pad(int bytes) {
        paddingBytes = bytes;
    }

    /** Makes a chunk of each number, and lists those of the last so many. */
    void keepChunks(int count) {
        chunksKept = count;
    }

    Chunks files() {
        return Objects.requireNonNull(files);
    }

    void readAllChunks() throws IOException {
        for (HashCode hash : chunks()) {
            var _ = files().read(hash);
        }
    }

    @Override
    public void attach(Chunks chunks) {
        files = chunks;
    }

    @Override
    public synchronized Set<HashCode> chunks() {
        return chunksOf(numbers);
    }

    @Override
    public Set<HashCode> chunksOf(InputStream snapshot) throws IOException {
        return chunksOf(read(snapshot));
    }

    @Override
    public CompletableFuture<Boolean> gather(List<HashCode> missing, long index) {
        var request = new Gathering(missing, new CompletableFuture<>());
        gatherings.add(request);
        return request.done();
    }

    private Set<HashCode> chunksOf(List<Long> all) {
        return all.reversed().stream()
                .limit(chunksKept)
                .map(number -> ChunkStore.nameOf(record(number, Long.BYTES)))
                .collect(Collectors.toSet());
    }

    synchronized int restores() {
        return restores;
    }

    @Override
    public synchronized void apply(ByteBuffer record) {
        long number = record.getLong();
        if (number < 0) {
            throw new IllegalArgumentException("a negative number");
        }
        numbers.add(number);
        if (chunksKept > 0) {
            byte[] content = record(number, Long.BYTES);
            files().save(ChunkStore.nameOf(content), Chunks.SMALL_BYTES + 1, () -> content);
        }
    }

    @Override
    public Snapshot snapshot() {
        List<Long> captured = numbers();
        return stream -> {
            var output = new DataOutputStream(stream);
            output.writeInt(paddingBytes);
            output.write(new byte[paddingBytes]);
            output.writeInt(captured.size());
            for (long number : captured) {
                output.writeLong(number);
            }
        };
    }

    @Override
    public synchronized void restore(InputStream snapshot) throws IOException {
        numbers.clear();
        numbers.addAll(read(snapshot));
        restores++;
    }

    private static List<Long> read(InputStream snapshot) throws IOException {
        var input = new DataInputStream(snapshot);
        input.skipNBytes(input.readInt());
        List<Long> all = new ArrayList<>();
        for (int left = input.readInt(); left > 0; left--) {
            all.add(input.readLong());
        }
        return all;
    }

    @Override
    public synchronized void becameLeader(long term) {
        termsLed.add(term);
        leadingTerm = term;
    }

    @Override
    public void mayBeReplaced(List<String> others) {
        successors = others;
    }

    /** Those that it was last warned of. */
    List<String> successors() {
        return successors;
    }

    @Override
    public synchronized void steppedDown() {
        leadingTerm = 0;
    }
}
