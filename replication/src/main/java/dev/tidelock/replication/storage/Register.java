package dev.tidelock.replication.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * A file with one small value, in two slots that are written in turn, so that a change costs one fdatasync and a torn one
 * leaves the last. Damage leaves an earlier value, or none. Its owner lets one thread in at a time.
 */
final class Register implements Closeable {
    private static final int SLOT_BYTES = 4096;

    private final Disk.File file;
    private final int magic;
    private final FailStop failStop = new FailStop();
    private long changes;

    /** Gives the reader the stored value, if there is one. The caller syncs the directory. */
    Register(Disk disk, Path path, int magic, Consumer<ByteBuffer> reader) throws IOException {
        this.magic = magic;
        file = disk.openToWrite(path);
        try {
            ByteBuffer value = null;
            for (long slot = 0; slot < 2; slot++) {
                ByteBuffer content = Blocks.read(file, slot * SLOT_BYTES, magic);
                if (content != null && content.getLong(0) > changes) {
                    changes = content.getLong();
                    value = content;
                }
            }
            if (value != null) {
                // It may be in the page cache only, after a sync that failed.
                write(changes, value.duplicate());
                reader.accept(value);
            }
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Durable on return. After a failure, it fails until the file is opened again. */
    void save(ByteBuffer value) throws IOException {
        failStop.guard(() -> write(changes + 1, value));
        changes++;
    }

    private void write(long change, ByteBuffer value) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(Long.BYTES + value.remaining());
        Blocks.write(
                file,
                ((change - 1) % 2) * SLOT_BYTES,
                magic,
                content.putLong(change).put(value).flip());
        file.sync();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
