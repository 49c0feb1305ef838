package dev.tidelock.client;

import java.util.concurrent.TimeUnit;

/**
 * Decides how many takes a reader grants, in bulk: whenever half of its stock is used, or 4,096 of a large one, it tops
 * the stock up. A port without a buffer fires only while takes are waiting, so the stock doubles until those last 400 ms,
 * and shrinks when they last far longer. The rest must cover two round trips of a cut region, since steps are planned one
 * and a half ahead of their answers. {@link PortReader#subscribe} uses this. Not thread-safe.
 */
public final class TakeCredits {
    private static final int MIN_STOCK = 64;
    /** A stock that can grow no more is what limits a fast reader, so little of it may lie unused. */
    private static final int LARGEST_TOP_UP = 4096;

    private static final long AT_ONCE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long TOO_SOON_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long TOO_LATE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final int maxStock;
    private int stock;
    private long toppedUpNanos = System.nanoTime() - TOO_SOON_NANOS;

    public TakeCredits(int maxStock) {
        this.maxStock = maxStock;
        stock = Math.min(MIN_STOCK, maxStock);
    }

    /** How many more takes to grant now, which is mostly none. */
    public int topUp(int outstanding) {
        if (outstanding > Math.max(stock / 2, stock - LARGEST_TOP_UP)) {
            return 0;
        }
        long nowNanos = System.nanoTime();
        if (nowNanos - toppedUpNanos < AT_ONCE_NANOS) {
            // The whole stock went in one batch, so items are queueing for takes.
            stock = Math.min(maxStock, stock * 8);
        } else if (nowNanos - toppedUpNanos < TOO_SOON_NANOS) {
            stock = Math.min(maxStock, stock * 2);
        } else if (nowNanos - toppedUpNanos > TOO_LATE_NANOS) {
            stock = Math.min(maxStock, Math.max(MIN_STOCK, stock / 2));
        }
        toppedUpNanos = nowNanos;
        return Math.max(0, stock - outstanding);
    }
}
