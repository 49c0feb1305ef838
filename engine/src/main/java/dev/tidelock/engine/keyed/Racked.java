package dev.tidelock.engine.keyed;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.match.Rack;
import dev.tidelock.engine.buffer.Sought;
import dev.tidelock.engine.end.RackLane;
import dev.tidelock.engine.store.TableRow;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bag or a pool. Each item is a row, whose id is its place in the order of arrival and whose time is when it came. Any may be the next to leave, so all stay
 * in the heap, and its first output has a {@link RackLane} in place of a queue.
 */
abstract sealed class Racked implements Kind, RackLane.Keeper permits Bag, Pool {
    private static final long[] NO_MARKS = {};

    final Table table;
    final Queue inlet;
    final RackLane lane;

    Racked(Table table) {
        this.table = table;
        inlet = table.queues.getFirst();
        lane = requireNonNull(table.queues.get(table.inputs).outer.rackLane());
    }

    /** To be called once the kind is built. */
    final Kind start() {
        lane.keepBy(this);
        table.store.rows().stream().forEach(row -> index(row.id, row.key, row.heapItems.getFirst()));
        lane.refresh();
        return this;
    }

    /** Makes a row's item one that searches find. */
    void index(long id, String key, Value item) {
        var _ = lane.add(id, item);
    }

    /** The item of that row, as searches know it. */
    abstract Rack.Held held(TableRow row);

    /** Makes a row of the inlet's item at that index. */
    final void store(long index, String key, Value item) {
        inlet.recall(index);
        index(table.cursor, key, item);
        table.put(new TableRow(table.cursor++, key, table.nowNanos(), NO_MARKS, List.of(item)), 0);
    }

    /** Drops a row and its item. */
    final void discard(TableRow row) {
        discard(row, held(row));
    }

    void discard(TableRow row, Rack.Held held) {
        lane.remove(held);
        table.drop(row.id);
    }

    @Override
    public final void give(Rack.Held held) {
        TableRow row = table.row(held.number);
        table.recall(row);
        discard(row, held);
    }

    @Override
    public final Rack.@Nullable Held oldest() {
        TableRow row = table.store.rows().ceiling(0);
        return row == null ? null : held(row);
    }

    @Override
    public void saveUnabsorbed() {
        table.save(surplus());
    }

    @Override
    public long advance() {
        return NEVER;
    }

    @Override
    public boolean hasRows() {
        return false;
    }

    @Override
    public long surplus() {
        return table.store.rows().size();
    }

    @Override
    public boolean mayHold(Sought attempt) {
        return table.rowsMayHold(attempt);
    }

    @Override
    public boolean affects(int used, int other) {
        return true;
    }

    @Override
    public long room(int input) {
        return table.isFull() ? 0 : table.store.buffer.capacity() - surplus() - inlet.items.size();
    }

    /** An input that only lacks memory is no reason to lose an item. */
    @Override
    public boolean isExact(int end) {
        return end == 0 ? !table.isFull() : inlet.items.size() == 0;
    }

    final void list(Stream<TableRow> rows, Listing listing) {
        rows.limit(listing.limit).forEach(row -> listing.add(row, List::getFirst));
    }

    @Override
    public Map<String, Long> census() {
        return Map.of("held", surplus() + inlet.items.size());
    }
}
