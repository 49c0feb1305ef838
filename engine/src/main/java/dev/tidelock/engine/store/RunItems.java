package dev.tidelock.engine.store;

import static java.util.Objects.requireNonNull;

import dev.tidelock.model.Value;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The items of one run, as the ledgers of its readers hold them together in one store. It tells {@link Sharing} what that saves, and keeps
 * no item alive that all of them have released.
 */
final class RunItems {
    final int bytes;
    final int heapBytes;

    private final @Nullable Value[] items;
    private int holders;

    /** Takes the place of {@link #holders} once a ledger has released only some items. */
    private int @Nullable [] holdersOfEach;

    RunItems(List<Value> run) {
        items = run.toArray(new Value[0]);
        int sizes = 0;
        int weights = 0;
        for (int place = 0; place < items.length; place++) {
            sizes += at(place).size();
            weights += at(place).heapBytes();
        }
        bytes = sizes;
        heapBytes = weights;
    }

    Value at(int place) {
        return requireNonNull(items[place]);
    }

    /** All ledgers do this before any releases. */
    void hold(Sharing sharing) {
        if (holders++ > 0) {
            sharing.saveInRuns(heapBytes);
        }
    }

    void release(int from, int to, Sharing sharing) {
        if (holdersOfEach == null && to - from == items.length) {
            sharing.saveInRuns(--holders > 0 ? -heapBytes : 0);
            return;
        }
        if (holdersOfEach == null) {
            holdersOfEach = new int[items.length];
            Arrays.fill(holdersOfEach, holders);
        }
        for (int place = from; place < to; place++) {
            if (--holdersOfEach[place] > 0) {
                sharing.saveInRuns(-at(place).heapBytes());
            } else {
                items[place] = null;
            }
        }
    }
}
