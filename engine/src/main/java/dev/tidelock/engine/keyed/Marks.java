package dev.tidelock.engine.keyed;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.store.Items;
import dev.tidelock.model.Value;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Says when the items of a buffer's inlet have waited their time. The private queue has a <i>mark</i> for each run of items:
 * a time by which all below some index had come. The table's cursor is the last one's limit.
 */
final class Marks {
    /** A delay's marks are stored without it. */
    static final long NO_DATE = -1;

    /** @param epochMillis the time of day at which the last of those items came */
    record Mark(long limit, long timeNanos, long epochMillis) {
        private static Mark of(Value stored) {
            ByteBuffer bytes = stored.bytes().asReadOnlyByteBuffer();
            return new Mark(bytes.getLong(), bytes.getLong(), bytes.hasRemaining() ? bytes.getLong() : NO_DATE);
        }

        private Value stored() {
            ByteBuffer bytes =
                    ByteBuffer.allocate(3 * Long.BYTES).putLong(limit).putLong(timeNanos);
            if (epochMillis != NO_DATE) {
                bytes.putLong(epochMillis);
            }
            return new Value(ByteString.copyFrom(bytes.flip()), true);
        }
    }

    final Queue queue;
    private final Table table;
    private final Items inlet;
    private final long waitNanos;
    private final long gapNanos;

    /** No mark is later. */
    private long markedNanos;

    /** @param gapMillis items that come sooner after a mark wait for the next, which makes them at most this late */
    Marks(Table table, long waitMillis, long gapMillis) {
        this.table = table;
        queue = table.queues.getLast();
        inlet = table.queues.getFirst().items;
        waitNanos = TimeUnit.MILLISECONDS.toNanos(waitMillis);
        gapNanos = Math.min(TimeUnit.MILLISECONDS.toNanos(gapMillis), waitNanos);
        markedNanos = table.nowNanos();
    }

    /** Marks the items that have come, unless it is too soon. Returns when to call it again. */
    long add(long epochMillis) {
        if (table.cursor >= inlet.end()) {
            return Kind.NEVER;
        }
        if (table.nowNanos() < markedNanos + gapNanos) {
            return markedNanos + gapNanos;
        }
        markedNanos = table.nowNanos();
        table.cursor = inlet.end();
        queue.add(new Mark(table.cursor, markedNanos, epochMillis).stored());
        return Kind.NEVER;
    }

    /** Null past the last, and while it is on disk. */
    @Nullable
    Mark at(long index) {
        Value stored = index < queue.items.end() ? queue.nearFront(index) : null;
        return stored == null ? null : Mark.of(stored);
    }

    long dueNanos(Mark mark) {
        return table.dueNanos(mark.timeNanos(), mark.timeNanos() + waitNanos);
    }

    /** While a reader or the disk holds the first items up, the clock must still be logged until the last is due. */
    long lastDueNanos() {
        return markedNanos + waitNanos > table.nowNanos() ? markedNanos + waitNanos : Kind.NEVER;
    }
}
