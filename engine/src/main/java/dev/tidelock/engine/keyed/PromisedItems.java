package dev.tidelock.engine.keyed;

import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** By key, the items that undecided rounds would put into a buffer. Their coordinators may have answered already. */
final class PromisedItems {
    private record Promise(Value item, long sinceNanos) {}

    private final Map<String, List<Promise>> byKey = new HashMap<>(0);

    void add(String key, Value item, long nowNanos) {
        byKey.computeIfAbsent(key, _ -> new ArrayList<>(2)).add(new Promise(item, nowNanos));
    }

    /** Of equal items the latest goes, so that {@link #sinceNanos} is never too late. */
    void remove(String key, Value item) {
        List<Promise> promises = byKey.getOrDefault(key, List.of());
        for (int at = promises.size() - 1; at >= 0; at--) {
            if (promises.get(at).item.equals(item)) {
                promises.remove(at);
                byKey.remove(key, List.of());
                return;
            }
        }
    }

    int count(String key) {
        return byKey.getOrDefault(key, List.of()).size();
    }

    /** When the oldest of that key was promised. There must be one. */
    long sinceNanos(String key) {
        return byKey.getOrDefault(key, List.of()).getFirst().sinceNanos;
    }
}
