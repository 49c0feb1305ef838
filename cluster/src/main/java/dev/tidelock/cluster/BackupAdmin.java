package dev.tidelock.cluster;

import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.api.Restore;

/** The calls of which a backup and a restore are made. They block and throw as those of {@link ClusterAdmin} do. */
public interface BackupAdmin {
    Backup.Reply capture(Backup request);

    Backup.Batch read(Backup.Read request);

    Backup.Fetched fetch(Backup.Fetch request);

    /** Tells the servers that are in reach. */
    Backup.Done done(Backup.Done request);

    /** Changes nothing if it is refused. Otherwise it ends any restore that was not finished, and refuses deploys from then on. */
    Restore.Begun begin(Restore request);

    void load(Restore.Piece piece);

    Restore.Lacking gaps(Restore.Gaps request);

    void store(Restore.Store chunk);

    Restore.Reply finish(Restore request);

    Restore.Abandoned abandon(Restore.Abandon request);
}
