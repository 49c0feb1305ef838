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

    /**
     * A clock that was once ahead leaves a term that no right date reaches. Later dates then count from a later era, of about
     * two years, and so keep their order.
     */
    private static final long ERA_SECONDS = 1L << 26;

    /** An error of hours begins no era. The date soon makes up for it, whereas an era of one history alone would last. */
    private static final long SLACK_SECONDS = Duration.ofHours(15).toSeconds();

    /** Users of a term take it for 32 bits, and a clock may be wrong by centuries. */
    private static final long LAST_DATED = (1L << 31) - (1L << 28);

    /** Terms that are merely counted, as by releases 0.1.0 and 0.2.0, stay far below this, and any right date is far above. */
    private static final long FIRST_DATED = 1L << 20;

    private Terms() {}

    static boolean isDated(long term) {
        return term >= FIRST_DATED;
    }

    static long firstAfterStart(long storedTerm, Instant date) {
        long seconds = Duration.between(EPOCH, date).toSeconds();
        long dated =
                seconds + ERA_SECONDS * Math.max(0, Math.ceilDiv(storedTerm - SLACK_SECONDS - seconds, ERA_SECONDS));
        return seconds < 0 || dated > LAST_DATED ? storedTerm + 1 : Math.max(storedTerm + 1, dated);
    }
}
