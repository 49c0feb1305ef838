package dev.tidelock.engine.keyed;

import com.google.common.collect.ImmutableMap;
import dev.tidelock.engine.buffer.Sought;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Items stay in the inlet until their {@link Marks} are due and the outlet wants them. It has no rows. */
final class Delay implements Kind {
    private static final long BETWEEN_MARKS_MILLIS = 5;

    /** An item that enters the outlet so long after it was due keeps that date. */
    private static final long BACKDATED_MILLIS = 1000;

    private static final int OUTPUT = 1;

    private final Table table;
    private final long waitMillis;
    private final Queue inlet;
    private final Queue outlet;
    private final Marks marks;

    private boolean mayHaveDue;

    Delay(Primitive.Delay definition, Table table) {
        this.table = table;
        waitMillis = definition.millis();
        inlet = table.queues.getFirst();
        outlet = table.queues.get(OUTPUT);
        marks = new Marks(table, waitMillis, BETWEEN_MARKS_MILLIS);
    }

    @Override
    public long advance() {
        return Math.min(marks.add(Marks.NO_DATE), release());
    }

    @Override
    public boolean hasRows() {
        return false;
    }

    /** Its items stay in the inlet. */
    @Override
    public boolean mayHold(Sought attempt) {
        return false;
    }

    @Override
    public boolean affects(int used, int other) {
        return used == OUTPUT || waitMillis == 0;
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

    private long release() {
        long next = inlet.items.start();
        long nextMark = marks.queue.items.start();
        long dueNanos = NEVER;
        for (Marks.Mark mark; (mark = marks.at(nextMark)) != null; nextMark++) {
            long endNanos = marks.dueNanos(mark);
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
        marks.queue.dropBefore(nextMark);
        mayHaveDue = dueNanos == NEVER && marks.queue.items.size() > 0;
        return mayHaveDue ? marks.lastDueNanos() : dueNanos;
    }
}
