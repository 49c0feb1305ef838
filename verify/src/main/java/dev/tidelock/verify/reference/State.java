package dev.tidelock.verify.reference;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.CellFailures;
import dev.tidelock.verify.meaning.Failures;
import dev.tidelock.verify.meaning.KeyedModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All that a connector remembers between steps. Channels are numbered as in {@link Connector#channels}.
 *
 * @param buffers each fifo's items, oldest first
 * @param cells those that are not empty
 * @param keyed the entries of each delay, join and jobs that has any
 */
public record State(
        Map<Integer, List<Value>> buffers,
        Map<Cell, Value> cells,
        Map<Integer, SortedMap<Long, KeyedModel.Entry>> keyed)
        implements Failures.Holdings {
    @Override
    public @Nullable Value cell(CellFailures.Cell cell) {
        return cell(cell.channel(), cell.index());
    }

    /** The cell numbered {@code index} of a rule-based automaton. */
    public record Cell(int channel, int index) {}

    public State(Map<Integer, List<Value>> buffers, Map<Cell, Value> cells) {
        this(buffers, cells, Map.of());
    }

    /** The state of a connector that has just been deployed. */
    public static State initial(Connector connector) {
        Map<Integer, List<Value>> buffers = new TreeMap<>();
        Map<Cell, Value> cells = new HashMap<>();
        for (int channel = 0; channel < connector.channels().size(); channel++) {
            Primitive primitive = connector.channels().get(channel).primitive();
            if (primitive instanceof Primitive.Fifo fifo) {
                buffers.put(channel, fifo.initial());
            } else if (primitive instanceof Primitive.Rules automaton) {
                for (int index = 0; index < automaton.cells().size(); index++) {
                    Value first = automaton.cells().get(index).initial();
                    if (first != null) {
                        cells.put(new Cell(channel, index), first);
                    }
                }
            }
        }
        return new State(Collections.unmodifiableMap(buffers), Collections.unmodifiableMap(cells));
    }

    public List<Value> buffer(int channel) {
        return buffers.getOrDefault(channel, List.of());
    }

    public @Nullable Value cell(int channel, int index) {
        return cells.get(new Cell(channel, index));
    }

    /** This state without the oldest item of a buffer. */
    public State popped(int channel) {
        return withBuffer(channel, buffer(channel).subList(1, buffer(channel).size()));
    }

    public State pushed(int channel, Value item) {
        List<Value> items = new ArrayList<>(buffer(channel));
        items.add(item);
        return withBuffer(channel, items);
    }

    private State withBuffer(int channel, List<Value> items) {
        Map<Integer, List<Value>> changed = new TreeMap<>(buffers);
        changed.put(channel, List.copyOf(items));
        return new State(Collections.unmodifiableMap(changed), cells, keyed);
    }

    public State withCell(int channel, int index, @Nullable Value content) {
        Map<Cell, Value> changed = new HashMap<>(cells);
        changed.compute(new Cell(channel, index), (_, _) -> content);
        return new State(buffers, Collections.unmodifiableMap(changed), keyed);
    }

    @Override
    public SortedMap<Long, KeyedModel.Entry> entries(int channel) {
        return keyed.getOrDefault(channel, Collections.emptySortedMap());
    }

    public State changed(int channel, List<KeyedModel.Change> changes) {
        SortedMap<Long, KeyedModel.Entry> entries = new TreeMap<>(entries(channel));
        changes.forEach(change -> change.applyTo(entries));
        Map<Integer, SortedMap<Long, KeyedModel.Entry>> changed = new TreeMap<>(keyed);
        changed.compute(channel, (_, _) -> entries.isEmpty() ? null : Collections.unmodifiableSortedMap(entries));
        return new State(buffers, cells, Collections.unmodifiableMap(changed));
    }
}
