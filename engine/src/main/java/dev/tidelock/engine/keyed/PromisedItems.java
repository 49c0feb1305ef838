package dev.tidelock.engine.keyed;

import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** By key, the items that undecided rounds would put into a buffer. Their coordinators may have answered already. */
final class PromisedItems {
    private record Promise(Value item, long sinceNanos, long takesLimit) {}

    private final Map<String, List<Promise>> byKey = new HashMap<>(0);

    /** @param takesLimit the seq past the takes of that name that wait now */
    void add(String key, Value item, long nowNanos, long takesLimit) {
        byKey.computeIfAbsent(key, _ -> new ArrayList<>(2)).add(new Promise(item, nowNanos, takesLimit));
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

    /** Of the oldest promise of that item, if there is one. */
    OptionalLong takesLimit(String key, Value item) {
        return byKey.getOrDefault(key, List.of()).stream()
                .filter(promise -> promise.item.equals(item))
                .mapToLong(Promise::takesLimit)
                .findFirst();
    }

    int count(String key) {
        return byKey.getOrDefault(key, List.of()).size();
    }

    /** When the oldest of that key was promised. There must be one. */
    long sinceNanos(String key) {
        return byKey.getOrDefault(key, List.of()).getFirst().sinceNanos;
    }
}
