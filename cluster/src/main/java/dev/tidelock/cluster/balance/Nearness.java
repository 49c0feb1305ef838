package dev.tidelock.cluster.balance;

import dev.tidelock.cluster.balance.LoadSnapshot.Demand;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Lets a part go to its clients only soon after they were found, and seldom. The gain is small, and each move shows. */
final class Nearness {
    private static final double CHANCE_SECONDS = 30;

    private record Found(String site, double at) {}

    private final Map<PartName, Found> found = new HashMap<>();
    private final Cooldowns<PartName> rests = new Cooldowns<>(600);

    /** The parts that have had their chance. */
    Set<PartName> settled(Map<PartName, Demand> demands, double now) {
        found.keySet().retainAll(demands.keySet());
        Set<PartName> settled = new HashSet<>(rests.resting(now));
        demands.forEach((part, demand) -> {
            String site = demand.clientSite();
            if (site != null) {
                Found first = found.merge(
                        part,
                        new Found(site, now),
                        (known, latest) -> known.site().equals(site) ? known : latest);
                if (now - first.at() > CHANCE_SECONDS) {
                    settled.add(part);
                }
            }
        });
        return settled;
    }

    void moved(PartName part, String toSite, double now) {
        Found clients = found.get(part);
        if (clients != null && clients.site().equals(toSite)) {
            rests.begin(part, now);
        }
    }
}
