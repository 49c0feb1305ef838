package dev.tidelock.engine.store;

import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the values that a {@link RecordWriter} writes, so that it writes each object once. A value that is in no earlier record carries
 * its own number, which spares nearly all a look-up by identity.
 */
final class ValueTable {
    static final int NEW = -1;

    private final boolean series;

    /** By their numbers, with null for the {@link #others}. */
    private final List<@Nullable Value> written = new ArrayList<>();

    private final IdentityHashMap<Value, Integer> others = new IdentityHashMap<>(0);
    private int count;

    /** @param series whether it is for all the records of a snapshot, and so remembers only shared values */
    ValueTable(boolean series) {
        this.series = series;
    }

    /** The number of the value if it has been added before, or else {@link #NEW}. */
    int add(Value value) {
        int carried = value.firstNumber();
        if (isAt(carried, value)) {
            return carried;
        }
        boolean other = series ? value.isShared() : !value.offerFirstNumber(count);
        if (other) {
            Integer earlier = others.putIfAbsent(value, count);
            if (earlier != null) {
                return earlier;
            }
        }
        if (!series) {
            written.add(other ? null : value);
        }
        count++;
        return NEW;
    }

    /** Whether no value here is in an earlier record. */
    boolean areAllNew() {
        return others.isEmpty();
    }

    /** For a value here. It errs towards yes. */
    boolean mayBeInEarlierRecord(Value value) {
        return !isAt(value.firstNumber(), value);
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isAt(int number, Value value) {
        return number >= 0 && number < written.size() && written.get(number) == value;
    }
}
