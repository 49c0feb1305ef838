package dev.tidelock.engine.keyed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import dev.tidelock.automaton.cel.Keys;
import dev.tidelock.automaton.match.Rack;
import dev.tidelock.engine.store.TableRow;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Items become rows after their steps, in the order of the inlet. So no younger one can be found before an older one. */
final class Bag extends Racked implements Cancellable {
    /** Null unless it can be cancelled. */
    private final @Nullable Keys keys;

    /** The ids of each key's rows, oldest first. */
    private final SetMultimap<String, Long> byKey =
            MultimapBuilder.hashKeys().linkedHashSetValues(1).build();

    Bag(Primitive.Bag definition, Table table) {
        super(table);
        keys = definition.cancels() ? new Keys(definition.key()) : null;
    }

    @Override
    void index(long id, String key, Value item) {
        super.index(id, key, item);
        if (keys != null) {
            byKey.put(key, id);
        }
    }

    @Override
    void discard(TableRow row, Rack.Held held) {
        super.discard(row, held);
        byKey.remove(row.key, row.id);
    }

    @Override
    public boolean gather(String key, Piece piece) {
        if (inlet.items.start() < table.cancels.limit(0)) {
            return false;
        }
        var _ = rowsOf(key).allMatch(row -> piece.add(row, 1));
        return true;
    }

    @Override
    public List<Value> cancel(TableRow row, List<Value> items) {
        discard(row);
        return items;
    }

    private Stream<TableRow> rowsOf(String key) {
        return byKey.get(key).stream().map(table::row);
    }

    @Override
    Rack.Held held(TableRow row) {
        return requireNonNull(lane.rack().numbered(row.id));
    }

    @Override
    public void absorb() {
        long next = inlet.items.start();
        for (Value item; next < table.cancels.limit(0) && (item = inlet.nearFront(next)) != null; next++) {
            store(next, keys == null ? "" : keys.of(item), item);
        }
        inlet.dropBefore(next);
    }

    @Override
    public void saveMisfits(List<Value> asking) {
        throw new IllegalStateException("only a pool is asked");
    }

    @Override
    public boolean takesRuns(int input) {
        return true;
    }

    @Override
    public boolean hasMore(int end) {
        return end > 0 && inlet.items.size() > 0;
    }

    @Override
    public long hiddenAgeMillis() {
        TableRow oldest = table.store.rows().ceiling(0);
        return oldest == null ? 0 : TimeUnit.NANOSECONDS.toMillis(table.nowNanos() - oldest.timeNanos);
    }

    @Override
    public void list(@Nullable String key, Listing listing) {
        if (key == null) {
            list(table.store.rows().stream(), listing);
            listing.scan(inlet, inlet.items.start(), _ -> true, item -> item);
        } else {
            list(rowsOf(key), listing);
        }
    }
}
