package dev.tidelock.engine.store;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.SpillSpace;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A {@link Ring} of values without gaps, whose first ones may lie on {@linkplain Shelf shelves}. */
final class ValueRing {
    /** @param origin the index that the shelf's first value has, or would have */
    private record Stretch(Shelf shelf, long origin, long end) {}

    private final Ring<Value> rest;

    /** By their ends. They reach from the start to the rest. Null in place of empty. */
    private @Nullable NavigableMap<Long, Stretch> shelved;

    private long start;

    ValueRing(long start) {
        this.rest = new Ring<>(start);
        this.start = start;
    }

    long start() {
        return start;
    }

    long end() {
        return rest.end();
    }

    Value at(long index) {
        if (index >= rest.start() || index < start) {
            return rest.at(index);
        }
        Stretch stretch = stretchAt(index);
        return stretch.shelf.values().get((int) (index - stretch.origin));
    }

    void add(Value value) {
        rest.add(value);
    }

    /** What lies on shelves there does so here. */
    void addAll(ValueRing source, long from, long to) {
        long index = from;
        while (index < Math.min(to, source.rest.start())) {
            if (rest.size() > 0) {
                List<Value> before = copy(rest.start(), end());
                cover(new Stretch(new Shelf(before, before), rest.start(), end()));
            }
            Stretch stretch = source.stretchAt(index);
            long stop = Math.min(to, stretch.end);
            long shift = end() - index;
            cover(new Stretch(stretch.shelf, stretch.origin + shift, stop + shift));
            index = stop;
        }
        source.forEach(index, to, rest::add);
    }

    /** Later changes here do not touch the result. It keeps nothing in the heap that lies on shelves. */
    List<Value> range(long from, long to) {
        if (from >= Math.min(to, rest.start())) {
            return copy(from, to);
        }
        ValueRing range = new ValueRing(from);
        range.addAll(this, from, to);
        return range.asList();
    }

    /** A view, through which values can be added. */
    List<Value> asList() {
        return new AbstractList<>() {
            @Override
            public Value get(int place) {
                return at(start + place);
            }

            @Override
            public int size() {
                return (int) (end() - start);
            }

            @Override
            public boolean add(Value value) {
                rest.add(value);
                return true;
            }
        };
    }

    void forEach(long from, long to, Consumer<Value> work) {
        for (long index = from; index < to; index++) {
            work.accept(at(index));
        }
    }

    /** Those that lie on no shelf. */
    void forEachUnshelved(Consumer<Value> work) {
        forEach(rest.start(), end(), work);
    }

    /** Those that its shelves {@linkplain Shelf#kept keep}, even if they have left it. */
    void forEachKept(Consumer<Value> work) {
        if (shelved != null) {
            shelved.values().forEach(stretch -> stretch.shelf.kept().forEach(work));
        }
    }

    void shelve(Predicate<Value> stays, SpillSpace space) throws IOException {
        if (LongStream.range(rest.start(), end())
                        .mapToObj(rest::at)
                        .filter(stays.negate())
                        .count()
                < Shelf.FEWEST) {
            return;
        }
        while (rest.size() > 0) {
            long stop = rest.start();
            for (long bytes = 0; stop < end() && bytes < Shelf.HEAP_BYTES; stop++) {
                bytes += rest.at(stop).heapBytes();
            }
            cover(new Stretch(Shelf.write(copy(rest.start(), stop), stays, space), rest.start(), stop));
        }
        shrink();
    }

    void dropBefore(long index) {
        rest.dropBefore(index);
        start = Math.max(start, index);
        if (shelved != null) {
            shelved.headMap(start, true).clear();
            shelved = shelved.isEmpty() ? null : shelved;
        }
    }

    /** Only for one without shelves. */
    void dropFrom(long index) {
        rest.dropFrom(index);
    }

    void shrink() {
        rest.shrink();
    }

    void restart(long index) {
        rest.restart(index);
        start = index;
        shelved = null;
    }

    private Stretch stretchAt(long index) {
        return requireNonNull(requireNonNull(shelved).higherEntry(index)).getValue();
    }

    private void cover(Stretch stretch) {
        shelved = shelved == null ? new TreeMap<>() : shelved;
        shelved.put(stretch.end, stretch);
        rest.dropBefore(stretch.end);
    }

    private List<Value> copy(long from, long to) {
        List<Value> values = new ArrayList<>((int) Math.max(0, to - from));
        forEach(from, to, values::add);
        return values;
    }
}
