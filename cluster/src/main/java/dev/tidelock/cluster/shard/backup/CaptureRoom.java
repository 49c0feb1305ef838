package dev.tidelock.cluster.shard.backup;

import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.rpc.Waiting;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Bounds the memory of a server's {@link Captures}. One backup may take what it needs, as a snapshot may. Another begins only if
 * the rest are small, so it waits for those that are being read, and ends those that are not. Any thread may call.
 */
final class CaptureRoom {
    private final long limitBytes;
    private final LongSupplier nowNanos;
    private final List<Place> places = new ArrayList<>();

    CaptureRoom(long limitBytes, LongSupplier nowNanos) {
        this.limitBytes = limitBytes;
        this.nowNanos = nowNanos;
    }

    /** One capture's. It counts as too large for company until it is weighed. */
    final class Place {
        private final String backup;
        private final Runnable abandon;
        private volatile long bytes = limitBytes + 1;
        private long readNanos;

        private Place(String backup, Runnable abandon) {
            this.backup = backup;
            this.abandon = abandon;
        }

        void weigh(long heapBytes) {
            bytes = heapBytes;
        }

        void leave() {
            synchronized (CaptureRoom.this) {
                places.remove(this);
            }
        }
    }

    /** Fails as {@link #makeRoom} does. */
    synchronized Place enter(String backup, Runnable abandon) {
        makeRoom(backup);
        var place = new Place(backup, abandon);
        places.add(place);
        noteRead(backup);
        return place;
    }

    /** Fails with a {@link dev.tidelock.cluster.ClusterException} if the backup must wait. */
    synchronized void makeRoom(String backup) {
        List<Place> others = places.stream()
                .filter(place -> !place.backup.equals(backup))
                .sorted(Comparator.comparingLong(place -> place.readNanos))
                .toList();
        long bytes = others.stream().mapToLong(place -> place.bytes).sum();
        for (Place other : others) {
            if (bytes <= limitBytes) {
                return;
            }
            if (nowNanos.getAsLong() - other.readNanos < Backup.UNREAD_AFTER.toNanos()) {
                throw Waiting.unavailable("another backup is under way, and a server lacks the memory for both");
            }
            bytes -= other.bytes;
            other.leave();
            other.abandon.run();
        }
    }

    synchronized void noteRead(String backup) {
        long now = nowNanos.getAsLong();
        places.stream().filter(place -> place.backup.equals(backup)).forEach(place -> place.readNanos = now);
    }
}
