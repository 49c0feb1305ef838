package dev.tidelock.replication.storage;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** File operations that the stores share. Changes to directories are durable when these return. */
public final class Disk {
    /** The JDK keeps a native buffer for each thread, as large as its largest transfer. */
    static final int TRANSFER_BYTES = 256 << 10;

    private static final int FORMAT_VERSION = 1;
    private static final int BLOCK_PREFIX_BYTES = 16;

    private Disk() {}

    public static void createDirectory(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectory(parent);
            Files.createDirectories(directory);
            syncDirectory(parent);
        }
    }

    public static void delete(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
            syncDirectory(path.resolveSibling("."));
        }
    }

    public static void syncDirectory(Path directory) throws IOException {
        try (var channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    static FileChannel open(Path file) throws IOException {
        return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    static ByteBuffer read(FileChannel file, long position, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        while (buffer.position() < length) {
            buffer.limit(Math.min(length, buffer.position() + TRANSFER_BYTES));
            if (file.read(buffer, position + buffer.position()) < 0) {
                throw new EOFException("a file ends early");
            }
        }
        return buffer.flip();
    }

    static void write(FileChannel file, long position, ByteBuffer buffer) throws IOException {
        for (long at = position; buffer.hasRemaining(); ) {
            at += file.write(buffer, at);
        }
    }

    /** Leaves the buffers' positions alone. */
    static int checksum(ByteBuffer... buffers) {
        var checksum = new CRC32C();
        for (ByteBuffer buffer : buffers) {
            checksum.update(buffer.duplicate());
        }
        return (int) checksum.getValue();
    }

    static int blockBytes(int contentBytes) {
        return BLOCK_PREFIX_BYTES + contentBytes;
    }

    /** Writes a small block that vouches for itself: checksum, kind of file, format version, length and content. */
    static void writeBlock(FileChannel file, long position, int magic, ByteBuffer content) throws IOException {
        ByteBuffer block = ByteBuffer.allocate(blockBytes(content.remaining()));
        block.putInt(0).putInt(magic).putInt(FORMAT_VERSION).putInt(content.remaining());
        block.put(content).flip();
        write(file, position, block.putInt(0, checksum(block.slice(Integer.BYTES, block.limit() - Integer.BYTES))));
    }

    /** The content of a block, or null if it is missing or damaged. Another format is an error, not damage. */
    static @Nullable ByteBuffer readBlock(FileChannel file, long position, int magic) throws IOException {
        long available = Math.min(file.size() - position, TRANSFER_BYTES) - BLOCK_PREFIX_BYTES;
        if (available < 0) {
            return null;
        }
        ByteBuffer prefix = read(file, position, BLOCK_PREFIX_BYTES);
        int checksum = prefix.getInt();
        ByteBuffer covered = prefix.slice();
        int foundMagic = prefix.getInt();
        int version = prefix.getInt();
        int length = prefix.getInt();
        if (foundMagic != magic || length < 0 || length > available) {
            return null;
        }
        ByteBuffer content = read(file, position + BLOCK_PREFIX_BYTES, length);
        if (checksum != checksum(covered, content)) {
            return null;
        }
        if (version != FORMAT_VERSION) {
            throw new IOException("its files have format " + version + ", and this server reads " + FORMAT_VERSION);
        }
        return content;
    }
}
