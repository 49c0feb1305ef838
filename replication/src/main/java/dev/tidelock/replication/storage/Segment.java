package dev.tidelock.replication.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One file of a log: a block with the first index and a random salt, then entries. An entry is its checksum (4 bytes),
 * the salt (8), index (8), term (8), flags (1), length (4) and payload. A reused file gets a new salt, so nothing left
 * from its earlier use can pass for an entry.
 *
 * <p>One thread writes. Others may read the entries that it has published.
 */
final class Segment implements Closeable {
    private static final int MAGIC = 0x544c4c47;
    private static final int START = Blocks.size(2 * Long.BYTES);
    private static final int SALT_AT = 4;
    private static final int INDEX_AT = 12;
    private static final int TERM_AT = 20;
    private static final int FLAGS_AT = 28;
    private static final int LENGTH_AT = 29;
    private static final int HEADER_BYTES = 33;
    private static final int MEMBERSHIP = 1;
    private static final ByteBuffer NO_SPARE = ByteBuffer.allocate(0);

    /** Marks an entry that was written only after everything before it had been fsynced. */
    private static final int AFTER_SYNC = 2;

    final Path path;
    private final Disk.File file;
    private final long headIndex;
    private final long salt;

    // Changed only by the scan, before the segment is shared.
    private long firstIndex;
    private long lastBatchIndex;

    // Guarded by this. Entry i lies between bounds i and i + 1.
    private long[] bounds = {START};
    private int count;

    /** An entry that has read back. */
    private record Found(long position, ByteBuffer header, Entry entry) {
        boolean beginsBatch() {
            return (header.get(FLAGS_AT) & AFTER_SYNC) != 0;
        }
    }

    private Segment(Path path, Disk.File file, long firstIndex, long salt) {
        this.path = path;
        this.file = file;
        this.headIndex = firstIndex;
        this.firstIndex = firstIndex;
        this.lastBatchIndex = firstIndex;
        this.salt = salt;
    }

    /** Starts a segment in a new file, or over an old one. The caller syncs the directory. */
    static Segment create(Disk disk, Path path, long firstIndex, long salt) throws IOException {
        var segment = new Segment(path, disk.openToWrite(path), firstIndex, salt);
        try {
            segment.writeHead();
            // Before any entry, or a crash could leave the old head over new entries, which looks like damage.
            segment.file.sync();
            return segment;
        } catch (IOException e) {
            segment.close();
            throw e;
        }
    }

    private void writeHead() throws IOException {
        ByteBuffer head = ByteBuffer.allocate(2 * Long.BYTES).putLong(headIndex).putLong(salt);
        Blocks.write(file, 0, MAGIC, head.flip());
    }

    /**
     * Null if nothing says what the file's head was. The first entry repeats it, and so does the {@link Outline}, for a
     * file that has any entry left. Call {@link #scan} next.
     */
    static @Nullable Segment open(Path path, Disk.File file, Map<Long, Long> knownHeads) throws IOException {
        ByteBuffer head = Blocks.read(file, 0, MAGIC);
        if (head != null) {
            return new Segment(path, file, head.getLong(), head.getLong());
        }
        if (file.size() < START + HEADER_BYTES) {
            return null;
        }
        ByteBuffer first = Blocks.bytes(file, START, HEADER_BYTES);
        var segment = new Segment(path, file, first.getLong(INDEX_AT), first.getLong(SALT_AT));
        if (segment.readAt(START, file.size()) != null) {
            return segment;
        }
        // The latest first, since a reused file still has entries from its earlier use.
        for (Map.Entry<Long, Long> known : knownHeads.entrySet().stream()
                .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
                .toList()) {
            var guess = new Segment(path, file, known.getValue(), known.getKey());
            if (guess.search(_ -> true) != null) {
                return guess;
            }
        }
        return null;
    }

    /** Whether a file of this size can be one whose creation was cut short. */
    static boolean holdsNoEntry(long fileBytes) {
        return fileBytes <= START;
    }

    /**
     * Finds the entries up to the first that does not read back. If a snapshot covers that one, the segment begins after
     * it instead.
     *
     * @param reader sees those that the snapshot does not cover
     */
    void scan(long coveredIndex, Consumer<Entry> reader) throws IOException {
        long fileBytes = file.size();
        // Most entries are covered, and a new process pays more for fresh memory than for reading them.
        ByteBuffer spare = NO_SPARE;
        while (true) {
            Found found = readAt(end(), fileBytes, nextIndex() > coveredIndex ? NO_SPARE : spare);
            if (found == null || found.entry().index() != nextIndex()) {
                found = nextIndex() > coveredIndex ? null : search(_ -> true);
                if (found == null || found.entry().index() > coveredIndex + 1) {
                    return;
                }
                beginAt(found);
            }
            publish(found.entry());
            lastBatchIndex = found.beginsBatch() ? found.entry().index() : lastBatchIndex;
            if (found.entry().index() > coveredIndex) {
                reader.accept(found.entry());
            } else if (found.entry().payload().remaining() > spare.capacity()) {
                spare = ByteBuffer.allocate(found.entry().payload().remaining());
            }
        }
    }

    private synchronized void beginAt(Found found) {
        firstIndex = found.entry().index();
        lastBatchIndex = firstIndex;
        bounds = new long[] {found.position()};
        count = 0;
    }

    /** Whether something beyond the scanned entries proves that what stopped the scan had been fsynced. */
    boolean endsInDamage() throws IOException {
        return search(Found::beginsBatch) != null;
    }

    /** The first such entry beyond the scanned ones. */
    private @Nullable Found search(Predicate<Found> wanted) throws IOException {
        long fileBytes = file.size();
        for (long from = end() + 1; from + HEADER_BYTES <= fileBytes; from += Blocks.TRANSFER_BYTES) {
            ByteBuffer window =
                    Blocks.bytes(file, from, (int) Math.min(fileBytes - from, Blocks.TRANSFER_BYTES + HEADER_BYTES));
            for (int at = 0; at + HEADER_BYTES <= window.limit(); at++) {
                Found found = window.getLong(at + SALT_AT) == salt ? readAt(from + at, fileBytes) : null;
                if (found != null && wanted.test(found)) {
                    return found;
                }
            }
        }
        return null;
    }

    /**
     * Writes the head and the last batch of a scanned segment again, for the next sync to save. Their own sync may have
     * failed, which leaves them readable from the page cache. All before them was saved, or they would not be there.
     */
    void rewriteLastBatch() throws IOException {
        // A cut may be unsaved too. If its page were saved without it, the entries beyond would look like proof of
        // damage.
        file.sync();
        writeHead();
        for (long index = lastBatchIndex; index < nextIndex(); index++) {
            Found found = readAt(startOf(index), startOf(index + 1));
            if (found == null || found.entry().index() != index) {
                throw new IOException("entry " + index + " in " + path + " left the page cache without being saved");
            }
            file.write(found.position(), found.header());
            file.write(found.position() + HEADER_BYTES, found.entry().payload());
        }
    }

    Entry read(long index) throws IOException {
        Found found = readAt(startOf(index), startOf(index + 1));
        if (found == null || found.entry().index() != index) {
            throw new DamagedException("entry " + index + " in " + path + " is damaged");
        }
        return found.entry();
    }

    private @Nullable Found readAt(long position, long limit) throws IOException {
        return readAt(position, limit, NO_SPARE);
    }

    /** The payload goes into {@code spare} if it fits. */
    private @Nullable Found readAt(long position, long limit, ByteBuffer spare) throws IOException {
        long room = Math.min(limit, file.size()) - position - HEADER_BYTES;
        if (room < 0) {
            return null;
        }
        ByteBuffer header = Blocks.bytes(file, position, HEADER_BYTES);
        int length = header.getInt(LENGTH_AT);
        if (header.getLong(SALT_AT) != salt || length < 0 || length > room) {
            return null;
        }
        ByteBuffer payload = length > spare.capacity() ? ByteBuffer.allocate(length) : spare.slice(0, length);
        file.read(position + HEADER_BYTES, payload);
        payload.flip();
        if (header.getInt(0) != checksum(header, payload)) {
            return null;
        }
        boolean membership = (header.get(FLAGS_AT) & MEMBERSHIP) != 0;
        return new Found(
                position, header, new Entry(header.getLong(INDEX_AT), header.getLong(TERM_AT), membership, payload));
    }

    private static int checksum(ByteBuffer header, ByteBuffer payload) {
        return Blocks.checksum(header.slice(SALT_AT, HEADER_BYTES - SALT_AT), payload);
    }

    /** Writes through the staging buffer, fsyncs once, and then publishes the entries. */
    void append(List<Entry> entries, ByteBuffer staging) throws IOException {
        long position = end();
        int flags = AFTER_SYNC;
        staging.clear();
        for (Entry entry : entries) {
            ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).putInt(0).putLong(salt);
            header.putLong(entry.index()).putLong(entry.term());
            header.put((byte) (flags | (entry.membership() ? MEMBERSHIP : 0)));
            header.putInt(entry.payload().remaining());
            position = stage(header.putInt(0, checksum(header, entry.payload())).flip(), staging, position);
            position = stage(entry.payload(), staging, position);
            flags = 0;
        }
        file.write(position, staging.flip());
        file.sync();
        entries.forEach(this::publish);
    }

    /** Returns where in the file the staging buffer's content now belongs. */
    private long stage(ByteBuffer source, ByteBuffer staging, long stagedAt) throws IOException {
        long position = stagedAt;
        for (int from = source.position(); from < source.limit(); ) {
            if (!staging.hasRemaining()) {
                file.write(position, staging.flip());
                position += staging.limit();
                staging.clear();
            }
            int length = Math.min(staging.remaining(), source.limit() - from);
            staging.put(source.slice(from, length));
            from += length;
        }
        return position;
    }

    private synchronized void publish(Entry entry) {
        if (count + 1 == bounds.length) {
            bounds = Arrays.copyOf(bounds, 2 * bounds.length);
        }
        bounds[count + 1] = bounds[count] + HEADER_BYTES + entry.payload().remaining();
        count++;
    }

    /** Cuts the file, so that no dropped entry can come back, and fsyncs what stays. */
    void keepBefore(long index) throws IOException {
        synchronized (this) {
            count = Math.clamp(index - firstIndex, 0, count);
        }
        file.truncate(end());
        file.sync();
    }

    long salt() {
        return salt;
    }

    long headIndex() {
        return headIndex;
    }

    long firstIndex() {
        return firstIndex;
    }

    synchronized long nextIndex() {
        return firstIndex + count;
    }

    synchronized long end() {
        return bounds[count];
    }

    synchronized long bytesFrom(long index) {
        return end() - startOf(index);
    }

    private synchronized long startOf(long index) {
        return bounds[Math.clamp(index - firstIndex, 0, count)];
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
