package dev.tidelock.cluster.balance;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.load.Traffic;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that a decision rests on.
 *
 * @param capacities by machine, in cores
 * @param corrections by machine, how many times as much processor time its work takes as is reckoned
 * @param present the servers that have answered lately, and may lead
 * @param leaders by shard, where one is known
 * @param underWay decisions that the catalog may not show yet
 * @param disturbed connectors that are moving, or catching up after that
 * @param restingParts those that moved too lately to move again, as {@code restingShards} changed leader
 * @param broughtNear parts that have had their chance to move towards their clients
 * @param shunned shards to which a move has just failed
 */
record LoadSnapshot(
        Catalog catalog,
        Map<String, Double> capacities,
        Map<String, Double> corrections,
        Set<String> present,
        Map<Integer, String> leaders,
        Map<PartName, Demand> demands,
        List<Decision> underWay,
        Set<String> disturbed,
        Set<PartName> restingParts,
        Set<PartName> broughtNear,
        Set<Integer> restingShards,
        Set<Integer> shunned) {

    LoadSnapshot withCapacities(Map<String, Double> others) {
        return new LoadSnapshot(
                catalog,
                others,
                corrections,
                present,
                leaders,
                demands,
                underWay,
                disturbed,
                restingParts,
                broughtNear,
                restingShards,
                shunned);
    }

    /**
     * What a part asks of the machines that run it.
     *
     * @param surplus cores that its engine takes beyond what its traffic explains, as dear expressions do
     * @param engine its share of the cores that its engine was measured to take
     * @param clientSite where most of its clients are, if that is known
     * @param backlogBytes what its buffers hold, which a move would have to copy
     */
    record Demand(
            Traffic traffic,
            double surplus,
            double engine,
            @Nullable String clientSite,
            long backlogBytes) {
        static final Demand NONE = new Demand(Traffic.NONE, 0, 0, null, 0);
    }
}
