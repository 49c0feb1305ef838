package dev.tidelock.cluster.balance;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Leaves a thing alone after it was changed, and twice as long each time that it is changed again soon. */
final class Cooldowns<K> {
    private static final double LONGEST_SECONDS = 600;

    /** A change within this many rests of the last one counts as soon. */
    private static final int SOON = 4;

    private record Rest(double began, double seconds) {}

    private final double firstSeconds;
    private final Map<K, Rest> rests = new HashMap<>();

    Cooldowns(double firstSeconds) {
        this.firstSeconds = firstSeconds;
    }

    void begin(K key, double now) {
        Rest last = rests.get(key);
        rests.put(key, new Rest(now, last == null ? firstSeconds : Math.min(2 * last.seconds(), LONGEST_SECONDS)));
    }

    Set<K> resting(double now) {
        rests.values().removeIf(rest -> now > rest.began() + SOON * rest.seconds());
        return rests.entrySet().stream()
                .filter(rest -> now < rest.getValue().began() + rest.getValue().seconds())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
