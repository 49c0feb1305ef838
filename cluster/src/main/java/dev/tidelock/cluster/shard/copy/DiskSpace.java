package dev.tidelock.cluster.shard.copy;

import com.google.common.math.LongMath;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.net.environment.Time;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's free disk space, as a thread of its own last measured it, so that nobody who asks waits for the disk. Large backlogs
 * must leave a reserve, in which logs and snapshots go on, and with them takes and {@code done}.
 */
public final class DiskSpace implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);

    /** For what arrives before a leader has heard that the disk is full. */
    private static final long RESERVE_BYTES = 128 << 20;

    /** For a small snapshot, and its log while that is kept short. */
    private static final long RESERVE_BYTES_PER_COPY = 64 << 20;

    /** A larger one has its further bytes set aside too. */
    private static final long SMALL_SNAPSHOT_BYTES = 32 << 20;

    /** What a log may take if it is not kept short. */
    private static final long LOG_BYTES_PER_COPY = 320 << 20;

    /** A lone backlog stops when it has taken 16 of 17 parts of the room. */
    private static final int BUFFER_BYTES_PER_BYTE_OF_ROOM = 16;

    private static final int SHARES_OF_RESERVE = 4;

    /** No disk is taken to fill faster. */
    private static final long FILLED_BYTES_PER_MILLI = 2 << 20;

    private final DataFolder folder;
    private final Copies copies;
    private final CountDownLatch closed = new CountDownLatch(1);
    private volatile long freeBytes = Long.MAX_VALUE;
    private volatile long snapshotBytes;

    DiskSpace(DataFolder folder, Copies copies) {
        this.folder = folder;
        this.copies = copies;
    }

    /** How long such an answer of {@link #mostBufferBytes} stays good enough. */
    static Duration lifeOf(long bufferBytes) {
        long roomBytes = bufferBytes / BUFFER_BYTES_PER_BYTE_OF_ROOM;
        return Duration.ofMillis(Math.clamp(roomBytes / FILLED_BYTES_PER_MILLI, 50, 1000));
    }

    public void start() {
        Threads.startPlatform("disk-space", () -> {
            do {
                measure();
            } while (!Time.awaitUninterruptibly(closed, lifeOf(mostBufferBytes())));
        });
    }

    private void measure() {
        try {
            freeBytes = folder.freeBytes();
        } catch (IOException e) {
            LOG.debug("Cannot measure the free disk space: {}", e.toString());
        }
        snapshotBytes = copies.all().stream()
                .mapToLong(copy -> Math.max(0, copy.group().nextSnapshotBytes() - SMALL_SNAPSHOT_BYTES))
                .sum();
        boolean isShort = roomBytes() < dataCopies() * LOG_BYTES_PER_COPY;
        copies.all().forEach(copy -> copy.group().setShortOfSpace(isShort, freeBytes));
    }

    public long freeBytes() {
        return freeBytes;
    }

    public long reserveBytes() {
        return fixedBytes() + snapshotBytes;
    }

    private long fixedBytes() {
        return RESERVE_BYTES + dataCopies() * RESERVE_BYTES_PER_COPY;
    }

    /** What backlogs may still take. */
    public long roomBytes() {
        return Math.max(0, freeBytes - reserveBytes());
    }

    /** What one buffer may keep here. Small ones may use half the fixed reserve, since logs alone can swallow what a large one leaves. */
    long mostBufferBytes() {
        long halfBytes = fixedBytes() / 2;
        long smallBytes = Math.clamp(freeBytes - snapshotBytes - halfBytes, 0, halfBytes) / SHARES_OF_RESERVE;
        return LongMath.saturatedAdd(
                smallBytes, LongMath.saturatedMultiply(BUFFER_BYTES_PER_BYTE_OF_ROOM, roomBytes()));
    }

    /** Chunks that exist already may use more of the reserve, so that a copy can hold what one on an equal disk does. */
    public boolean hasRoomToFetch() {
        return roomToFetch() > 0;
    }

    /** See {@link #hasRoomToFetch}. */
    public long roomToFetch() {
        return freeBytes - snapshotBytes - fixedBytes() / 3;
    }

    private long dataCopies() {
        return copies.all().stream()
                .filter(copy -> copy.shard() != Shard.CATALOG)
                .count();
    }

    @Override
    public void close() {
        closed.countDown();
    }
}
