package dev.tidelock.cluster.balance;

import dev.tidelock.cluster.load.ServerLoad;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Tells which connectors' puts queue. A writer's backlog lies outside the servers, but one that has a backlog keeps a queue in them
 * too. Puts also wait for readers, so lateness alone is no reason to move anything.
 */
final class Lateness {
    /** Puts are late if they wait this many times as long as usual, and {@link #MARGIN_SECONDS} more. */
    private static final double FACTOR = 1.5;

    private static final double MARGIN_SECONDS = 0.01;

    /** However long they have waited so before. The libraries hold puts back from about here on. */
    private static final double ALWAYS_LATE_SECONDS = 0.08;

    private static final double RISING_SECONDS = 60;
    private static final double FALLING_SECONDS = 5;

    /** Each site's writers have their own distance from the part that decides. */
    private record Entrance(long deployment, int shard) {}

    private Map<Entrance, Double> usual = Map.of();
    private Set<String> late = Set.of();

    /** Takes in a survey, {@code seconds} after the last. */
    void note(Collection<ServerLoad> loads, double seconds) {
        Map<Entrance, Double> nowUsual = new HashMap<>();
        Set<String> nowLate = new HashSet<>();
        loads.stream().flatMap(load -> load.parts().stream()).forEach(part -> {
            Double wait = part.waitSeconds();
            if (wait != null) {
                Entrance entrance = new Entrance(part.deployment(), part.shard());
                double before = usual.getOrDefault(entrance, wait);
                double weight = -Math.expm1(-seconds / (wait > before ? RISING_SECONDS : FALLING_SECONDS));
                nowUsual.put(entrance, Math.min(before + weight * (wait - before), ALWAYS_LATE_SECONDS));
                if (wait > Math.min(FACTOR * before + MARGIN_SECONDS, ALWAYS_LATE_SECONDS)) {
                    nowLate.add(part.connector());
                }
            }
        });
        usual = nowUsual;
        late = nowLate;
    }

    /** In the last survey. */
    Set<String> late() {
        return late;
    }
}
