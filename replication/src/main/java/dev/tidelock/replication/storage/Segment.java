package dev.tidelock.replication.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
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
    private static final int START = Disk.blockBytes(2 * Long.BYTES);
    private static final int SALT_AT = 4;
    private static final int INDEX_AT = 12;
    private static final int TERM_AT = 20;
    private static final int FLAGS_AT = 28;
    private static final int LENGTH_AT = 29;
    private static final int HEADER_BYTES = 33;
    private static final int MEMBERSHIP = 1;

    /** Marks an entry that was written only after everything before it had been fsynced. */
    private static final int AFTER_SYNC = 2;

    private static final SecureRandom RANDOM = new SecureRandom();

    final Path path;
    final long firstIndex;
    private final FileChannel file;
    private final long salt;

    // Guarded by this. Entry i lies between bounds i and i + 1.
    private long[] bounds = {START};
    private int count;

    private Segment(Path path, FileChannel file, long firstIndex, long salt) {
        this.path = path;
        this.file = file;
        this.firstIndex = firstIndex;
        this.salt = salt;
    }

    /** Starts a segment in a new file, or over an old one. The caller syncs the directory. */
    static Segment create(Path path, long firstIndex) throws IOException {
        var segment = new Segment(path, Disk.open(path), firstIndex, RANDOM.nextLong());
        try {
            ByteBuffer head =
                    ByteBuffer.allocate(2 * Long.BYTES).putLong(firstIndex).putLong(segment.salt);
            Disk.writeBlock(segment.file, 0, MAGIC, head.flip());
            // Before any entry, or a crash could leave the old head over new entries, which looks like damage.
            segment.file.force(false);
            return segment;
        } catch (IOException e) {
            segment.close();
            throw e;
        }
    }

    /** Null if the head does not read back. Call {@link #scan} next. */
    static @Nullable Segment open(Path path) throws IOException {
        FileChannel file = Disk.open(path);
        Segment segment = null;
        try {
            ByteBuffer head = Disk.readBlock(file, 0, MAGIC);
            segment = head == null ? null : new Segment(path, file, head.getLong(), head.getLong());
            return segment;
        } finally {
            if (segment == null) {
                file.close();
            }
        }
    }

    /** Whether a file of this size can be one whose creation was cut short. */
    static boolean holdsNoEntry(long fileBytes) {
        return fileBytes <= START;
    }

    /** Finds the entries up to the first that does not read back. */
    void scan(Consumer<Entry> reader) throws IOException {
        long fileBytes = file.size();
        for (Entry entry = readAt(end(), fileBytes); entry != null; entry = readAt(end(), fileBytes)) {
            if (entry.index() != nextIndex()) {
                return;
            }
            publish(entry);
            reader.accept(entry);
        }
    }

    /** Whether something beyond the scanned entries proves that what stopped the scan had been fsynced. */
    boolean endsInDamage() throws IOException {
        long fileBytes = file.size();
        for (long from = end() + 1; from + HEADER_BYTES <= fileBytes; from += Disk.TRANSFER_BYTES) {
            ByteBuffer window =
                    Disk.read(file, from, (int) Math.min(fileBytes - from, Disk.TRANSFER_BYTES + HEADER_BYTES));
            for (int at = 0; at + HEADER_BYTES <= window.limit(); at++) {
                if (window.getLong(at + SALT_AT) == salt
                        && (window.get(at + FLAGS_AT) & AFTER_SYNC) != 0
                        && readAt(from + at, fileBytes) != null) {
                    return true;
                }
            }
        }
        return false;
    }

    Entry read(long index) throws IOException {
        Entry entry = readAt(startOf(index), startOf(index + 1));
        if (entry == null || entry.index() != index) {
            throw new DamagedException("entry " + index + " in " + path + " is damaged");
        }
        return entry;
    }

    private @Nullable Entry readAt(long position, long limit) throws IOException {
        long room = Math.min(limit, file.size()) - position - HEADER_BYTES;
        if (room < 0) {
            return null;
        }
        ByteBuffer header = Disk.read(file, position, HEADER_BYTES);
        int length = header.getInt(LENGTH_AT);
        if (header.getLong(SALT_AT) != salt || length < 0 || length > room) {
            return null;
        }
        ByteBuffer payload = Disk.read(file, position + HEADER_BYTES, length);
        if (header.getInt(0) != checksum(header, payload)) {
            return null;
        }
        boolean membership = (header.get(FLAGS_AT) & MEMBERSHIP) != 0;
        return new Entry(header.getLong(INDEX_AT), header.getLong(TERM_AT), membership, payload);
    }

    private static int checksum(ByteBuffer header, ByteBuffer payload) {
        return Disk.checksum(header.slice(SALT_AT, HEADER_BYTES - SALT_AT), payload);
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
        Disk.write(file, position, staging.flip());
        file.force(false);
        entries.forEach(this::publish);
    }

    /** Returns where in the file the staging buffer's content now belongs. */
    private long stage(ByteBuffer source, ByteBuffer staging, long stagedAt) throws IOException {
        long position = stagedAt;
        for (int from = source.position(); from < source.limit(); ) {
            if (!staging.hasRemaining()) {
                Disk.write(file, position, staging.flip());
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
        file.force(true);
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
