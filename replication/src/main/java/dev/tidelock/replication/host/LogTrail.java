package dev.tidelock.replication.host;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Finds the entry that lies so many bytes behind the last delivered one. A log that lets go of the entries before it can write over
 * their files at once, and so needs half the disk of one that waits for its next snapshot. See journal/shorter-logs.md.
 */
final class LogTrail {
    /** Only whole segments are written over, so a finer answer would gain little. */
    private static final long SPACING_BYTES = 8 << 20;

    private record Point(long index, long deliveredBytes) {}

    private final Deque<Point> points = new ArrayDeque<>();
    private long notedBytes;

    void delivered(long index, long deliveredBytes) {
        if (deliveredBytes - notedBytes >= SPACING_BYTES) {
            notedBytes = deliveredBytes;
            points.add(new Point(index, deliveredBytes));
        }
    }

    /** The last entry up to which no more than so many bytes had been delivered, or 0 if it has no later one than it gave before. */
    long advanceTo(long deliveredBytes) {
        long index = 0;
        while (!points.isEmpty() && points.getFirst().deliveredBytes() <= deliveredBytes) {
            index = points.removeFirst().index();
        }
        return index;
    }
}
