package dev.tidelock.cluster;

import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The heap that a server's connectors and shards leave, which its streams, connections, request bodies, questions and deploys
 * share. Each of those has a limit of its own, but together the limits are more than the heap. Any thread may ask.
 */
public final class Commons {
    public static final Commons OF_PROCESS = new Commons(Runtime.getRuntime().maxMemory(), Duration.ofSeconds(10));

    /** What an idle server takes. */
    private static final long BASE_BYTES = 24 << 20;

    /** What a stage overlooks lies in the shards' half. For each byte that the shards hold, so many lose that room. */
    private static final int OUSTED_PER_HELD_BYTE = 4;

    /** What the shards do not lend for each byte that they hold, since logs and leaders' stores have it too. */
    private static final int KEPT_PER_HELD_BYTE = 2;

    private static final long SMALL_WORK_BYTES = 1 << 20;
    private static final Duration POLL = Duration.ofMillis(20);

    private final long heapBytes;
    private final Duration patience;
    private final AtomicLong usedBytes = new AtomicLong();
    private final Set<LongSupplier> holders = ConcurrentHashMap.newKeySet();

    /** The part of {@link #usedBytes} that is for deploys' requests, which a {@link Workroom} bounds. */
    private long requestBytes;

    private volatile long connectorBytes;

    public Commons(long heapBytes, Duration patience) {
        this.heapBytes = heapBytes;
        this.patience = patience;
    }

    /** See {@link Footprint#on}. */
    public void setConnectorBytes(long bytes) {
        connectorBytes = Math.min(bytes, Footprint.limit(heapBytes));
    }

    /** Asks {@code heldBytes} what some shards hold, before each large stage of a deploy, until the result is run. */
    public Runnable watchShards(LongSupplier heldBytes) {
        holders.add(heldBytes);
        return () -> holders.remove(heldBytes);
    }

    public void count(long moreBytes) {
        usedBytes.addAndGet(moreBytes);
    }

    /** What one kind of use may have now. A quarter of its own limit is assured, so no kind shuts out another. */
    public long allowed(long ownLimit) {
        return usedBytes.get() < sizeBytes() ? ownLimit : ownLimit / 4;
    }

    /** Reads a deploy's request and keeps it through the deploy's stages, which overlook it while the shards hold little. */
    public <T> T keepRequest(long bytes, Supplier<T> stages) {
        return work(bytes, () -> {
            countRequest(bytes);
            try {
                return stages.get();
            } finally {
                countRequest(-bytes);
            }
        });
    }

    /** Does a stage of a deploy once there is room. It is brief, so it may borrow some of what the shards leave of their half. */
    public <T> T work(long bytes, Supplier<T> stage) {
        Deadline deadline = Deadline.after(patience);
        long heldBytes = bytes <= SMALL_WORK_BYTES
                ? 0
                : holders.stream().mapToLong(LongSupplier::getAsLong).sum();
        while (!tryTake(bytes, heldBytes)) {
            if (bytes > workBytes() || deadline.passed()) {
                throw noRoom(bytes, heldBytes);
            }
            Waiting.sleep(POLL);
        }
        try {
            return stage.get();
        } finally {
            count(-bytes);
        }
    }

    private synchronized void countRequest(long moreBytes) {
        requestBytes += moreBytes;
    }

    /** What a stage can wait for. An otherwise idle server still holds the deploy's JSON and a few connections. */
    private synchronized long rivalBytes() {
        long bytes = usedBytes.get() - requestBytes;
        return bytes <= Workroom.mostJsonBytes(heapBytes) + SMALL_WORK_BYTES ? 0 : bytes;
    }

    /** What a stage could have if it had no rivals. */
    private synchronized long roomBytes(long heldBytes) {
        long spareBytes = (heapBytes - connectorBytes) / 2 - KEPT_PER_HELD_BYTE * heldBytes;
        return Math.min(workBytes(), sizeBytes() + Math.max(0, spareBytes))
                - Math.min(usedBytes.get() - rivalBytes(), OUSTED_PER_HELD_BYTE * heldBytes);
    }

    private synchronized ClusterException noRoom(long bytes, long heldBytes) {
        long roomBytes = roomBytes(heldBytes);
        return new ClusterException(
                bytes > roomBytes ? ClusterException.Kind.REFUSED : ClusterException.Kind.UNAVAILABLE,
                ("the deploy would take about %d MiB of a server's memory to check, and the limit is what its"
                                + " connectors, items, clients and deploys leave, %d MiB")
                        .formatted(Math.ceilDiv(bytes, 1 << 20), Math.max(0, roomBytes - rivalBytes()) >> 20));
    }

    private synchronized boolean tryTake(long bytes, long heldBytes) {
        boolean fits = bytes <= SMALL_WORK_BYTES || rivalBytes() + bytes <= roomBytes(heldBytes);
        count(fits ? bytes : 0);
        return fits;
    }

    /** The shards' items, clients and waiting requests get the other half. */
    private long sizeBytes() {
        return (heapBytes - connectorBytes) / 2 - Math.min(BASE_BYTES, heapBytes / 8);
    }

    private long workBytes() {
        return sizeBytes() + heapBytes / 6;
    }
}
