package dev.tidelock.engine.keyed;

import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.TableRow;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Collects what a keyed buffer holds now, for {@code inspect}. Its {@link Kind} says what to list, and this reads the parts that lie on disk. */
final class Listing {
    /** No answer has room for more. */
    private static final long MOST_LISTED_BYTES = 4 << 20;

    /** The caller would not wait for more. */
    private static final long MOST_READ_BYTES = 2L << 30;

    /** An item or a range of a chunk, and who gets each. */
    private record Source(Effect items, Consumer<Value> sink) {}

    final int limit;

    private final Table table;
    private final Consumer<List<Value>> saved;
    private final Deque<Source> rest = new ArrayDeque<>();
    private final List<Value> found = new ArrayList<>();
    private long listedBytes;
    private long readBytes;

    Listing(Table table, int limit, Consumer<List<Value>> saved) {
        this.table = table;
        this.limit = limit;
        this.saved = saved;
    }

    void add(Queue queue, Predicate<Value> wanted, UnaryOperator<Value> show) {
        add(queue, queue.items.start(), queue.items.end(), wanted, show);
    }

    void add(Queue queue, long from, long to, Predicate<Value> wanted, UnaryOperator<Value> show) {
        Consumer<Value> sink = item -> {
            if (hasRoom() && wanted.test(item)) {
                list(show.apply(item));
            }
        };
        queue.items.describe(0, from, to).forEach(items -> rest.add(new Source(items, sink)));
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
            rest.add(new Source(
                    table.queues
                            .getLast()
                            .items
                            .describe(0, index, index + 1)
                            .iterator()
                            .next(),
                    sink));
        }
        row.heapItems.forEach(item -> rest.add(new Source(new Effect.Append(0, item), sink)));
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
                    readBytes += sealed.chunk().itemBytes();
                    context.chunks.load(sealed.chunk(), this::collect, this::answer);
                    return;
                }
                all.subList(sealed.skip(), sealed.skip() + sealed.count()).forEach(source.sink());
            }
        }
        answer();
    }

    private boolean hasRoom() {
        return found.size() < limit && listedBytes < MOST_LISTED_BYTES && readBytes < MOST_READ_BYTES;
    }

    private void list(Value shown) {
        found.add(shown);
        listedBytes += shown.size();
    }

    private void answer() {
        table.part.context.afterCommit(() -> saved.accept(found));
    }
}
