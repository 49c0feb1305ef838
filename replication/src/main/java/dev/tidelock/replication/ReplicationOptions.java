package dev.tidelock.replication;

import java.time.Duration;

/**
 * Settings shared by a server's groups.
 *
 * @param electionTimeout how long a leader may be silent before it is replaced
 * @param snapshotAfterBytes how much log triggers a snapshot; more is allowed when the snapshots themselves are large
 * @param maxOutstandingBytes how much a leader may have appended but not yet committed
 */
public record ReplicationOptions(Duration electionTimeout, long snapshotAfterBytes, long maxOutstandingBytes) {
    public static final ReplicationOptions DEFAULT =
            new ReplicationOptions(Duration.ofMillis(500), 128L << 20, 64L << 20);
}
