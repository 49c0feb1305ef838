package dev.tidelock.cluster.load;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.tidelock.cluster.api.Pages;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How long each connector's puts have just waited at this server, from their arrival to their answer. Any thread. */
final class PutWaits {
    private static final long SLOT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The waits that ended in one slot of time, and in the one before. */
    private static final class Window {
        private long slot = Long.MIN_VALUE;
        private long count;
        private long nanos;
        private long earlierCount;
        private long earlierNanos;

        synchronized void add(long waitedNanos, long nowNanos) {
            advance(nowNanos);
            count++;
            nanos += waitedNanos;
        }

        synchronized @Nullable Double meanSeconds(long nowNanos) {
            advance(nowNanos);
            return count + earlierCount == 0 ? null : (nanos + earlierNanos) / 1e9 / (count + earlierCount);
        }

        private void advance(long nowNanos) {
            long now = Math.floorDiv(nowNanos, SLOT_NANOS);
            if (now > slot) {
                earlierCount = now == slot + 1 ? count : 0;
                earlierNanos = now == slot + 1 ? nanos : 0;
                count = 0;
                nanos = 0;
                slot = now;
            }
        }
    }

    private final LoadingCache<String, Window> byConnector =
            CacheBuilder.newBuilder().maximumSize(Pages.SIZE).build(CacheLoader.from(Window::new));

    void note(String connector, long waitedNanos, long nowNanos) {
        byConnector.getUnchecked(connector).add(waitedNanos, nowNanos);
    }

    /** Over the last half to whole second. Null if no put was answered. */
    @Nullable
    Double meanSeconds(String connector, long nowNanos) {
        Window window = byConnector.getIfPresent(connector);
        return window == null ? null : window.meanSeconds(nowNanos);
    }
}
