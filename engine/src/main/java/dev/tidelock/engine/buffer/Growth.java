package dev.tidelock.engine.buffer;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How fast a {@link BufferEnd} has grown lately. It is sampled only when the host asks for a report, about once a second. */
final class Growth {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long PERIOD_NANOS = 3 * SECOND_NANOS;

    private record Sample(long nanos, long items) {}

    private Sample older;
    private Sample newer;

    Growth(long nowNanos, long items) {
        older = new Sample(nowNanos, items);
        newer = older;
    }

    /** In items a second, over the last one to two periods. Null in the first second. */
    @Nullable
    Double sample(long nowNanos, long items) {
        if (nowNanos - newer.nanos() >= PERIOD_NANOS) {
            older = newer;
            newer = new Sample(nowNanos, items);
        }
        long nanos = nowNanos - older.nanos();
        return nanos < SECOND_NANOS ? null : (double) (items - older.items()) * SECOND_NANOS / nanos;
    }
}
