package dev.tidelock.engine.keyed;

import dev.tidelock.automaton.cel.Keys;
import dev.tidelock.engine.end.Runs;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.HeapPlace;
import dev.tidelock.engine.store.KeyQueue;
import dev.tidelock.engine.store.KeyQueue.Entry;
import dev.tidelock.engine.store.KeyQueue.Extent;
import dev.tidelock.engine.store.KeyQueues;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Table}'s {@link KeyQueues}, as a {@link Kind} uses them. Its {@link QueuePager} decides which items are on disk. */
final class QueuesByKey {
    /** So that a reader which takes one item at a time does not wait for the disk each time. */
    private static final int LEAST_READ = 32;

    final ExtentReader reader;
    final QueuePager pager;

    private final Table table;
    private final int face;

    /** @param onRead is told of a queue whose {@link #front} was on disk, once it may be asked for again */
    QueuesByKey(Table table, Consumer<KeyQueue> onRead) {
        this.table = table;
        this.face = table.store.face().index();
        this.reader = new ExtentReader(table.part, table.queues.getLast().items, queue -> {
            onRead.accept(queue);
            table.wake();
        });
        this.pager = new QueuePager(table, reader);
    }

    @Nullable
    KeyQueue of(String key) {
        return table.store.queues().of(key);
    }

    /** No entry of that item's queue has a lower tag, nor any entry if the item is null. */
    long leastTag(@Nullable Keys keys, @Nullable Value item) {
        Stream<KeyQueue> queues = keys == null || item == null
                ? table.store.queues().all().stream()
                : Stream.ofNullable(of(keys.of(item)));
        return queues.mapToLong(KeyQueue::leastTag).min().orElse(Long.MAX_VALUE);
    }

    /** The item must be JSON, and the tag no lower than the key's last. */
    KeyQueue add(String key, long tag, Value item) {
        KeyQueues all = table.store.queues();
        KeyQueue queue = all.of(key);
        long id = queue == null ? all.unusedId() : queue.id;
        if (queue == null) {
            table.write(new Effect.OpenQueue(face, id, key));
        }
        item.keepDecoded(null);
        table.write(new Effect.Enqueue(face, id, tag, item));
        return all.get(id);
    }

    /** The queue's first entries, up to that count and {@linkplain Runs#weight weight}. There is at least one, unless that is on disk. */
    List<Entry> front(KeyQueue queue, int most, long mostBytes) {
        Extent first = queue.firstExtent();
        List<Value> packed = first == null ? null : reader.front(first, 1, Math.max(most, LEAST_READ));
        int count = Math.min(most, first == null ? queue.looseCount() : packed == null ? 0 : packed.size());
        List<Entry> entries = new ArrayList<>(count);
        for (long leftBytes = mostBytes; entries.size() < count && (entries.isEmpty() || leftBytes > 0); ) {
            entries.add(packed == null ? queue.loose(entries.size()) : Entry.unpack(packed.get(entries.size())));
            leftBytes -= Runs.weight(entries.getLast().item());
        }
        return entries;
    }

    /** To be called before so many of its {@link #front} go elsewhere, so that those which are loose are not logged again. */
    void recall(KeyQueue queue, int count) {
        for (int place = 0; place < count && queue.firstExtent() == null; place++) {
            table.part.context.journal.recall(
                    table.part.store, queue.loose(place).item(), HeapPlace.inKeyQueue(face, queue.id, place));
        }
    }

    /** Removes its first so many. That reads nothing, so a whole queue can go at once. */
    void drop(KeyQueue queue, long count) {
        Extent first = queue.firstExtent();
        table.write(new Effect.Dequeue(face, queue.id, count));
        if (first != null) {
            reader.review(first);
        }
    }

    /** Lists the entries of all queues, or of one key's. */
    void list(@Nullable String key, Listing listing, BiFunction<String, Value, Value> show) {
        KeyQueue only = key == null ? null : of(key);
        long left = listing.limit;
        for (KeyQueue queue :
                key == null ? table.store.queues().all() : only == null ? List.<KeyQueue>of() : List.of(only)) {
            for (Extent extent = queue.firstExtent(); extent != null && left > 0; extent = extent.next()) {
                listing.add(
                        table.queues.getLast(),
                        extent.start(),
                        extent.end,
                        packed -> show.apply(queue.key, Entry.unpack(packed).item()));
                left -= extent.count();
            }
            for (int place = 0; place < queue.looseCount() && left > 0; place++, left--) {
                listing.add(queue.loose(place).item(), item -> show.apply(queue.key, item));
            }
            if (left <= 0) {
                return;
            }
        }
    }
}
