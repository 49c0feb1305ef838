package dev.tidelock.engine.keyed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.buffer.Sought;
import dev.tidelock.engine.end.Dispenser;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.LogStore;
import dev.tidelock.model.LogItems;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A log's items stay in its inlet, where {@link Subscribers} read them, until their {@link Marks} are due and no cursor holds them.
 * Its output's queue stays empty, and it has no rows.
 */
final class Log implements Kind {
    /** A week's marks then take 400 MB of disk, if items never stop coming. */
    private static final long BETWEEN_MARKS_MILLIS = 40;

    private final Table table;
    private final LogStore store;
    private final Queue inlet;
    private final Marks marks;
    private final LogReader reader;
    private final Lags lags;
    private final Subscribers subscribers;
    private final Runnable lookAgain;

    /** Whether places may be free, and only the disk can tell. */
    private boolean awaitsDisk;

    Log(Primitive.Log definition, Table table) {
        this.table = table;
        store = requireNonNull(table.store.log);
        inlet = table.queues.get(Primitive.Log.IN);
        marks = new Marks(table, definition.millis(), BETWEEN_MARKS_MILLIS);
        reader = new LogReader(table.part, inlet.items);
        lookAgain = inlet::wake;
        lags = new Lags(table);
        subscribers = new Subscribers(table, reader, lags, lookAgain);
        inlet.readBy(subscribers::noteSealed);
    }

    @Override
    public void absorb() {
        subscribers.wakeWaiting();
    }

    @Override
    public long advance() {
        if (table.part.timeOfDay.isFarAhead(store.newestMillis())) {
            var _ = table.part.timeOfDay.use();
        }
        return Math.min(marks.add(store.newestMillis()), dropDue());
    }

    @Override
    public Dispenser dispenser() {
        return subscribers;
    }

    @Override
    public boolean takesRuns(int input) {
        return true;
    }

    @Override
    public boolean hasRows() {
        return false;
    }

    /** It has left once any subscriber has passed it. */
    @Override
    public boolean mayHold(Sought attempt) {
        Items items = table.queues.getFirst().items;
        long furthest = requireNonNull(table.store.log).cursors().stream()
                .mapToLong(Effect.Subscribe::offset)
                .reduce(items.start(), Math::max);
        return attempt.mayLieIn("", furthest, items.end());
    }

    @Override
    public boolean affects(int used, int other) {
        return true;
    }

    @Override
    public long room(int input) {
        return table.store.buffer.capacity() - inlet.items.size();
    }

    @Override
    public boolean hasMore(int end) {
        return end == Primitive.Log.IN && awaitsDisk;
    }

    @Override
    public boolean isExact(int end) {
        return !hasMore(end);
    }

    @Override
    public long hiddenAgeMillis() {
        return lags.ofLaggard().map(lags::millis).orElse(0L);
    }

    @Override
    public long unacknowledgedItems() {
        return lags.ofLaggard().map(Lags.Lag::unacknowledged).orElse(0L);
    }

    /** A key is the offset to begin at. */
    @Override
    public void list(@Nullable String key, Listing listing) {
        Long from = key == null ? Long.valueOf(0) : Longs.tryParse(key);
        if (from != null) {
            listing.scan(inlet, Math.clamp(from, inlet.items.start(), inlet.items.end()), _ -> true, item -> item);
        }
    }

    @Override
    public Map<String, Long> census() {
        long untaken = inlet.items.end() - subscribers.firstHeld();
        return ImmutableMap.of(
                "kept for their time", inlet.items.size() - untaken, "that a subscriber has yet to take", untaken);
    }

    @Override
    public PartReport.Log reportLog() {
        return subscribers.report();
    }

    private long dropDue() {
        long held = subscribers.firstHeld();
        long next = inlet.items.start();
        long droppedMillis = store.droppedMillis();
        long nextMark = marks.queue.items.start();
        Marks.Mark mark;
        for (; (mark = marks.at(nextMark)) != null && isDue(mark) && mark.limit() <= held; nextMark++) {
            droppedMillis = Math.max(droppedMillis, mark.epochMillis());
            next = Math.max(next, mark.limit());
        }
        awaitsDisk = mark == null && nextMark < marks.queue.items.end();
        if (mark != null && isDue(mark) && next < held) {
            // A seek to a time must know whether it has missed this item.
            Value last = reader.at(held - 1, lookAgain);
            awaitsDisk = last == null;
            if (last != null) {
                droppedMillis = Math.max(droppedMillis, LogItems.epochMillis(last));
                next = held;
            }
        }
        if (droppedMillis > store.droppedMillis()) {
            table.part.write(new Effect.LogTimes(table.store.face().index(), droppedMillis, store.newestMillis()));
        }
        inlet.dropBefore(next);
        marks.queue.dropBefore(nextMark);
        if (mark != null && !isDue(mark)) {
            return marks.dueNanos(mark);
        }
        return marks.queue.items.size() > 0 ? marks.lastDueNanos() : NEVER;
    }

    private boolean isDue(Marks.Mark mark) {
        return marks.dueNanos(mark) <= table.nowNanos();
    }
}
