package dev.tidelock.replication.storage;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.Checksum;

/**
 * An open snapshot, which stays readable after a later one has replaced it. The file is a block with a checksum, and
 * then the state. The checksum also covers the label, in which Raft says which point of the log the state belongs to.
 */
public final class SnapshotFile implements Closeable {
    static final int START = Blocks.size(Long.BYTES);
    static final int BUFFER_BYTES = 64 << 10;
    private static final int MAGIC = 0x544c534e;

    private final Path path;
    private final Disk.File file;
    private final byte[] label;
    private final Consumer<SnapshotFile> onClose;

    SnapshotFile(Path path, Disk.File file, byte[] label, Consumer<SnapshotFile> onClose) {
        this.onClose = onClose;
        this.path = path;
        this.file = file;
        this.label = label;
    }

    static Checksum startChecksum(byte[] label) {
        var checksum = new CRC32C();
        checksum.update(label);
        return checksum;
    }

    static void writeHead(Disk.File file, Checksum checksum) throws IOException {
        Blocks.write(file, 0, MAGIC, ByteBuffer.allocate(Long.BYTES).putLong(0, checksum.getValue()));
    }

    public byte[] label() {
        return label.clone();
    }

    public long size() throws IOException {
        return file.size();
    }

    /** A piece of the file, for another copy's {@link SnapshotStore.Draft#append}. It is shorter only at the end. */
    public ByteBuffer read(long offset, int maxBytes) throws IOException {
        return Blocks.bytes(file, offset, Math.clamp(size() - offset, 0, maxBytes));
    }

    /** Reads the whole file, and throws {@link DamagedException} unless it is as it was written. */
    public void verify() throws IOException {
        ByteBuffer head = Blocks.read(file, 0, MAGIC);
        Checksum checksum = startChecksum(label);
        if (head != null) {
            new CheckedInputStream(state(), checksum).transferTo(OutputStream.nullOutputStream());
        }
        if (head == null || head.getLong() != checksum.getValue()) {
            throw new DamagedException("the snapshot " + path + " is damaged");
        }
    }

    /** The state, which is not verified on the way. */
    public InputStream state() throws IOException {
        return new BufferedInputStream(new State(size()), BUFFER_BYTES);
    }

    @Override
    public void close() throws IOException {
        try (file) {
            onClose.accept(this);
        }
    }

    private final class State extends InputStream {
        private final long end;
        private long position = START;

        State(long end) {
            this.end = end;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            if (position >= end) {
                return -1;
            }
            int bytes = (int) Math.min(length, end - position);
            file.read(position, ByteBuffer.wrap(into, offset, bytes));
            position += bytes;
            return bytes;
        }
    }
}
