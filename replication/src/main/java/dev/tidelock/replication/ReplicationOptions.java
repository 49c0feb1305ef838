package dev.tidelock.replication;

/**
 * Settings shared by a server's groups.
 *
 * @param snapshotAfterBytes how much log triggers a snapshot; more is allowed when the snapshots themselves are large
 */
public record ReplicationOptions(long snapshotAfterBytes) {
    public static final ReplicationOptions DEFAULT = new ReplicationOptions(128L << 20);
}
