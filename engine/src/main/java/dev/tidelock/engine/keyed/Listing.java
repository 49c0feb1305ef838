package dev.tidelock.engine.keyed;

import dev.tidelock.engine.Admin;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.TableRow;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Collects what a keyed buffer holds now, for {@code inspect}. Its {@link Kind} says what to list, and this reads the parts that lie on disk. */
final class Listing {
    /** No answer has room for more. */
    private static final long MOST_LISTED_BYTES = 4 << 20;

    /** After so long, it answers with the place at which to go on. */
    private static final long PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** An item or a range of a chunk, who gets each, and where it begins if it is part of a {@link #scan}. */
    private record Source(Effect items, Consumer<Value> sink, Admin.@Nullable Bookmark place) {}

    final int limit;

    private final Table table;
    private final Consumer<Admin.Found> saved;
    private final Deque<Source> rest = new ArrayDeque<>();
    private final List<Value> found = new ArrayList<>();
    private long listedBytes;
    private final long startNanos;

    /** All that is added before this place was on an earlier page. */
    private Admin.@Nullable Bookmark skippedUntil;

    private boolean hasRead;

    Listing(Table table, Admin.@Nullable Bookmark from, int limit, Consumer<Admin.Found> saved) {
        this.table = table;
        this.skippedUntil = from;
        this.limit = limit;
        this.saved = saved;
        this.startNanos = table.part.context.host.nanos();
    }

    /** Lists the wanted items from that index to the queue's end. To be called at most once for each queue. */
    void scan(Queue queue, long from, Predicate<Value> wanted, UnaryOperator<Value> show) {
        int number = table.queues.indexOf(queue);
        long index = from;
        if (skippedUntil != null && skippedUntil.queue() == number) {
            index = Math.clamp(skippedUntil.index(), from, queue.items.end());
            skippedUntil = null;
        }
        Consumer<Value> sink = item -> {
            if (hasRoom() && wanted.test(item)) {
                list(show.apply(item));
            }
        };
        for (Effect items : queue.items.describe(0, index, queue.items.end())) {
            add(items, sink, new Admin.Bookmark(number, index));
            index += items instanceof Effect.AppendChunk sealed
                    ? sealed.count()
                    : items instanceof Effect.Append ? 1 : 0;
        }
    }

    /** Lists one item of a queue. */
    void add(Queue queue, long index, UnaryOperator<Value> show) {
        add(queue, index, index + 1, show);
    }

    /** Lists a range of a queue. */
    void add(Queue queue, long from, long to, UnaryOperator<Value> show) {
        queue.items.describe(0, from, to).forEach(items -> add(items, shown(show), null));
    }

    /** Lists an item that is in the heap. */
    void add(Value item, UnaryOperator<Value> show) {
        add(new Effect.Append(0, item), shown(show), null);
    }

    private Consumer<Value> shown(UnaryOperator<Value> show) {
        return item -> {
            if (hasRoom()) {
                list(show.apply(item));
            }
        };
    }

    /** Lists a row that has items. */
    void add(TableRow row, Function<List<Value>, Value> show) {
        List<Value> items = new ArrayList<>();
        Consumer<Value> sink = item -> {
            items.add(item);
            if (items.size() == row.itemCount()) {
                list(show.apply(items));
            }
        };
        for (int item = 0; item < row.pagedCount(); item++) {
            long index = row.pagedIndex(item);
            table.queues.getLast().items.describe(0, index, index + 1).forEach(paged -> add(paged, sink, null));
        }
        row.heapItems.forEach(item -> add(new Effect.Append(0, item), sink, null));
    }

    private void add(Effect items, Consumer<Value> sink, Admin.@Nullable Bookmark place) {
        if (skippedUntil == null) {
            rest.add(new Source(items, sink, place));
        }
    }

    void collect() {
        Context context = table.part.context;
        for (; !rest.isEmpty() && hasRoom(); rest.remove()) {
            Source source = rest.element();
            if (source.items() instanceof Effect.Append loose) {
                source.sink().accept(loose.value());
            } else if (source.items() instanceof Effect.AppendChunk sealed) {
                List<Value> all = context.chunks.get(sealed.chunk());
                if (all == null) {
                    if (hasRead && source.place() != null && context.host.nanos() - startNanos > PAGE_NANOS) {
                        answer(source.place());
                    } else {
                        hasRead = source.place() != null;
                        // Silence tells the caller of a failed read. An answer would pass for all that there is.
                        context.chunks.load(sealed.chunk(), this::collect, () -> {});
                    }
                    return;
                }
                all.subList(sealed.skip(), sealed.skip() + sealed.count()).forEach(source.sink());
            }
        }
        answer(null);
    }

    private boolean hasRoom() {
        return found.size() < limit && listedBytes < MOST_LISTED_BYTES;
    }

    private void list(Value shown) {
        found.add(shown);
        listedBytes += shown.size();
    }

    private void answer(Admin.@Nullable Bookmark next) {
        table.part.context.afterCommit(() -> saved.accept(new Admin.Found(found, next)));
    }
}
