package dev.tidelock.replication.host;

import dev.tidelock.replication.raft.Checkpoint;
import dev.tidelock.replication.raft.Position;
import dev.tidelock.replication.raft.Stored;
import dev.tidelock.replication.storage.CopyFolder;
import dev.tidelock.replication.storage.Disk;
import dev.tidelock.replication.storage.Entry;
import dev.tidelock.replication.storage.Log;
import dev.tidelock.replication.storage.SnapshotFile;
import dev.tidelock.replication.storage.Storage;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A copy's files, just opened, and what they hold. */
record Recovery(Storage storage, Stored stored) {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
    private static final long MAX_SEGMENT_BYTES = 16 << 20;
    private static final long FREE_BYTES_TO_RESUME = 8 << 20;

    /**
     * Opens the files. Records of another cluster are set aside first.
     *
     * @param repair see {@link Storage.Options}
     * @param forced whether an operator has named the survivors, so that no other copy may have what damage has cost
     * @param stray whether the records are of another history than the group's, and so to be set aside too
     */
    static Recovery open(Setting setting, boolean repair, boolean forced, boolean failedBefore, boolean stray)
            throws IOException {
        Disk disk = setting.environment.disk();
        if (failedBefore
                && disk.kind(setting.directory) != Disk.Kind.NOTHING
                && disk.freeBytes(setting.directory) < FREE_BYTES_TO_RESUME) {
            throw new IOException("it is full");
        }
        String clusterId = setting.clusterId.get();
        var folder = new CopyFolder(disk, setting.directory);
        if (stray || folder.isForeignTo(clusterId)) {
            LOG.error(
                    "The copy of {} is of another {}. Its records are kept in {}, and it catches up from the others",
                    setting.groupId,
                    stray ? "history" : "cluster",
                    folder.setRecordsAside());
        }
        long segmentBytes = Math.min(MAX_SEGMENT_BYTES, setting.options.snapshotAfterBytes() / 4);
        var stored = new Stored();
        var options = new Storage.Options(segmentBytes, repair, setting.environment.random());
        Storage storage = Storage.open(disk, setting.directory, options, stored::add);
        try (SnapshotFile snapshot = storage.snapshots().openLatest()) {
            if (snapshot != null) {
                adopt(Checkpoint.ofLabel(snapshot.label()), storage.log(), stored);
            }
            storage.history().saveClusterId(clusterId);
            if (storage.isIncomplete() && !forced) {
                storage.reclaimChunks();
            }
        } catch (IOException | RuntimeException e) {
            storage.close();
            throw e;
        }
        stored.setVote(storage.votes().term(), storage.votes().votedFor());
        stored.setIncomplete(storage.isIncomplete());
        stored.setHollow(storage.isHollow());
        stored.setDisputed(storage.isDisputed());
        stored.setPutBack(storage.wasPutBack());
        stored.setCommitted(new Position(
                storage.history().committedTerm(), storage.history().committedIndex()));
        return new Recovery(storage, stored);
    }

    /** A crash may have come after a snapshot was saved, and before the entries that it replaces were dropped. */
    static void adopt(Checkpoint snapshot, Log log, Stored stored) throws IOException {
        stored.setSnapshot(snapshot);
        long term = snapshot.position().term();
        Entry last = log.read(snapshot.index());
        Entry next = log.read(snapshot.index() + 1);
        if ((last != null && last.term() != term) || (next != null && next.term() < term)) {
            log.restartAt(snapshot.index() + 1);
            stored.clearLog();
        }
    }
}
