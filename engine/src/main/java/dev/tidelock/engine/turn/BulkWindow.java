package dev.tidelock.engine.turn;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Limits the <i>bulk</i> that is on its way through a shard's log: the bytes that parts with a backlog may fire beyond
 * their slice of a record. Every answer and vote waits behind those, so the rest of a backlog is better left at its port.
 *
 * <p>The window grows while bulk commits within a target time and shrinks while it takes longer, wherever it queues:
 * for a core, a disk or a link. See journal/flow-control.md.
 */
final class BulkWindow {
    /** Commits are also slow for reasons that a smaller window does not cure, and the shard must then still keep up. */
    static final int LEAST_SLICES = 24;

    /** Until a commit has been late, a new leader has no reason to hold back more than its host does. */
    static final int FIRST_SLICES = 128;

    /** The target is twice the fastest commit and this, which covers the gaps between records and the usual jitter. */
    private static final long QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** The fastest commit counts for once or twice this long, since the nearest copy may go or a disk slow down. */
    static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A record's bulk, and that of the uncommitted ones before it. */
    private record Bulk(long bytes, long bytesAhead, long cutNanos) {}

    private final IntSupplier sliceBytes;
    private final Deque<Bulk> uncommitted = new ArrayDeque<>();
    private int untimedCommits;
    private long openBytes;
    private long cutBytes;
    private double slices = FIRST_SLICES;
    private long fastestNanos = MEMORY_NANOS;
    private long fastestBeforeNanos = MEMORY_NANOS;
    private long period;

    /** One grant goes through the log alone. A lasting queue would otherwise come to pass for the fastest commit. */
    private boolean probing;

    BulkWindow(IntSupplier sliceBytes) {
        this.sliceBytes = sliceBytes;
    }

    boolean hasRoom() {
        return cutBytes + openBytes < (probing ? 1 : limitBytes());
    }

    void add(long bytes) {
        openBytes += bytes;
    }

    boolean hasUncutBytes() {
        return openBytes > 0;
    }

    boolean hasUntimedCommits() {
        return untimedCommits > 0;
    }

    void recordCut(long nowNanos) {
        uncommitted.add(new Bulk(openBytes, cutBytes, nowNanos));
        cutBytes += openBytes;
        openBytes = 0;
    }

    /** The oldest record has committed. It counts from when the time is next read. */
    void recordCommitted() {
        untimedCommits++;
    }

    void advanceTo(long nowNanos) {
        for (; untimedCommits > 0; untimedCommits--) {
            Bulk record = uncommitted.remove();
            cutBytes -= record.bytes();
            noteFastest(record, nowNanos);
            adapt(record, nowNanos - record.cutNanos());
        }
    }

    private long limitBytes() {
        return (long) (slices * sliceBytes.getAsInt());
    }

    private long targetNanos() {
        return 2 * Math.min(fastestNanos, fastestBeforeNanos) + QUEUEING_NANOS;
    }

    private void noteFastest(Bulk record, long nowNanos) {
        long tookNanos = nowNanos - record.cutNanos();
        probing &= record.bytesAhead() > 0;
        if (period != Math.floorDiv(nowNanos, MEMORY_NANOS)) {
            period = Math.floorDiv(nowNanos, MEMORY_NANOS);
            probing = 2 * record.bytesAhead() >= limitBytes();
            fastestBeforeNanos = fastestNanos;
            fastestNanos = tookNanos;
        }
        fastestNanos = Math.min(fastestNanos, tookNanos);
    }

    /** A whole window's commits at most double it, or halve it. One that is not used does not grow. */
    private void adapt(Bulk record, long tookNanos) {
        boolean isUsed = 2 * (record.bytesAhead() + record.bytes()) >= limitBytes();
        double gain = Math.clamp((double) targetNanos() / Math.max(1, tookNanos) - 1, -0.5, isUsed ? 1 : 0);
        slices = Math.max(LEAST_SLICES, slices + gain * record.bytes() / sliceBytes.getAsInt());
    }
}
