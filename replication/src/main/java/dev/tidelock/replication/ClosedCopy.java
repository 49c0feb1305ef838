package dev.tidelock.replication;

import dev.tidelock.replication.raft.Checkpoint;
import dev.tidelock.replication.raft.History;
import dev.tidelock.replication.raft.Position;
import dev.tidelock.replication.raft.Stored;
import dev.tidelock.replication.storage.CopyFolder;
import dev.tidelock.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Path;

/**
 * What the files of a copy that does not run hold.
 *
 * @param clusterId empty if they name none
 */
public record ClosedCopy(String clusterId, History history) {
    /** Nothing may start the copy meanwhile. Damage is thrown, and not mended. */
    public static ClosedCopy read(Disk disk, Path folder) throws IOException {
        var stored = new Stored();
        CopyFolder.Contents contents = new CopyFolder(disk, folder).read(stored::add);
        if (contents.snapshotLabel() != null) {
            stored.setSnapshot(Checkpoint.ofLabel(contents.snapshotLabel().toByteArray()));
        }
        stored.setCommitted(new Position(contents.committedTerm(), contents.committedIndex()));
        return new ClosedCopy(contents.clusterId(), stored.history());
    }
}
