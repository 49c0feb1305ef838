package dev.tidelock.cluster.balance;

import com.google.common.collect.Maps;
import dev.tidelock.cluster.balance.LoadSnapshot.Demand;
import dev.tidelock.cluster.catalog.Enrolment;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Each part's share of the load, and the machines that bear it. A placement that suits one spread suits it at any rate, and whichever
 * machines are slow for a while.
 */
record Spread(Map<PartName, Double> shares, Set<String> servers) {
    static final Spread NONE = new Spread(Map.of(), Set.of());

    /** Noise stays below this share of the load. */
    private static final double SHIFTED = 0.1;

    static Spread of(LoadSnapshot seen) {
        Map<PartName, Double> work = Maps.transformValues(seen.demands(), Spread::work);
        double all = work.values().stream().mapToDouble(Double::doubleValue).sum();
        return new Spread(
                all <= 0 ? Map.of() : Map.copyOf(Maps.transformValues(work, own -> own / all)),
                seen.catalog().members().stream()
                        .filter(member -> member.state() == Enrolment.State.ACTIVE)
                        .map(member -> member.server().id())
                        .collect(Collectors.toSet()));
    }

    private static double work(Demand demand) {
        return Costs.firing(demand.traffic()) + Costs.following(demand.traffic()) + demand.surplus();
    }

    /** True also if there was no earlier one. */
    boolean hasServersOf(Spread earlier) {
        return earlier.equals(NONE) || servers.equals(earlier.servers);
    }

    boolean hasMoreServersThan(Spread earlier) {
        return !earlier.equals(NONE) && !earlier.servers.containsAll(servers);
    }

    /** Whether servers have come or gone since then, or much of the load has passed to other parts. */
    boolean differsFrom(Spread earlier) {
        double gained = shares.entrySet().stream()
                .mapToDouble(part -> Math.max(0, part.getValue() - earlier.shares.getOrDefault(part.getKey(), 0.0)))
                .sum();
        return gained > SHIFTED || !servers.equals(earlier.servers);
    }
}
