package dev.tidelock.replication.raft;

import java.time.Duration;
import java.time.Instant;

/**
 * Keeps terms from being used twice. If every copy is put back from a backup, no disk remembers the terms that came after
 * it. A later backup would then hold other entries under the same numbers, or higher ones. So the first term after a start
 * is at least the date in seconds, and whatever the group has logged since is the later in Raft's own order.
 */
final class Terms {
    private static final Instant EPOCH = Instant.parse("2026-01-01T00:00:00Z");

    /** Users of a term take it for 32 bits, and a clock may be wrong by centuries. */
    private static final long LAST_DATED = 1L << 30;

    private Terms() {}

    static long firstAfterStart(long storedTerm, Instant date) {
        return Math.max(storedTerm + 1, Math.min(Duration.between(EPOCH, date).toSeconds(), LAST_DATED));
    }
}
