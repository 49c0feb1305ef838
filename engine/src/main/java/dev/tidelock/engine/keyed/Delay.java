package dev.tidelock.engine.keyed;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Items stay in the inlet until they are due and the outlet wants them. It has no rows. The private queue has a <i>mark</i> for each run
 * of items: a time by which all below some index had come.
 */
final class Delay implements Kind {
    /** Items that come sooner after a mark wait for the next, which makes them at most this late. */
    private static final long BETWEEN_MARKS_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** An item that enters the outlet so long after it was due keeps that date. */
    private static final long BACKDATED_MILLIS = 1000;

    private static final int OUTPUT = 1;

    private record Mark(long limit, long timeNanos) {
        static Mark of(Value stored) {
            ByteBuffer bytes = stored.bytes().asReadOnlyByteBuffer();
            return new Mark(bytes.getLong(), bytes.getLong());
        }

        Value stored() {
            return new Value(
                    ByteString.copyFrom(ByteBuffer.allocate(2 * Long.BYTES)
                            .putLong(limit)
                            .putLong(timeNanos)
                            .flip()),
                    true);
        }
    }

    private final Table table;
    private final long waitNanos;
    private final Queue inlet;
    private final Queue outlet;
    private final Queue marks;

    /** No mark is later. The table's cursor is the last one's limit. */
    private long markedNanos;

    private boolean mayHaveDue;

    Delay(Primitive.Delay definition, Table table) {
        this.table = table;
        waitNanos = TimeUnit.MILLISECONDS.toNanos(definition.millis());
        inlet = table.queues.getFirst();
        outlet = table.queues.get(OUTPUT);
        marks = table.queues.getLast();
        markedNanos = table.nowNanos();
    }

    @Override
    public long advance() {
        return Math.min(mark(), release());
    }

    @Override
    public boolean hasRows() {
        return false;
    }

    @Override
    public boolean affects(int used, int other) {
        return used == OUTPUT || waitNanos == 0;
    }

    @Override
    public long room(int input) {
        return table.store.buffer.capacity() - table.store.held();
    }

    @Override
    public boolean hasMore(int end) {
        return end == OUTPUT && mayHaveDue;
    }

    @Override
    public void list(@Nullable String key, Listing listing) {
        if (key == null) {
            Stream.of(outlet, inlet)
                    .forEach(queue -> listing.scan(queue, queue.items.start(), _ -> true, item -> item));
        }
    }

    @Override
    public Map<String, Long> census() {
        return ImmutableMap.of(
                "due", outlet.items.size(), mayHaveDue ? "behind those" : "not due yet", inlet.items.size());
    }

    private long mark() {
        if (table.cursor >= inlet.items.end()) {
            return NEVER;
        }
        long dueNanos = markedNanos + Math.min(BETWEEN_MARKS_NANOS, waitNanos);
        if (table.nowNanos() < dueNanos) {
            return dueNanos;
        }
        markedNanos = table.nowNanos();
        table.cursor = inlet.items.end();
        marks.add(new Mark(table.cursor, markedNanos).stored());
        return NEVER;
    }

    private long release() {
        long next = inlet.items.start();
        long nextMark = marks.items.start();
        long dueNanos = NEVER;
        for (Value stored; nextMark < marks.items.end() && (stored = marks.nearFront(nextMark)) != null; nextMark++) {
            Mark mark = Mark.of(stored);
            long endNanos = table.dueNanos(mark.timeNanos(), mark.timeNanos() + waitNanos);
            if (endNanos > table.nowNanos()) {
                dueNanos = endNanos;
                break;
            }
            for (Value item;
                    next < mark.limit() && outlet.wantsMore() && (item = inlet.nearFront(next)) != null;
                    next++) {
                inlet.recall(next);
                outlet.add(item);
            }
            long overdueMillis = TimeUnit.NANOSECONDS.toMillis(table.nowNanos() - endNanos);
            if (overdueMillis > BACKDATED_MILLIS && outlet.items.stampedEnd() < outlet.items.end()) {
                outlet.backdate(overdueMillis);
            }
            if (next < mark.limit()) {
                break;
            }
        }
        inlet.dropBefore(next);
        marks.dropBefore(nextMark);
        mayHaveDue = dueNanos == NEVER && marks.items.size() > 0;
        // While a reader or the disk holds it up, the clock must still be logged until the last item is due.
        return mayHaveDue && markedNanos + waitNanos > table.nowNanos() ? markedNanos + waitNanos : dueNanos;
    }
}
