package dev.tidelock.replication.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * What a log's own files cannot say once they are damaged: how far the log had been fsynced, and the heads of its
 * segments. Without the first, a lost last write looks like one that a crash cut short.
 *
 * <p>The end is written only after the entries are saved, and is lowered durably before any is dropped. So it never claims
 * too much, and needs no fsync of its own for each batch. Damage to this file only makes it say less.
 */
final class Outline implements Closeable {
    private static final int END_MAGIC = 0x544c454e;
    private static final int HEADS_MAGIC = 0x544c4844;
    private static final int HEADS_AT = 4096;
    private static final int HEAD_BYTES = 2 * Long.BYTES;

    /**
     * What the file says.
     *
     * @param savedIndex 0 if it is not known
     * @param heads the first index of each segment, by its salt
     */
    record Found(long savedIndex, Map<Long, Long> heads) {}

    private final Disk.File file;

    /** The caller syncs the directory. */
    Outline(Disk disk, Path path) throws IOException {
        file = disk.openToWrite(path);
    }

    static Found read(Disk disk, Path path) throws IOException {
        if (disk.kind(path) != Disk.Kind.FILE) {
            return new Found(0, Map.of());
        }
        try (Disk.File file = disk.openToRead(path)) {
            ByteBuffer end = Blocks.read(file, 0, END_MAGIC);
            ByteBuffer listed = Blocks.read(file, HEADS_AT, HEADS_MAGIC);
            Map<Long, Long> heads = new HashMap<>();
            while (listed != null && listed.hasRemaining()) {
                heads.put(listed.getLong(), listed.getLong());
            }
            return new Found(end == null ? 0 : end.getLong(), heads);
        }
    }

    /** It survives the death of the process, and a power cut once the system has written it back. */
    void noteEnd(long savedIndex) throws IOException {
        Blocks.write(file, 0, END_MAGIC, ByteBuffer.allocate(Long.BYTES).putLong(0, savedIndex));
    }

    void sync() throws IOException {
        file.sync();
    }

    /** Durable on return. */
    void save(long savedIndex, Collection<Segment> segments) throws IOException {
        ByteBuffer heads = ByteBuffer.allocate(HEAD_BYTES * segments.size());
        segments.forEach(segment -> heads.putLong(segment.salt()).putLong(segment.headIndex()));
        noteEnd(savedIndex);
        Blocks.write(file, HEADS_AT, HEADS_MAGIC, heads.flip());
        sync();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
