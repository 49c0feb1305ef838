package dev.tidelock.automaton.search;

import dev.tidelock.model.Value;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;

/** Counts, for {@link Blame}, the items that were blamed beside an end's item while either could have been at fault. A new leader counts afresh. */
final class Strikes {
    private record Count(WeakReference<Value> item, WeakReference<Value> lastBlamed, int blamed) {}

    private final Map<Integer, Count> byEnd = new HashMap<>(0);

    /** Notes that one more has failed with the end's item, and returns how many have. */
    int add(int end, Value item, Value blamed) {
        Count count = byEnd.get(end);
        int strikes = 1;
        if (count != null && count.item().refersTo(item)) {
            // A search is repeated if its step was outdated.
            strikes = count.blamed() + (count.lastBlamed().refersTo(blamed) ? 0 : 1);
        }
        byEnd.put(end, new Count(new WeakReference<>(item), new WeakReference<>(blamed), strikes));
        return strikes;
    }
}
