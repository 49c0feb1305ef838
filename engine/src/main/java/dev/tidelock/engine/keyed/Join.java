package dev.tidelock.engine.keyed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import com.google.common.primitives.ImmutableLongArray;
import com.google.protobuf.ByteString;
import dev.tidelock.automaton.Ends;
import dev.tidelock.automaton.Keys;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An open group is a row: its time is when it was opened, and its marks are the inputs of its items. Rows are in the order of their deadlines.
 *
 * <p>Each input fills the groups of a key oldest first. So only the oldest can be full, and groups always leave from the front of their key's line.
 */
final class Join implements Kind {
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

    /** The open groups of one key. */
    private static final class Line {
        /** By input, the oldest group that lacks it. */
        final @Nullable Group[] lacking;

        Group first;
        Group last;

        Line(int inputs, Group only) {
            lacking = new Group[inputs];
            first = only;
            last = only;
        }

        /** Whether the oldest group lacks that input and no other. */
        boolean isCompletedBy(int input) {
            return first.equals(lacking[input]) && Collections.frequency(Arrays.asList(lacking), first) == 1;
        }
    }

    private record Arrival(long stepId, int input) {}

    private final Table table;
    private final Keys keys;
    private final long waitNanos;
    private final List<Queue> inlets;
    private final Queue out;
    private final Queue late;

    /** A search on another thread may look into it. */
    private final Map<String, Line> lines = new ConcurrentHashMap<>();

    /** The inlets' items, in the order of their steps. */
    private final List<Arrival> arrivals = new ArrayList<>();

    /** Those that had yet to leave at the last {@link #absorb}. Unlike the queues, any thread may read this. */
    private long groups;

    private boolean awaitsRounds;

    Join(Primitive.Join definition, Table table) {
        this.table = table;
        keys = new Keys(definition.key());
        waitNanos = TimeUnit.MILLISECONDS.toNanos(definition.millis());
        inlets = List.copyOf(table.queues.subList(0, definition.inputs()));
        out = table.queues.get(inlets.size());
        late = table.queues.get(inlets.size() + 1);
        for (Effect.Row row : table.store.rows()) {
            Line line = open(row.id(), row.key());
            row.marks().forEach(input -> line.lacking[(int) input] = null);
        }
        for (int input = 0; input < inlets.size(); input++) {
            arrivals.addAll(Collections.nCopies((int) inlets.get(input).items.size(), new Arrival(0, input)));
        }
        countGroups();
    }

    @Override
    public void used(int end, long stepId) {
        if (end < inlets.size()) {
            int place = arrivals.size();
            while (place > 0
                    && arrivals.get(place - 1).stepId() == stepId
                    && arrivals.get(place - 1).input() > end) {
                place--;
            }
            arrivals.add(place, new Arrival(stepId, end));
        }
    }

    @Override
    public void absorb() {
        long[] next = inlets.stream().mapToLong(inlet -> inlet.items.start()).toArray();
        int done = 0;
        for (Arrival arrival : arrivals) {
            Value item = inlets.get(arrival.input()).nearFront(next[arrival.input()]);
            if (item == null) {
                break;
            }
            add(arrival.input(), item);
            next[arrival.input()]++;
            done++;
        }
        arrivals.subList(0, done).clear();
        for (int input = 0; input < next.length; input++) {
            inlets.get(input).dropBefore(next[input]);
        }
        countGroups();
    }

    @Override
    public long advance() {
        // An item that was let in as a partner must find its group.
        awaitsRounds = isCrowded() && freePlaces() < 0;
        if (awaitsRounds || !arrivals.isEmpty()) {
            return NEVER;
        }
        while (!table.store.rows().isEmpty()) {
            Effect.Row oldest = table.store.rows().getFirst();
            if (oldest.timeNanos() + waitNanos > table.nowNanos()) {
                return oldest.timeNanos() + waitNanos;
            }
            late.add(render(oldest.key(), places(oldest)));
            close(oldest.key());
            if (table.isSliceOver()) {
                return AT_ONCE;
            }
        }
        return NEVER;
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
    public boolean affects(int used, int other) {
        return used < inlets.size() || other < inlets.size();
    }

    @Override
    public long room(int input) {
        return INLET_PLACES - inlets.get(input).items.size();
    }

    @Override
    public int groupRoom(int input, Value item) {
        int places = hasMemory() ? Math.clamp(freePlaces(), 0, inlets.size()) : 0;
        return places == inlets.size() || isPartner(input, item) ? Ends.AMPLE : places;
    }

    private boolean isPartner(int input, Value item) {
        Line line = isCrowded() ? null : lines.get(keys.of(item));
        return line != null && line.lacking[input] != null && (!table.isOverfull() || line.isCompletedBy(input));
    }

    @Override
    public boolean isCrowded() {
        return !arrivals.isEmpty() || undecided() > 0;
    }

    @Override
    public boolean hasMore(int end) {
        return !arrivals.isEmpty();
    }

    @Override
    public boolean isExact(int end) {
        return end >= inlets.size() || (hasMemory() && !isCrowded());
    }

    @Override
    public Stream<Value> contents(@Nullable String key) {
        ByteString start = ByteString.copyFromUtf8(key == null ? "" : opening(key));
        return Streams.concat(
                out.loaded()
                        .filter(group -> group.bytes().startsWith(start))
                        .map(group -> JsonText.withState("out", group)),
                late.loaded()
                        .filter(group -> group.bytes().startsWith(start))
                        .map(group -> JsonText.withState("late", group)),
                (key == null ? table.store.rows().stream() : rowsOf(key))
                        .map(row -> JsonText.withState("open", render(row.key(), places(row)))));
    }

    @Override
    public Map<String, Long> census() {
        return ImmutableMap.of(
                "open", surplus(), "waiting at out", out.items.size(), "waiting at late", late.items.size());
    }

    private Stream<Effect.Row> rowsOf(String key) {
        Line line = lines.get(key);
        return line == null
                ? Stream.empty()
                : Stream.iterate(line.first, Objects::nonNull, group -> group.next)
                        .map(group -> table.store.row(group.id));
    }

    private void countGroups() {
        groups = surplus() + out.items.size() + late.items.size();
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
        return !table.isFull() && !out.isOverLimit() && !late.isOverLimit();
    }

    private void add(int input, Value item) {
        String key = keys.of(item);
        Line line = lines.get(key);
        Group group = line == null ? null : line.lacking[input];
        if (inlets.size() == 1) {
            out.add(render(key, new Value[] {item}));
        } else if (line == null || group == null) {
            open(table.cursor, key).lacking[input] = null;
            table.put(table.cursor++, key, table.nowNanos(), ImmutableLongArray.of(input), 0, List.of(item));
        } else {
            line.lacking[input] = group.next;
            extend(table.store.row(group.id), input, item);
        }
    }

    private void extend(Effect.Row row, int input, Value item) {
        if (row.items().size() + 1 < inlets.size()) {
            ImmutableLongArray inputs = ImmutableLongArray.builder(row.marks().length() + 1)
                    .addAll(row.marks())
                    .add(input)
                    .build();
            table.put(row.id(), row.key(), row.timeNanos(), inputs, row.items().size(), List.of(item));
            return;
        }
        Value[] places = places(row);
        places[input] = item;
        out.add(render(row.key(), places));
        close(row.key());
    }

    private Line open(long id, String key) {
        Group group = new Group(id);
        Line line = lines.computeIfAbsent(key, _ -> new Line(inlets.size(), group));
        if (line.last.id != id) {
            line.last.next = group;
            line.last = group;
        }
        Arrays.setAll(line.lacking, input -> Objects.requireNonNullElse(line.lacking[input], group));
        return line;
    }

    /** The key's oldest group has left. */
    private void close(String key) {
        Line line = requireNonNull(lines.get(key));
        Group group = line.first;
        table.drop(group.id);
        if (group.next == null) {
            lines.remove(key);
        } else {
            line.first = group.next;
            Collections.replaceAll(Arrays.asList(line.lacking), group, group.next);
        }
    }

    private Value[] places(Effect.Row row) {
        Value[] places = new Value[inlets.size()];
        Arrays.fill(places, Value.NULL);
        for (int index = 0; index < row.items().size(); index++) {
            places[(int) row.marks().get(index)] = row.items().get(index);
        }
        return places;
    }

    private static Value render(String key, Value[] places) {
        return new JsonText(opening(key)).list(Arrays.asList(places)).close();
    }

    private static String opening(String key) {
        return "{\"key\":" + key + ",\"items\":";
    }
}
