package dev.tidelock.replication.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Small blocks that vouch for themselves: checksum, kind of file, format version, length and content. */
final class Blocks {
    /** The JDK keeps a native buffer for each thread, as large as its largest transfer. */
    static final int TRANSFER_BYTES = 256 << 10;

    private static final int FORMAT_VERSION = 1;
    private static final int PREFIX_BYTES = 16;

    private Blocks() {}

    static ByteBuffer bytes(Disk.File file, long position, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        file.read(position, buffer);
        return buffer.flip();
    }

    /** Leaves the buffers' positions alone. */
    static int checksum(ByteBuffer... buffers) {
        var checksum = new CRC32C();
        for (ByteBuffer buffer : buffers) {
            checksum.update(buffer.duplicate());
        }
        return (int) checksum.getValue();
    }

    static int size(int contentBytes) {
        return PREFIX_BYTES + contentBytes;
    }

    static void write(Disk.File file, long position, int magic, ByteBuffer content) throws IOException {
        ByteBuffer block = ByteBuffer.allocate(size(content.remaining()));
        block.putInt(0).putInt(magic).putInt(FORMAT_VERSION).putInt(content.remaining());
        block.put(content).flip();
        file.write(position, block.putInt(0, checksum(block.slice(Integer.BYTES, block.limit() - Integer.BYTES))));
    }

    /** The content of a block, or null if it is missing or damaged. Another format is an error, not damage. */
    static @Nullable ByteBuffer read(Disk.File file, long position, int magic) throws IOException {
        long available = Math.min(file.size() - position, TRANSFER_BYTES) - PREFIX_BYTES;
        if (available < 0) {
            return null;
        }
        ByteBuffer prefix = bytes(file, position, PREFIX_BYTES);
        int checksum = prefix.getInt();
        ByteBuffer covered = prefix.slice();
        int foundMagic = prefix.getInt();
        int version = prefix.getInt();
        int length = prefix.getInt();
        if (foundMagic != magic || length < 0 || length > available) {
            return null;
        }
        ByteBuffer content = bytes(file, position + PREFIX_BYTES, length);
        if (checksum != checksum(covered, content)) {
            return null;
        }
        if (version != FORMAT_VERSION) {
            throw new IOException("its files have format " + version + ", and this server reads " + FORMAT_VERSION);
        }
        return content;
    }
}
