package dev.tidelock.replication.storage;

import java.io.IOException;
import java.nio.file.Path;

/**
 * A few bytes for each group that outlast a server's process, but not its machine, and that no backup has. They may be
 * forgotten at any time, and never come back once they are. No call waits for a disk.
 */
public interface MachineMemory {
    MachineMemory NONE = new MachineMemory() {
        @Override
        public byte[] recall(String groupId) {
            return new byte[0];
        }

        @Override
        public void keep(String groupId, byte[] bytes) {}

        @Override
        public void forget(String groupId) {}
    };

    /** For the server whose groups are in this folder. It is {@link #NONE} on a machine that has no such memory. */
    static MachineMemory local(Path groups) {
        return SharedMemory.open(Path.of("/dev/shm"), groups);
    }

    /** Empty if nothing is kept. */
    byte[] recall(String groupId) throws IOException;

    void keep(String groupId, byte[] bytes) throws IOException;

    void forget(String groupId) throws IOException;
}
