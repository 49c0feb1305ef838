package dev.tidelock.engine.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Iterables;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.End;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one keyed buffer: a queue at each of its ends, a private queue, and a table of rows with a clock. Every copy applies
 * its effects, and only the leader knows what they mean.
 *
 * <p>Steps use the <i>outer</i> side of each end's queue. The inner sides, and both sides of the private queue, are in no fragment, and are
 * numbered after the part's other ends. The outer side of the first output is the buffer's <i>face</i>, which stands for all of it in counts and changes.
 */
public final class KeyedStore {
    /** A row's objects here, and in the leader's indexes. */
    private static final int JOB_BYTES = 400;

    private static final int GROUP_BYTES = 192;

    /** Its mark, and its index and size once it is paged out. */
    private static final int ITEM_BYTES = 24;

    /** With the leader's note of its input. */
    private static final int GROUPED_ITEM_BYTES = ITEM_BYTES + 24;

    /** More than any buffer has queues. */
    private static final int QUEUES_LIMIT = 2 * ConnectorLimits.JOIN_INPUTS;

    /** The buffer's clock had reached {@code timeNanos} by {@code heardNanos} on this server's. */
    public record Received(long timeNanos, long heardNanos) {}

    public final Buffer buffer;
    public final Primitive.Keyed definition;

    /** By the buffer's end, and last the writing side of the private queue. */
    public final List<EndStore> outer;

    /** Likewise, and last the reading side of the private queue. */
    public final List<EndStore> inner;

    public final ClockReadings heard = new ClockReadings();

    /** Null unless it is a log. */
    public final @Nullable LogStore log;

    /** The latest time that another shard has told this leader while it sent the buffer. It is not saved. */
    private @Nullable Received received;

    private final int inputs;
    private final Deque<Integer> arrivals = new ArrayDeque<>(0);
    private final NavigableMap<Long, List<Long>> cancelMarks = new TreeMap<>();
    private TableRows rows = new TableRows();
    private KeyQueues queues;
    private Effect.Tally tally;
    private ImmutableSortedMap<Long, Long> arrearsNanos = ImmutableSortedMap.of();
    private ImmutableSet<String> confirmingPorts = ImmutableSet.of();
    private Effect.@Nullable Misfits misfits;
    private long furtherLateItems;
    private long rowHeapBytes;
    private long bareRowBytes;
    private long heapItemBytes;
    private long pagedBytes;
    private long rowItems;

    /** Adds the ends that no fragment has to {@code ends}. */
    KeyedStore(
            Buffer buffer,
            BiFunction<End.Kind, String, EndStore> named,
            List<EndStore> ends,
            Supplier<Items> queues,
            LongSupplier timeOfDay) {
        this.buffer = buffer;
        this.definition = requireNonNull(buffer.keyed());
        this.inputs = definition.inputNames().size();
        outer = new ArrayList<>();
        for (String name : buffer.endNames()) {
            outer.add(named.apply(outer.size() < inputs() ? End.Kind.PUSH : End.Kind.POP, name));
        }
        outer.add(addSide(face(), queues.get(), ends));
        inner = outer.stream().map(side -> addSide(side, side.items(), ends)).toList();
        Iterables.concat(outer, inner).forEach(side -> side.keyed = this);
        tally = new Effect.Tally(face().index(), 0, 0, 0);
        this.queues = new KeyQueues(outer.getLast().items());
        log = definition instanceof Primitive.Log
                ? new LogStore(outer.getFirst().items(), timeOfDay)
                : null;
    }

    public int inputs() {
        return inputs;
    }

    public EndStore face() {
        return outer.get(inputs());
    }

    public Effect.Tally tally() {
        return tally;
    }

    /** See {@link Effect.Arrears}. */
    public ImmutableSortedMap<Long, Long> arrearsNanos() {
        return arrearsNanos;
    }

    /** See {@link Effect.ConfirmingPort}. */
    public ImmutableSet<String> confirmingPorts() {
        return confirmingPorts;
    }

    public Effect.@Nullable Misfits misfits() {
        return misfits;
    }

    /** See {@link Effect.LateItems}. */
    public long furtherLateItems() {
        return furtherLateItems;
    }

    /** Whether it has just got its table from the other, which is in another deployment of its connector. */
    boolean isHeirOf(KeyedStore other) {
        return tally.timeNanos() == other.tally.timeNanos()
                && tally.cursor() == other.tally.cursor()
                && buffer.name().equals(other.buffer.name());
    }

    public @Nullable Received received() {
        return received;
    }

    void noteReceived(Received reading) {
        if (received == null || reading.timeNanos() > received.timeNanos()) {
            received = reading;
        }
    }

    public TableRows rows() {
        return rows;
    }

    public KeyQueues queues() {
        return queues;
    }

    /** The inputs of the items that wait in a join's inlets, in the order of their steps. */
    public Collection<Integer> arrivals() {
        return arrivals;
    }

    /** See {@link Effect.CancelMark}. Null if the cancel has none yet. */
    public @Nullable List<Long> cancelMark(long index) {
        return cancelMarks.get(index);
    }

    /** As {@link #held}, without the cancels that wait and the pieces at {@code cancelled}, which take no places. */
    public long heldInPlaces() {
        return definition.cancels()
                ? held()
                        - cancelInlet().size()
                        - outer.get(outer.size() - 2).items().size()
                : held();
    }

    private Items cancelInlet() {
        return outer.get(inputs - 1).items();
    }

    /** How many items, groups or jobs it holds. */
    public long held() {
        long held = tally.surplus() + queues.items();
        for (int end = 0; end < outer.size() - 1; end++) {
            held += definition.counts(end) ? outer.get(end).items().size() : 0;
        }
        return held;
    }

    /** As {@link #held}, but each of a join's groups counts as its items. */
    public long heldItems() {
        return definition instanceof Primitive.Join join
                ? held() - rows.size() + rowItems + face().items().size() * (join.inputs() - 1) + furtherLateItems
                : held();
    }

    /** As {@link #bytes}, without what it keeps for its own purposes. */
    public long itemBytes() {
        return heapItemBytes - rackBytes() + sum(this::liveBytes);
    }

    /** Of the values in it, on disk or not. */
    public long bytes() {
        return heapItemBytes + queues.looseBytes() + sum(Items::bytes);
    }

    public long heapBytes() {
        return rowHeapBytes() + sum(Items::heapBytes);
    }

    /** With its queues by key, and a log's cursors. */
    public long rowHeapBytes() {
        return rowHeapBytes
                + (misfits == null ? 0 : misfits.digests().size())
                + queues.heapBytes()
                + (log == null ? 0 : log.heapBytes());
    }

    /**
     * What running it would take of a heap that its table does not fit, and otherwise 0. A leader indexes every row, queue and filter, and may
     * bring each back from its shelf. Those share no objects with the index, so they take half as much again.
     */
    public long excessBytes() {
        return (rows.hasShelves() ? bareRowBytes * 3 / 2 + rackBytes() : 0)
                + (queues.hasShelves() ? queues.heapBytes() * 3 / 2 : 0)
                + (log != null && log.hasShelves() ? log.heapBytes() : 0);
    }

    /** Rows stay on their shelves, and are read as they are needed. */
    void unshelve() {
        queues.unshelve();
        if (log != null) {
            log.unshelve();
        }
    }

    void shelve(SpillSpace space) throws IOException {
        rows.shelve(space);
        queues.shelve(space);
        if (log != null) {
            log.shelve(space);
        }
    }

    /** The sizes of the rows' items that are not paged out. */
    public long heapItemBytes() {
        return heapItemBytes;
    }

    /** The sizes of the others. */
    public long pagedBytes() {
        return pagedBytes;
    }

    /** A rack pages no item out, so those in its rows count as its backlog. */
    private long rackBytes() {
        return definition.isRack() ? heapItemBytes : 0;
    }

    /** A rack that is as short as any buffer's head counts as little. */
    long diskBytes(Items queue) {
        return queue.diskBytes()
                + (queue.equals(outer.getLast().items()) ? Math.max(0, rackBytes() - Limits.MODEST_BYTES) : 0);
    }

    long liveBytes(Items queue) {
        if (queue.equals(outer.getLast().items())) {
            return pagedBytes + rackBytes() + queues.pagedBytes() + queues.looseBytes();
        }
        return definition instanceof Primitive.Jobs && queue.equals(face().items()) ? 0 : queue.bytes();
    }

    /** Over all its queues. */
    public long sum(ToLongFunction<Items> measure) {
        return outer.stream().map(EndStore::items).mapToLong(measure).sum();
    }

    /** The effects that rebuild it in another deployment, whose face has that number. {@link PartStore#resolve} finds the other ends there. */
    public Iterable<Effect> describeFor(int face) {
        List<Iterable<Effect>> runs = new ArrayList<>();
        for (EndStore side : outer) {
            int end = queueAt(face, runs.size());
            Items items = side.items();
            runs.add(Iterables.concat(
                    List.of(new Effect.Restart(end, items.start())), items.describe(end, items.start(), items.end())));
        }
        List<Effect> table = new ArrayList<>();
        describeTable(face, table::add);
        runs.add(table);
        return Iterables.concat(runs);
    }

    /** As in {@link #describeFor}: the queue of its first input, with no item, and numbers that go on. */
    public Effect describeEmptyInlet(int face) {
        return new Effect.Restart(queueAt(face, 0), outer.getFirst().items().end());
    }

    /** Stands for that end of the buffer with that face in another deployment. */
    public static int queueAt(int face, int queue) {
        return -1 - (face * QUEUES_LIMIT + queue);
    }

    /** Gives the effects that drop all that it holds. */
    public void empty(Consumer<Effect> out) {
        outer.forEach(
                side -> out.accept(new Effect.Restart(side.index(), side.items().end())));
        out.accept(new Effect.DropRows(face().index()));
    }

    static int resolve(int written, List<EndStore> ends) {
        return requireNonNull(ends.get((-1 - written) / QUEUES_LIMIT).keyed)
                .outer
                .get((-1 - written) % QUEUES_LIMIT)
                .index();
    }

    /** Gives the effects that rebuild all but its queues, at a face with that number. */
    public void describeTable(int face, Consumer<Effect> out) {
        if (!arrearsNanos.isEmpty()) {
            out.accept(new Effect.Arrears(face, arrearsNanos));
        }
        confirmingPorts.forEach(port -> out.accept(new Effect.ConfirmingPort(face, port)));
        if (misfits != null) {
            out.accept(new Effect.Misfits(face, misfits.belowRow(), misfits.digests()));
        }
        if (furtherLateItems > 0) {
            out.accept(new Effect.LateItems(face, furtherLateItems));
        }
        out.accept(new Effect.Tally(face, tally.timeNanos(), tally.surplus(), tally.cursor()));
        if (out instanceof StoreCopy copy) {
            KeyedStore target = requireNonNull(copy.target().end(face).keyed);
            target.rows = rows.copy();
            rows.stream().forEach(row -> target.count(row, 1));
        } else {
            rows.stream().forEach(row -> out.accept(new Effect.Row(face, row, 0)));
        }
        arrivals.forEach(input -> out.accept(new Effect.Arrival(face, input)));
        cancelMarks
                .tailMap(cancelInlet().start())
                .forEach((index, ends) -> out.accept(new Effect.CancelMark(face, index, ends)));
        if (out instanceof StoreCopy copy) {
            queues.copyTo(requireNonNull(copy.target().end(face).keyed).queues);
        } else {
            queues.describe(face, out);
        }
        if (log != null) {
            log.describe(face, out);
        }
    }

    void apply(Effect.OnTable effect) {
        switch (effect) {
            case Effect.Tally next -> tally = next;
            case Effect.ConfirmingPort(int _, String port) ->
                confirmingPorts = ImmutableSet.<String>builder()
                        .addAll(confirmingPorts)
                        .add(port)
                        .build();
            case Effect.OnQueue change -> queues.apply(change);
            case Effect.OnLog change -> requireNonNull(log).apply(change);
            case Effect.Misfits known -> misfits = known.digests().isEmpty() ? null : known;
            case Effect.LateItems late -> furtherLateItems = late.further();
            case Effect.Arrears arrears -> arrearsNanos = arrears.nanos();
            case Effect.Row(int _, TableRow row, int kept) -> put(kept == 0 ? row : row.after(rows.get(row.id), kept));
            case Effect.PageOut page ->
                put(rows.get(page.id()).pagedOutTo(outer.getLast().items()));
            case Effect.DropRow drop -> count(rows.remove(drop.id()), -1);
            case Effect.Arrival arrival -> arrivals.add(arrival.input());
            case Effect.CancelMark mark -> {
                cancelMarks.headMap(cancelInlet().start()).clear();
                cancelMarks.put(mark.index(), mark.inletEnds());
            }
            case Effect.DropArrivals drop -> {
                while (arrivals.size() > drop.kept()) {
                    arrivals.remove();
                }
            }
            case Effect.DropRows all -> {
                arrivals.clear();
                arrearsNanos = ImmutableSortedMap.of();
                rows = new TableRows();
                rowHeapBytes = 0;
                queues = new KeyQueues(outer.getLast().items());
                bareRowBytes = 0;
                heapItemBytes = 0;
                pagedBytes = 0;
                rowItems = 0;
                furtherLateItems = 0;
                misfits = null;
                tally = new Effect.Tally(all.end(), tally.timeNanos(), 0, tally.cursor());
            }
        }
    }

    private void put(TableRow row) {
        count(row, 1);
        TableRow replaced = rows.put(row);
        if (replaced != null) {
            count(replaced, -1);
        }
    }

    private void count(TableRow row, long sign) {
        long ownBytes = definition instanceof Primitive.Join
                ? GROUP_BYTES + (long) GROUPED_ITEM_BYTES * row.itemCount()
                : JOB_BYTES + (long) ITEM_BYTES * row.itemCount();
        ownBytes += 2L * row.key.length();
        rowHeapBytes += sign * ownBytes;
        bareRowBytes += sign * ownBytes;
        rowItems += sign * row.itemCount();
        pagedBytes += sign * row.bytesFrom(0);
        for (Value item : row.heapItems) {
            rowHeapBytes += sign * item.heapBytes();
            heapItemBytes += sign * item.size();
            pagedBytes -= sign * item.size();
        }
    }

    private static EndStore addSide(EndStore other, Items items, List<EndStore> ends) {
        ends.add(other.opposite(ends.size(), items));
        return ends.getLast();
    }
}
