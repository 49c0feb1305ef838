package dev.tidelock.cluster.balance;

import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import dev.tidelock.cluster.balance.LoadSnapshot.Demand;
import dev.tidelock.cluster.load.Traffic;
import java.util.Map;

/**
 * On machines with cores to spare, what runs out first is the one thread of each engine. Clients and followers have
 * others, so their cost must not hide that the engines are uneven. See journal/one-machine.md.
 */
final class EngineLimit {
    /** A machine with more capacity than this runs its engine beside its other work. */
    private static final double ROOMY_CORES = 1.5;

    /** The engines count alone once their mean is this many cores. No move changes the mean, so none undoes another. */
    private static final double BUSY_CORES = 0.3;

    /** An engine that runs four fifths of the time is full, as a server is at two cores. */
    private static final double WEIGHT = 2.5;

    private EngineLimit() {}

    /** The picture with only the engines' work in it if they are the limit, or else as it is. */
    static LoadSnapshot applyTo(LoadSnapshot loadSnapshot) {
        Map<String, Double> capacities = loadSnapshot.capacities();
        double firing = loadSnapshot.demands().values().stream()
                .mapToDouble(Demand::engine)
                .sum();
        if (capacities.isEmpty()
                || firing < BUSY_CORES * loadSnapshot.leaders().size()
                || Quantiles.median().compute(capacities.values()) <= ROOMY_CORES) {
            return loadSnapshot;
        }
        return new LoadSnapshot(
                loadSnapshot.catalog(),
                capacities,
                Map.of(),
                loadSnapshot.present(),
                loadSnapshot.leaders(),
                Map.copyOf(Maps.transformValues(loadSnapshot.demands(), EngineLimit::engineAlone)),
                loadSnapshot.underWay(),
                loadSnapshot.disturbed(),
                loadSnapshot.restingParts(),
                loadSnapshot.broughtNear(),
                loadSnapshot.restingShards(),
                loadSnapshot.shunned());
    }

    /** It keeps enough uses to count as busy. */
    private static Demand engineAlone(Demand demand) {
        double uses = Math.min(demand.traffic().uses(), Costs.RECORDS);
        return new Demand(
                new Traffic(0, 0, 0, uses, 0, 0, 0, 0),
                WEIGHT * demand.engine(),
                demand.engine(),
                demand.clientSite(),
                demand.backlogBytes());
    }
}
