package dev.tidelock.replication.storage;

import dev.tidelock.replication.StateMachine;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * A snapshot's state, after a block with its checksum. The checksum also covers a label, which is kept elsewhere and
 * says which point of the log the state belongs to.
 */
public final class SnapshotFile {
    private static final int MAGIC = 0x544c534e;
    private static final int START = Disk.blockBytes(Long.BYTES);
    private static final int BUFFER_BYTES = 64 << 10;

    private SnapshotFile() {}

    /** Writes and fsyncs the file. */
    public static void write(Path path, byte[] label, StateMachine.Snapshot snapshot) throws IOException {
        var checksum = new CRC32C();
        checksum.update(label);
        try (OutputStream file = Files.newOutputStream(path);
                var output = new BufferedOutputStream(new CheckedOutputStream(file, checksum), BUFFER_BYTES)) {
            file.write(new byte[START]);
            snapshot.writeTo(output);
        }
        try (FileChannel file = Disk.open(path)) {
            Disk.writeBlock(file, 0, MAGIC, ByteBuffer.allocate(Long.BYTES).putLong(0, checksum.getValue()));
            file.force(true);
        }
    }

    /** Reads the whole file, and throws {@link DamagedException} unless it is as it was written. */
    public static void verify(Path path, byte[] label) throws IOException {
        ByteBuffer head = null;
        if (Files.exists(path)) {
            try (FileChannel file = FileChannel.open(path)) {
                head = Disk.readBlock(file, 0, MAGIC);
            }
        }
        var checksum = new CRC32C();
        checksum.update(label);
        if (head != null) {
            try (var input = new CheckedInputStream(open(path), checksum)) {
                input.transferTo(OutputStream.nullOutputStream());
            }
        }
        if (head == null || head.getLong() != checksum.getValue()) {
            throw new DamagedException("the snapshot " + path + " is damaged");
        }
    }

    /** Opens the state of a verified file. */
    public static InputStream open(Path path) throws IOException {
        var input = new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES);
        input.skipNBytes(START);
        return input;
    }
}
