package dev.tidelock.engine.keyed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tidelock.automaton.cel.Keys;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.engine.buffer.Sought;
import dev.tidelock.engine.store.TableRow;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An open group is a row: its time is when it was opened, and its marks are the inputs of its items. Rows are in the order of their deadlines.
 *
 * <p>Each input fills the groups of a key oldest first. So only the oldest can be full, and groups always leave from the front of their key's line.
 * One that is full or late while some of its items are on disk is <i>closed</i>: it leaves its line, and its row's time becomes its turn at its outlet, counted down from -1.
 */
final class Join implements Cancellable {
    /** An inlet is emptied after each run of steps, so this bounds only those of undecided rounds. */
    private static final int INLET_PLACES = 1 << 16;

    private static final class Group {
        final long id;

        @Nullable
        Group next;

        Group(long id) {
            this.id = id;
        }
    }

    /** An input that has filled its line's groups up to some newest one. */
    private static final class Giver {
        final int input;
        Group newest;

        @Nullable
        Giver next;

        Giver(int input, Group newest, @Nullable Giver next) {
            this.input = input;
            this.newest = newest;
            this.next = next;
        }
    }

    /** The open groups of one key. It takes no heap for an input that has given nothing. */
    private static final class Line {
        @Nullable
        Giver givers;

        Group first;
        Group last;

        Line(Group only) {
            first = only;
            last = only;
        }

        /** The oldest group that lacks that input. */
        @Nullable
        Group lacking(int input) {
            Giver giver = giver(input);
            return giver == null ? first : giver.newest.next;
        }

        void fill(int input, Group group) {
            Giver giver = giver(input);
            if (giver == null) {
                givers = new Giver(input, group, givers);
            } else {
                giver.newest = group;
            }
        }

        /** Whether the oldest group lacks that one of so many inputs, and no other. */
        boolean isCompletedBy(int input, int inputs) {
            return giver(input) == null
                    && Stream.iterate(givers, Objects::nonNull, giver -> giver.next)
                                    .count()
                            == inputs - 1;
        }

        void removeFirst() {
            Giver rest = givers;
            givers = null;
            while (rest != null) {
                Giver giver = rest;
                rest = giver.next;
                if (!giver.newest.equals(first)) {
                    giver.next = givers;
                    givers = giver;
                }
            }
            first = requireNonNull(first.next);
        }

        private @Nullable Giver giver(int input) {
            Giver giver = givers;
            while (giver != null && giver.input != input) {
                giver = giver.next;
            }
            return giver;
        }
    }

    private record Arrival(long stepId, int input) {}

    /** An output, and the closed groups that are to enter its queue, in order. */
    private record Outlet(String name, Queue queue, Deque<Long> closed) {
        long size() {
            return queue.items.size() + closed.size();
        }
    }

    private final Table table;
    private final Keys keys;
    private final long waitNanos;
    private final List<Queue> inlets;
    private final Outlet out;
    private final Outlet late;
    private final LateItems lateItems;

    /** A search on another thread may look into it. */
    private final Map<String, Line> lines = new ConcurrentHashMap<>();

    /** The inlets' items, in the order of their steps. */
    private final List<Arrival> arrivals = new ArrayList<>();

    /** So many of the first arrivals are the store's last. One that is grouped in the record of its step is never stored. */
    private int storedArrivals;

    /** Those that had yet to leave at the last {@link #absorb}. Unlike the queues, any thread may read this. */
    private long groups;

    /** No group with a lower id is open. */
    private long oldestOpen;

    private boolean awaitsRounds;

    Join(Primitive.Join definition, Table table) {
        this.table = table;
        keys = new Keys(definition.key());
        waitNanos = TimeUnit.MILLISECONDS.toNanos(definition.millis());
        inlets = List.copyOf(table.queues.subList(0, definition.inputs()));
        out = new Outlet("out", table.queues.get(inlets.size()), new ArrayDeque<>(0));
        late = new Outlet("late", table.queues.get(inlets.size() + 1), new ArrayDeque<>(0));
        lateItems = new LateItems(table, late.queue);
        table.store.rows().stream().filter(row -> !isClosed(row)).forEach(row -> {
            Line line = open(row.id, row.key);
            for (int item = 0; item < row.itemCount(); item++) {
                line.fill((int) row.mark(item), line.last);
            }
        });
        table.store.rows().stream()
                .filter(Join::isClosed)
                .sorted(Comparator.comparingLong(row -> -row.timeNanos))
                .forEach(row -> outletOf(row).closed.add(row.id));
        restoreArrivals();
        countGroups();
    }

    /** An item with no stored place is newer than all that have one. */
    private void restoreArrivals() {
        int[] stored = new int[inlets.size()];
        for (int input : table.store.arrivals()) {
            arrivals.add(new Arrival(0, input));
            stored[input]++;
        }
        storedArrivals = arrivals.size();
        for (int input = 0; input < inlets.size(); input++) {
            for (long item = stored[input]; item < inlets.get(input).items.size(); item++) {
                arrivals.add(new Arrival(0, input));
            }
        }
    }

    @Override
    public void used(int end, long stepId, @Nullable Value item) {
        if (item != null && table.queues.get(end).equals(late.queue)) {
            lateItems.count(item, -1);
        }
        if (end < inlets.size()) {
            int place = arrivals.size();
            while (place > 0
                    && arrivals.get(place - 1).stepId() == stepId
                    && arrivals.get(place - 1).input() > end) {
                place--;
            }
            arrivals.add(place, new Arrival(stepId, end));
            if (place < storedArrivals) {
                storedArrivals = 0;
            }
        }
    }

    @Override
    public void saveUnabsorbed() {
        table.keepNewestArrivals(storedArrivals);
        while (storedArrivals < arrivals.size()) {
            table.addArrival(arrivals.get(storedArrivals++).input());
        }
    }

    @Override
    public void absorb() {
        long[] next = inlets.stream().mapToLong(inlet -> inlet.items.start()).toArray();
        int done = 0;
        for (Arrival arrival : arrivals) {
            Value item = next[arrival.input()] < table.cancels.limit(arrival.input())
                    ? inlets.get(arrival.input()).nearFront(next[arrival.input()])
                    : null;
            if (item == null) {
                break;
            }
            inlets.get(arrival.input()).recall(next[arrival.input()]);
            add(arrival.input(), item);
            next[arrival.input()]++;
            done++;
        }
        arrivals.subList(0, done).clear();
        storedArrivals = Math.max(0, storedArrivals - done);
        saveUnabsorbed();
        for (int input = 0; input < next.length; input++) {
            inlets.get(input).dropBefore(next[input]);
        }
        countGroups();
        lateItems.save();
    }

    @Override
    public long advance() {
        long dueNanos = Math.min(release(out), release(late));
        // An item that was let in as a partner must find its group.
        awaitsRounds = isCrowded() && freePlaces() < 0;
        dueNanos = awaitsRounds || !arrivals.isEmpty() || table.cancels.isPending()
                ? dueNanos
                : Math.min(dueNanos, expire());
        lateItems.save();
        return dueNanos;
    }

    private long expire() {
        TableRow oldest = table.store.rows().ceiling(oldestOpen);
        for (; oldest != null; oldest = table.store.rows().ceiling(oldestOpen)) {
            if (!isClosed(oldest)) {
                long deadlineNanos = table.deadlineNanos(oldest.timeNanos, oldest.timeNanos + waitNanos);
                if (deadlineNanos > table.nowNanos()) {
                    oldestOpen = oldest.id;
                    return deadlineNanos;
                }
                close(oldest, oldest.marks(), List.of(), late);
                table.lateGroups++;
            }
            oldestOpen = oldest.id + 1;
            if (table.isSliceOver()) {
                return AT_ONCE;
            }
        }
        return NEVER;
    }

    /** Moves closed groups into the outlet, as their items come from the disk. */
    private long release(Outlet outlet) {
        while (!outlet.closed.isEmpty()) {
            if (outlet.queue.awaitsSealing()) {
                return table.nowNanos() + SEALING_NANOS;
            }
            TableRow row = table.row(outlet.closed.element());
            List<Value> items = table.pager.itemsOf(row, row.itemCount());
            if (items == null) {
                var _ = outlet.closed.stream()
                        .skip(1)
                        .map(table::row)
                        .allMatch(next -> table.pager.want(next, next.pagedCount()));
                return NEVER;
            }
            outlet.closed.remove();
            leave(row, row.marks(), items, outlet);
            if (table.isSliceOver()) {
                return AT_ONCE;
            }
        }
        return NEVER;
    }

    @Override
    public boolean gather(String key, Piece piece) {
        if (IntStream.range(0, inlets.size())
                .anyMatch(input -> inlets.get(input).items.start() < table.cancels.limit(input))) {
            return false;
        }
        var _ = rowsOf(key).allMatch(row -> piece.add(row, row.itemCount()));
        return true;
    }

    @Override
    public List<Value> cancel(TableRow row, List<Value> items) {
        removeOldest(row.key);
        table.drop(row.id);
        return IntStream.range(0, items.size())
                .boxed()
                .sorted(Comparator.comparingLong(row::mark))
                .map(items::get)
                .toList();
    }

    @Override
    public long surplus() {
        return table.store.rows().size();
    }

    @Override
    public boolean awaitsRounds() {
        return awaitsRounds;
    }

    @Override
    public boolean mayHold(Sought attempt) {
        return table.rowsMayHold(attempt);
    }

    @Override
    public boolean affects(int used, int other) {
        return used < inlets.size() || other < inlets.size();
    }

    @Override
    public long room(int input) {
        return INLET_PLACES - inlets.get(input).items.size();
    }

    @Override
    public IntSupplier groupGauge(int input, Value item) {
        String key = keys.of(item);
        return () -> roomFor(input, () -> key);
    }

    @Override
    public int groupRoom(int input, Value item) {
        return roomFor(input, () -> keys.of(item));
    }

    private int roomFor(int input, Supplier<String> key) {
        int places = hasMemory() ? Math.clamp(freePlaces(), 0, inlets.size()) : 0;
        if (places == inlets.size() || isAwaited(input, key)) {
            return Ends.AMPLE;
        }
        // Steps that need one place could otherwise always keep one under way, and starve a step that needs several.
        return isCrowded() ? 0 : places;
    }

    @Override
    public boolean isPartner(int input, Value item) {
        return isAwaited(input, () -> keys.of(item));
    }

    private boolean isAwaited(int input, Supplier<String> key) {
        Line line = isCrowded() || table.pager.isBehind() ? null : lines.get(key.get());
        if (line == null || line.lacking(input) == null) {
            return false;
        }
        return line.isCompletedBy(input, inlets.size())
                ? !out.queue.fillsDisk()
                : !table.isOverfull() && !table.queues.getLast().fillsDisk();
    }

    @Override
    public boolean isScarce() {
        return freePlaces() < inlets.size();
    }

    @Override
    public boolean isCrowded() {
        return !arrivals.isEmpty() || undecided() > 0;
    }

    @Override
    public boolean hasMore(int end) {
        return !arrivals.isEmpty() || (end >= inlets.size() && !(end == inlets.size() ? out : late).closed.isEmpty());
    }

    @Override
    public boolean isExact(int end) {
        return end >= inlets.size() || (hasMemory() && !isCrowded());
    }

    @Override
    public void list(@Nullable String key, Listing listing) {
        ByteString start = JsonText.startOfGroup(key);
        for (Outlet outlet : List.of(out, late)) {
            listing.scan(
                    outlet.queue,
                    outlet.queue.items.start(),
                    group -> group.bytes().startsWith(start),
                    group -> JsonText.withState(outlet.name, group));
            list(
                    outlet.name,
                    outlet.closed.stream().map(table::row).filter(row -> key == null || row.key.equals(key)),
                    listing);
        }
        list("open", key == null ? table.store.rows().stream().filter(row -> !isClosed(row)) : rowsOf(key), listing);
    }

    private void list(String state, Stream<TableRow> rows, Listing listing) {
        rows.limit(listing.limit)
                .forEach(row -> listing.add(
                        row,
                        items -> JsonText.withState(
                                state, text(row.key, row.marks(), items).close().join())));
    }

    @Override
    public Map<String, Long> census() {
        return ImmutableMap.of(
                "open",
                surplus() - out.closed.size() - late.closed.size(),
                "waiting at out",
                out.size(),
                "waiting at late",
                late.size());
    }

    private Stream<TableRow> rowsOf(String key) {
        Line line = lines.get(key);
        return line == null
                ? Stream.empty()
                : Stream.iterate(line.first, Objects::nonNull, group -> group.next)
                        .map(group -> table.row(group.id));
    }

    private static boolean isClosed(TableRow row) {
        return row.timeNanos < 0;
    }

    private Outlet outletOf(TableRow closed) {
        return closed.itemCount() == inlets.size() ? out : late;
    }

    private void countGroups() {
        groups = surplus() + out.queue.items.size() + late.queue.items.size();
    }

    /** As if each item that is on its way opened a group. */
    private long freePlaces() {
        return table.store.buffer.capacity() - groups - arrivals.size() - undecided();
    }

    private int undecided() {
        int steps = 0;
        for (Queue inlet : inlets) {
            steps += inlet.undecided();
        }
        return steps;
    }

    private boolean hasMemory() {
        return !table.isFull()
                && !out.queue.isOverLimit()
                && !late.queue.isOverLimit()
                && !table.queues.getLast().outer.isOverLimit();
    }

    private void add(int input, Value item) {
        String key = keys.of(item);
        Line line = lines.get(key);
        Group group = line == null ? null : line.lacking(input);
        if (inlets.size() == 1) {
            out.queue.add(table.render(text(key, new long[] {input}, List.of(item))));
        } else if (line == null || group == null) {
            Line opened = open(table.cursor, key);
            opened.fill(input, opened.last);
            table.put(new TableRow(table.cursor++, key, table.nowNanos(), new long[] {input}, List.of(item)), 0);
        } else {
            line.fill(input, group);
            extend(table.row(group.id), input, item);
        }
    }

    private void extend(TableRow row, int input, Value item) {
        long[] inputs = Longs.concat(row.marks(), new long[] {input});
        if (inputs.length < inlets.size()) {
            table.put(new TableRow(row.id, row.key, row.timeNanos, inputs, List.of(item)), row.itemCount());
        } else {
            close(row, inputs, List.of(item), out);
        }
    }

    /** The group is the oldest of its key. With {@code lastItems}, its items are of those inputs. */
    private void close(TableRow row, long[] inputs, List<Value> lastItems, Outlet outlet) {
        removeOldest(row.key);
        List<Value> items = outlet.closed.isEmpty() && !outlet.queue.awaitsSealing()
                ? table.pager.itemsOf(row, row.itemCount())
                : null;
        if (items != null) {
            leave(row, inputs, Iterables.concat(items, lastItems), outlet);
            return;
        }
        long turn = outlet.closed.isEmpty() ? -1 : table.row(outlet.closed.getLast()).timeNanos - 1;
        table.put(new TableRow(row.id, row.key, turn, inputs, lastItems), row.itemCount());
        outlet.closed.add(row.id);
    }

    private void leave(TableRow row, long[] inputs, Iterable<Value> items, Outlet outlet) {
        table.recall(row);
        Value group = table.render(text(row.key, inputs, items));
        outlet.queue.add(group);
        if (outlet.equals(late)) {
            lateItems.count(group, 1);
        }
        table.drop(row.id);
    }

    private Line open(long id, String key) {
        Group group = new Group(id);
        Line line = lines.computeIfAbsent(key, _ -> new Line(group));
        if (line.last.id != id) {
            line.last.next = group;
            line.last = group;
        }
        return line;
    }

    private void removeOldest(String key) {
        Line line = requireNonNull(lines.get(key));
        if (line.first.next == null) {
            lines.remove(key);
        } else {
            line.removeFirst();
        }
    }

    private JsonText text(String key, long[] inputs, Iterable<Value> items) {
        Value[] places = new Value[inlets.size()];
        Arrays.fill(places, Value.NULL);
        int next = 0;
        for (Value item : items) {
            places[(int) inputs[next++]] = item;
        }
        return JsonText.group(key, Arrays.asList(places));
    }
}
