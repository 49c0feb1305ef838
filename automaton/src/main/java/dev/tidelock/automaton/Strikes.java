package dev.tidelock.automaton;

import dev.tidelock.model.Value;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the puts that were refused beside a buffer's first item while either could have been at fault, so that a bad item
 * cannot have puts refused for good. A new leader counts afresh.
 */
final class Strikes {
    static final int LIMIT = 10;

    private record Count(WeakReference<Value> item, WeakReference<Value> lastPut, int puts) {}

    private final Map<Integer, Count> byEnd = new HashMap<>(0);

    /** Notes that the put failed with the end's item, and returns whether {@link #LIMIT} others did before it. */
    boolean isOut(int end, Value item, Value put) {
        Count count = byEnd.get(end);
        int puts = 1;
        if (count != null && count.item().refersTo(item)) {
            // A search is repeated if its step was outdated.
            puts = count.puts() + (count.lastPut().refersTo(put) ? 0 : 1);
        }
        byEnd.put(end, new Count(new WeakReference<>(item), new WeakReference<>(put), puts));
        return puts > LIMIT;
    }
}
