package dev.tidelock.cluster;

import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The heap that a server's connectors and shards leave, which its streams, connections, request bodies, questions and deploys
 * share. Each of those has a limit of its own, but together the limits are more than the heap. Any thread may ask.
 */
public final class Commons {
    public static final Commons OF_PROCESS = new Commons(Runtime.getRuntime().maxMemory(), Duration.ofSeconds(10));

    /** What an idle server takes. */
    private static final long BASE_BYTES = 24 << 20;

    private static final long SMALL_WORK_BYTES = 1 << 20;
    private static final Duration POLL = Duration.ofMillis(20);

    private final long heapBytes;
    private final Duration patience;
    private final AtomicLong usedBytes = new AtomicLong();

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

    public void count(long moreBytes) {
        usedBytes.addAndGet(moreBytes);
    }

    /** What one kind of use may have now. A quarter of its own limit is assured, so no kind shuts out another. */
    public long allowed(long ownLimit) {
        return usedBytes.get() < sizeBytes() ? ownLimit : ownLimit / 4;
    }

    /** Reads a deploy's request and keeps it through the deploy's stages, which therefore do not wait for its room. */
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

    /** Does a stage of a deploy once there is room. It is brief, so it may borrow some of what is kept for the shards. */
    public <T> T work(long bytes, Supplier<T> stage) {
        Deadline deadline = Deadline.after(patience);
        while (!tryTake(bytes)) {
            if (bytes > workBytes() || deadline.passed()) {
                throw new ClusterException(
                        bytes > workBytes() ? ClusterException.Kind.REFUSED : ClusterException.Kind.UNAVAILABLE,
                        ("the deploy would take about %d MiB of a server's memory to check, and the limit is what its"
                                        + " connectors, clients and other deploys leave, %d MiB")
                                .formatted(
                                        Math.ceilDiv(bytes, 1 << 20), Math.max(0, workBytes() - rivalBytes()) >> 20));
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

    private synchronized boolean tryTake(long bytes) {
        boolean fits = bytes <= SMALL_WORK_BYTES || rivalBytes() + bytes <= workBytes();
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
