package dev.tidelock.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * A copy's term and vote, in two slots that are written in turn, so that a change costs one fdatasync and a torn one
 * leaves the last. Damage only makes the copy forget, which the restart gate allows for.
 */
public final class VoteFile implements Closeable {
    private static final int MAGIC = 0x544c5654;
    private static final int SLOT_BYTES = 4096;

    private final Disk.File file;
    private final Fuse fuse = new Fuse();
    private long changes;
    private long term;
    private String votedFor = "";

    /** The caller syncs the directory. */
    VoteFile(Disk disk, Path path) throws IOException {
        file = disk.openToWrite(path);
        try {
            for (long slot = 0; slot < 2; slot++) {
                ByteBuffer content = Blocks.read(file, slot * SLOT_BYTES, MAGIC);
                if (content != null && content.getLong(0) > changes) {
                    changes = content.getLong();
                    term = content.getLong();
                    votedFor = UTF_8.decode(content).toString();
                }
            }
            if (changes > 0) {
                // It may be in the page cache only, after a sync that failed.
                write(changes, term, votedFor);
            }
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    public synchronized long term() {
        return term;
    }

    /** Empty if there is no vote in this term. */
    public synchronized String votedFor() {
        return votedFor;
    }

    /** Durable on return. After a failure, it fails until the file is opened again. */
    public synchronized void save(long term, String votedFor) throws IOException {
        fuse.guard(() -> write(changes + 1, term, votedFor));
        changes++;
        this.term = term;
        this.votedFor = votedFor;
    }

    private void write(long change, long term, String votedFor) throws IOException {
        byte[] name = votedFor.getBytes(UTF_8);
        ByteBuffer content = ByteBuffer.allocate(2 * Long.BYTES + name.length);
        content.putLong(change).putLong(term).put(name).flip();
        Blocks.write(file, ((change - 1) % 2) * SLOT_BYTES, MAGIC, content);
        file.sync();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
