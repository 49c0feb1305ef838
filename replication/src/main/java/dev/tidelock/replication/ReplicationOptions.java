package dev.tidelock.replication;

import java.time.Duration;

/**
 * Settings shared by a server's groups.
 *
 * @param snapshotAfterBytes how much log triggers a snapshot; more is allowed when the snapshots themselves are large
 * @param compactEvery how often a copy looks for disk space to give back
 */
public record ReplicationOptions(long snapshotAfterBytes, Duration compactEvery) {
    public static final ReplicationOptions DEFAULT = new ReplicationOptions(128L << 20);

    public ReplicationOptions(long snapshotAfterBytes) {
        this(snapshotAfterBytes, Duration.ofSeconds(10));
    }
}
