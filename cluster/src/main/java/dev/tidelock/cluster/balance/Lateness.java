package dev.tidelock.cluster.balance;

import dev.tidelock.cluster.load.ServerLoad;
import dev.tidelock.cluster.load.Traffic;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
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

    /** Of the servers, those at which most puts are late. */
    private static final double GENERAL_SHARE = 0.6;

    /** Each site's writers have their own distance from the part that decides. */
    private record Entrance(long deployment, int shard) {}

    private Map<Entrance, Double> usual = Map.of();
    private Set<String> late = Set.of();
    private boolean general;

    /** Takes in a survey, {@code seconds} after the last. */
    void note(Collection<ServerLoad> loads, double seconds) {
        Map<Entrance, Double> nowUsual = new HashMap<>();
        Set<String> nowLate = new HashSet<>();
        int lateServers = 0;
        for (ServerLoad load : loads) {
            double latePutsBeyondPrompt = 0;
            for (ServerLoad.PartLoad part : load.parts()) {
                Double wait = part.waitSeconds();
                if (wait == null) {
                    continue;
                }
                Entrance entrance = new Entrance(part.deployment(), part.shard());
                double before = usual.getOrDefault(entrance, wait);
                double weight = -Math.expm1(-seconds / (wait > before ? RISING_SECONDS : FALLING_SECONDS));
                nowUsual.put(entrance, Math.min(before + weight * (wait - before), ALWAYS_LATE_SECONDS));
                boolean isLate = wait > Math.min(FACTOR * before + MARGIN_SECONDS, ALWAYS_LATE_SECONDS);
                if (isLate) {
                    nowLate.add(part.connector());
                }
                latePutsBeyondPrompt += (isLate ? 1 : -1)
                        * Objects.requireNonNullElse(part.traffic(), Traffic.NONE)
                                .puts();
            }
            lateServers += latePutsBeyondPrompt > 0 ? 1 : 0;
        }
        usual = nowUsual;
        late = nowLate;
        general = lateServers > GENERAL_SHARE * loads.size();
    }

    /** In the last survey. */
    Set<String> late() {
        return late;
    }

    /** Whether puts are late nearly everywhere. No machine is then to blame, and none has room. */
    boolean isGeneral() {
        return general;
    }
}
