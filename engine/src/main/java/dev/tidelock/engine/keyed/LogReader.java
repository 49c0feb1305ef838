package dev.tidelock.engine.keyed;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.part.Occupant;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.Segment;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Value;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log's items at any offset. It keeps the chunks that are in use, so subscribers that are near each other share one read,
 * and those that keep up need none. A chunk goes once it has been passed or has lain idle, or when memory is short.
 */
final class LogReader extends Occupant.Paged {
    private static final long IDLE_MILLIS = 1000;
    private static final long RETRY_MILLIS = 100;

    /** More would only be read and not yet needed, since a reader's takes are bounded too. */
    private static final long MOST_BYTES = 2 * Limits.KEPT_BYTES;

    /** Items in a row that are at hand. */
    record Stretch(long end, LongFunction<Value> items) {}

    private static final class Entry {
        final long heapBytes;
        final Set<Runnable> waiting = new LinkedHashSet<>(0);

        @Nullable
        List<Value> items;

        /** It has been read for someone who has yet to look at it. */
        boolean isAwaited;

        boolean isIdle;

        Entry(long heapBytes) {
            this.heapBytes = heapBytes;
        }
    }

    private final LivePart part;
    private final Items items;
    private final SequencedMap<Chunk, Entry> leastRecentFirst = new LinkedHashMap<>(4, 0.75f, true);
    private final Chore dropIdle;
    private long loadedBytes;

    LogReader(LivePart part, Items items) {
        super(part, Budget.Kind.LOADED_ITEMS);
        this.part = part;
        this.items = items;
        this.dropIdle = new Chore(part.context.timers.afterMillis(IDLE_MILLIS), this::dropIdle);
    }

    /** Null while that item is on disk. Then {@code again} runs once it is worth asking again. */
    @Nullable
    Stretch from(long offset, Runnable again) {
        Segment segment = items.unloadedAt(offset);
        if (segment == null) {
            return new Stretch(items.stretchEnd(offset), items::at);
        }
        Entry entry = load(segment);
        List<Value> loaded = entry.items;
        entry.isAwaited = loaded == null;
        entry.isIdle = false;
        if (loaded == null) {
            entry.waiting.add(again);
            return null;
        }
        return new Stretch(segment.end(), index -> loaded.get((int) (index - segment.origin())));
    }

    /** As {@link #from}, for one item. */
    @Nullable
    Value at(long offset, Runnable again) {
        Stretch stretch = from(offset, again);
        return stretch == null ? null : stretch.items().apply(offset);
    }

    /** Begins to read up to so many chunks from that offset on, as far as memory is plentiful. */
    void readAhead(long offset, int chunks) {
        Segment segment;
        for (long next = offset; chunks-- > 0 && (segment = items.unloadedAt(next)) != null; next = segment.end()) {
            if (!leastRecentFirst.containsKey(segment.chunk()) && !hasRoomFor(segment.chunkHeapBytes())) {
                return;
            }
            var _ = load(segment);
        }
    }

    /** Those loose items have just become that chunk. */
    void keep(Chunk chunk, List<Value> sealed) {
        Entry entry = new Entry(Segment.heapBytesOf(chunk));
        if (hasRoomFor(entry.heapBytes) && leastRecentFirst.putIfAbsent(chunk, entry) == null) {
            fill(entry, sealed);
        }
    }

    /** Nobody is about to need that chunk. */
    void release(Chunk chunk) {
        Entry entry = leastRecentFirst.get(chunk);
        if (entry != null && entry.items != null && !entry.isAwaited) {
            leastRecentFirst.remove(chunk);
            count(-entry.heapBytes);
        }
    }

    @Override
    public long evict() {
        long before = loadedBytes;
        dropIf(entry -> loadedBytes > before / 2 && !entry.isAwaited);
        return before - loadedBytes;
    }

    /** Reads reserve their room, so nothing needs holding back. */
    @Override
    protected boolean hasRoom() {
        return true;
    }

    @Override
    protected void reviewed() {}

    private boolean hasRoomFor(long moreBytes) {
        return use.bytes() + moreBytes <= MOST_BYTES && use.allows(use.bytes() + moreBytes);
    }

    private Entry load(Segment segment) {
        Chunk chunk = segment.chunk();
        Entry known = leastRecentFirst.get(chunk);
        if (known != null) {
            return known;
        }
        dropIf(entry -> loadedBytes > MOST_BYTES && !entry.isAwaited);
        Entry entry = new Entry(segment.chunkHeapBytes());
        leastRecentFirst.put(chunk, entry);
        use.reserve(
                entry.heapBytes,
                () -> part.context.disk().read(chunk, values -> loaded(entry, values), () -> failed(chunk, entry)));
        return entry;
    }

    private void loaded(Entry entry, List<Value> values) {
        use.add(-entry.heapBytes);
        if (part.isAlive()) {
            part.context.count(Counter.CHUNKS_LOADED);
            fill(entry, values);
            List<Runnable> waiting = List.copyOf(entry.waiting);
            entry.waiting.clear();
            waiting.forEach(Runnable::run);
        }
    }

    private void failed(Chunk chunk, Entry entry) {
        use.add(-entry.heapBytes);
        part.context.timers.afterMillis(RETRY_MILLIS).accept(() -> {
            leastRecentFirst.remove(chunk);
            if (part.isAlive()) {
                entry.waiting.forEach(Runnable::run);
            }
        });
    }

    private void fill(Entry entry, List<Value> values) {
        entry.items = values;
        count(entry.heapBytes);
        dropIdle.schedule();
    }

    private void dropIdle() {
        dropIf(entry -> entry.isIdle);
        leastRecentFirst.values().forEach(entry -> entry.isIdle = entry.items != null);
        if (loadedBytes > 0) {
            dropIdle.schedule();
        }
    }

    private void dropIf(Predicate<Entry> needless) {
        leastRecentFirst.values().removeIf(entry -> {
            boolean goes = entry.items != null && needless.test(entry);
            if (goes) {
                count(-entry.heapBytes);
            }
            return goes;
        });
    }

    private void count(long moreBytes) {
        loadedBytes += moreBytes;
        var _ = weigh(loadedBytes);
    }
}
