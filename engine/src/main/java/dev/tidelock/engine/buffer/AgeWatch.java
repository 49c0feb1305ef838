package dev.tidelock.engine.buffer;

import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import java.util.concurrent.TimeUnit;

/**
 * Dates the items that stay in a buffer. Its {@link BufferEnd} starts one when it has items, and the watch ends when all are dated.
 * It looks once a second, and stamps only what it has seen twice, so a buffer whose reader keeps up logs nothing.
 */
final class AgeWatch {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final BufferEnd end;
    private final LivePart part;

    /** The undated items below {@link #seenEnd} came from this time on. */
    private long sinceNanos;

    private long seenNanos;
    private long seenEnd = Long.MIN_VALUE;

    AgeWatch(BufferEnd end) {
        this.end = end;
        this.part = end.region.part;
        this.sinceNanos = part.context.nowNanos;
        this.seenNanos = sinceNanos;
        part.context.timers.after(PERIOD_NANOS, this::look);
    }

    /** Those that a buffer was deployed with need no date of their own. */
    static boolean isNeeded(Items items) {
        return Math.max(0, items.stampedEnd()) < items.end();
    }

    /** Of the oldest undated item, to within a period. */
    long ageMillis() {
        long firstNanos = end.store.items().start() < seenEnd ? sinceNanos : seenNanos;
        return TimeUnit.NANOSECONDS.toMillis(part.context.nowNanos - firstNanos);
    }

    private void look() {
        Items items = end.store.items();
        if (part.isRunning()) {
            if (items.stampedEnd() < seenEnd && seenEnd <= items.end()) {
                part.write(new Effect.Stamp(
                        end.store.index(), items.end() - seenEnd, part.context.epochMillis() - ageMillis()));
            }
            sinceNanos = seenNanos;
            seenNanos = part.context.nowNanos;
            seenEnd = items.end();
        }
        if (part.isAlive() && isNeeded(items)) {
            part.context.timers.after(PERIOD_NANOS, this::look);
        } else {
            end.ageWatch = null;
        }
    }
}
