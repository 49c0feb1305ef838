package dev.tidelock.cli.memory;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Touches the young generation's pages for a server or a load generator, which calls it on a thread of its own. A virtual machine takes
 * up to 7 s to back a GiB, for which engines and network threads would otherwise stand still. See journal/cold-start.md.
 */
public final class HeapToucher {
    private static final Duration LOOK_EVERY = Duration.ofMillis(500);
    static final int LOOKS = 10;

    /** What a busy process allocates within {@link #LOOKS}. A deploy and a few commands stay below it. */
    static final long BUSY_BYTES = 128L << 20;

    private static final int PIECES = 128;
    private static final int PIECE_BYTES = 8 << 10;

    private final LongSupplier allocatedBytes;
    private final long youngBytes;
    private final Runnable pause;

    HeapToucher(LongSupplier allocatedBytes, long youngBytes, Runnable pause) {
        this.allocatedBytes = allocatedBytes;
        this.youngBytes = youngBytes;
        this.pause = pause;
    }

    public static HeapToucher ofProcess() {
        var heap = new JvmHeap();
        return new HeapToucher(
                heap::allocatedBytes, heap.youngBytes(), () -> Uninterruptibles.sleepUninterruptibly(LOOK_EVERY));
    }

    /** Returns once the process is busy, or load is in sight. A quiet process so leaves a laptop its memory. */
    public void awaitLoad(BooleanSupplier inSight) {
        long[] earlierBytes = new long[LOOKS];
        Arrays.fill(earlierBytes, allocatedBytes.getAsLong());
        for (int oldest = 0; !inSight.getAsBoolean(); oldest = (oldest + 1) % LOOKS) {
            pause.run();
            long bytes = allocatedBytes.getAsLong();
            if (bytes - earlierBytes[oldest] >= BUSY_BYTES) {
                return;
            }
            earlierBytes[oldest] = bytes;
        }
    }

    /** Makes garbage until the process has allocated as much as its young generation holds. */
    public void touch() {
        var garbage = new byte[PIECES][];
        while (allocatedBytes.getAsLong() < youngBytes) {
            Arrays.setAll(garbage, _ -> new byte[PIECE_BYTES]);
        }
    }
}
