package dev.tidelock.server.relief;

import dev.tidelock.server.ports.Completions;
import java.util.concurrent.TimeUnit;

/**
 * Judges whether a feed would pay for one reader: it must take many bytes, and must keep so many takes outstanding that
 * a little more delay does not slow it. A feed that has begun goes on down to half of each bar.
 */
final class Demand {
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A hot reader fills a window's quota sooner, and after a failover every moment costs its new leader. */
    private static final long SHORTEST_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final double STOCK_SECONDS = 0.1;
    private static final long LEAST_STOCK = 16;

    private final long leastBytesPerSecond;
    private long sinceNanos;
    private long bytes;
    private long items;
    private long stock;
    private long lastAsked;
    private long lastAnswered;
    private long bytesPerSecond;
    private boolean high;

    Demand(long leastBytesPerSecond, long nowNanos) {
        this.leastBytesPerSecond = leastBytesPerSecond;
        sinceNanos = nowNanos;
    }

    void asked(long firstSeq, long lastSeq) {
        lastAnswered = lastAsked == 0 ? firstSeq - 1 : lastAnswered;
        lastAsked = Math.max(lastAsked, lastSeq);
        stock = Math.max(stock, lastAsked - lastAnswered);
    }

    void answered(Completions answers) {
        bytes += answers.itemBytes();
        items += answers.count();
        lastAnswered = Math.max(lastAnswered, answers.highestSeq());
    }

    long lastAnswered() {
        return lastAnswered;
    }

    long bytesPerSecond() {
        return bytesPerSecond;
    }

    boolean isHigh(long nowNanos) {
        long elapsedNanos = nowNanos - sinceNanos;
        if (elapsedNanos >= WINDOW_NANOS
                || (!high && bytes >= leastBytesPerSecond && elapsedNanos >= SHORTEST_WINDOW_NANOS)) {
            double seconds = elapsedNanos / 1e9;
            double bar = high ? 0.5 : 1;
            bytesPerSecond = (long) (bytes / seconds);
            high = bytesPerSecond >= bar * leastBytesPerSecond
                    && stock >= bar * Math.max(LEAST_STOCK, items / seconds * STOCK_SECONDS);
            sinceNanos = nowNanos;
            bytes = 0;
            items = 0;
            stock = lastAsked - lastAnswered;
        }
        return high;
    }
}
