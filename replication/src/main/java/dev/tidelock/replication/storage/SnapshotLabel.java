package dev.tidelock.replication.storage;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The small file in a snapshot's folder that holds its label. */
final class SnapshotLabel {
    private static final String FILE = "label";
    private static final int MAGIC = 0x544c4c42;

    /** Release 0.1 kept the label as the first field of a protobuf message, after its type's name and two lengths. */
    private static final String FIRST_RELEASE_FILE = "__raft_snapshot_meta";

    private static final int FIRST_RELEASE_START = 2 * Integer.BYTES + "jraft.LocalSnapshotPbMeta".length() + 1;

    private SnapshotLabel() {}

    /** The caller syncs the folder. */
    static void write(Disk disk, Path folder, byte[] label) throws IOException {
        try (Disk.File file = disk.openToWrite(folder.resolve(FILE))) {
            Blocks.write(file, 0, MAGIC, ByteBuffer.wrap(label));
            file.sync();
        }
    }

    /** The checksum of the state has the last word on what this returns. */
    static byte[] read(Disk disk, Path folder) throws IOException {
        boolean current = disk.kind(folder.resolve(FILE)) != Disk.Kind.NOTHING;
        Path path = folder.resolve(current ? FILE : FIRST_RELEASE_FILE);
        if (disk.kind(path) != Disk.Kind.NOTHING) {
            try (Disk.File file = disk.openToRead(path)) {
                ByteBuffer label = current ? Blocks.read(file, 0, MAGIC) : readFirstRelease(file);
                if (label != null) {
                    byte[] bytes = new byte[label.remaining()];
                    label.get(bytes);
                    return bytes;
                }
            }
        }
        throw new DamagedException("the label of the snapshot " + folder + " is damaged or missing");
    }

    private static @Nullable ByteBuffer readFirstRelease(Disk.File file) throws IOException {
        int length = Math.clamp(file.size() - FIRST_RELEASE_START, 0, Blocks.TRANSFER_BYTES);
        byte[] field = Blocks.bytes(file, FIRST_RELEASE_START, length).array();
        try {
            return ByteBuffer.wrap(CodedInputStream.newInstance(field).readByteArray());
        } catch (InvalidProtocolBufferException damaged) {
            return null;
        }
    }
}
