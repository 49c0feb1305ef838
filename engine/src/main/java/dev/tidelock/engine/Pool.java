package dev.tidelock.engine;

import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Memory that many holders share. Every limit of a server's memory plan is one of these, so all have the same two rules.
 *
 * <p><b>Fairness</b> ({@link #allows}): anyone may use the first three quarters. In the last quarter, a holder grows only while
 * it has less than an eighth of what is free. Half of that quarter is closed to a connector that already holds as much.
 *
 * <p><b>Eviction</b> ({@link #evict}): the holder that has stalled for longest gives way first.
 *
 * <p>Holders keep their own counts, and report each change to {@link #add}. It is not thread-safe.
 */
public final class Pool {
    /** The pause after a scan that found too little, for each 1,024 holders that it looked at. */
    private static final long SCAN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A holder that can be made to give its memory back. */
    public interface Evictable {
        long NOT_STALLED = Long.MAX_VALUE;

        /** When it last made progress, or {@link #NOT_STALLED} if it must be left alone for now. */
        long stalledSinceNanos(long nowNanos);

        /** Returns about how many bytes that frees, at once or soon. */
        long evict();
    }

    private record Stall(Evictable holder, long sinceNanos) {}

    private final LongSupplier limit;
    private final Set<Evictable> watched = new LinkedHashSet<>(0);

    private long nextScanNanos = Long.MIN_VALUE;
    private long usedBytes;

    /** The limit may change at any time, also to less than is used. */
    public Pool(LongSupplier limit) {
        this.limit = limit;
    }

    public long limitBytes() {
        return limit.getAsLong();
    }

    public long usedBytes() {
        return usedBytes;
    }

    public void add(long moreBytes) {
        usedBytes += moreBytes;
    }

    /** Whether a holder of {@code heldBytes} may have {@code moreBytes}, if all its connector's holders have {@code ownerBytes}. */
    public boolean allows(long ownerBytes, long heldBytes, long moreBytes) {
        return shortfallBytes(ownerBytes, heldBytes, moreBytes) <= 0;
    }

    /** How much others must free before that is allowed. An empty pool allows anything, so nothing is too large for good. */
    public long shortfallBytes(long ownerBytes, long heldBytes, long moreBytes) {
        long limitBytes = limitBytes();
        long mustStayFree = Math.min(limitBytes / 4, 8 * heldBytes + Math.min(ownerBytes, limitBytes / 8));
        return Math.min(usedBytes, usedBytes + moreBytes + mustStayFree - limitBytes);
    }

    /** Such a holder can grow by at least so much, and still be allowed more. Each byte is used, and keeps nine more free at most. */
    public long roomBytes(long ownerBytes, long heldBytes) {
        return -shortfallBytes(ownerBytes, heldBytes, 0) / 10;
    }

    public void watch(Evictable holder) {
        watched.add(holder);
    }

    public void unwatch(Evictable holder) {
        watched.remove(holder);
    }

    /** Evicts stalled holders until so much is freed or on its way, and returns whether it is. A little more pays for the scan. */
    public boolean evict(long bytes, long nowNanos) {
        if (bytes <= 0 || nowNanos < nextScanNanos) {
            return bytes <= 0;
        }
        Iterator<Stall> longestFirst = watched.stream()
                .map(holder -> new Stall(holder, holder.stalledSinceNanos(nowNanos)))
                .filter(stall -> stall.sinceNanos() != Evictable.NOT_STALLED)
                .sorted(Comparator.comparingLong(Stall::sinceNanos))
                .toList()
                .iterator();
        long wantedBytes = Math.max(bytes, usedBytes / 64);
        long freedBytes = 0;
        while (freedBytes < wantedBytes && longestFirst.hasNext()) {
            freedBytes += longestFirst.next().holder().evict();
        }
        if (freedBytes < wantedBytes) {
            nextScanNanos = nowNanos + SCAN_PAUSE_NANOS * (watched.size() >> 10);
        }
        return freedBytes >= bytes;
    }
}
