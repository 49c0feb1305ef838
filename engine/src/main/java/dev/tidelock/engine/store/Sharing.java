package dev.tidelock.engine.store;

import dev.tidelock.model.Value;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How much memory a part saves because several ends hold one object. Followers share only what one
 * record or snapshot gave them, so nothing else is counted, and the result errs on the low side.
 */
public final class Sharing {
    /** Each value's holders beyond the first. Null until {@link #count}, since only a leader asks. */
    private @Nullable IdentityHashMap<Value, Integer> further;

    private @Nullable Value latest;
    private long savedBytes;
    private long savedInRuns;

    public long savedBytes() {
        return savedBytes + savedInRuns;
    }

    /** {@link RunItems} count their holders themselves. */
    void saveInRuns(long moreBytes) {
        savedInRuns += moreBytes;
    }

    /** If not, {@link #dropped} need not be called after an {@link #interrupt}. */
    boolean followsValues() {
        return savedBytes != 0;
    }

    /** Finds what the ends share now, and follows their changes from here on. */
    public void count(List<EndStore> ends) {
        IdentityHashMap<Value, Integer> found = new IdentityHashMap<>();
        savedBytes = 0;
        EndStore.forEachValue(ends, Ledger::forEachSingleValue, value -> find(found, value));
        found.values().removeIf(holders -> holders == 0);
        further = found;
    }

    /** Whether its next holder would be none of those that are counted for it, and so must not be {@link #dropped}. */
    @SuppressWarnings("ReferenceEquality")
    boolean isCountedForOthers(Value value) {
        return further != null && savedBytes != 0 && value != latest && value.isShared() && further.containsKey(value);
    }

    /** A step gives a value to all its sinks in a row, so only a repeat of the latest one is looked for. */
    @SuppressWarnings("ReferenceEquality")
    void added(Value value) {
        if (further == null) {
            return;
        }
        if (value == latest) {
            value.markShared();
            further.merge(value, 1, Integer::sum);
            savedBytes += value.heapBytes();
        }
        latest = value;
    }

    @SuppressWarnings("ReferenceEquality")
    void dropped(Value value) {
        if (value == latest) {
            interrupt();
        }
        if (further != null && value.isShared() && further.containsKey(value)) {
            further.compute(value, (_, holders) -> holders == 1 ? null : holders - 1);
            savedBytes -= value.heapBytes();
        }
    }

    /** The next value is no repeat: it is in another record, or its first holder may have let go. */
    void interrupt() {
        latest = null;
    }

    private void find(IdentityHashMap<Value, Integer> found, Value value) {
        if (value.isShared() && found.merge(value, 0, (holders, _) -> holders + 1) > 0) {
            savedBytes += value.heapBytes();
        }
    }
}
