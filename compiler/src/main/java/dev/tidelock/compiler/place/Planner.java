package dev.tidelock.compiler.place;

import dev.tidelock.compiler.ConnectorCheck;
import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.Wiring;
import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Cuts a connector into regions and fragments and places them on shards. The same input gives the same plan. */
public final class Planner {
    /** In an array of shard ids: not placed yet. */
    static final int NOWHERE = -1;

    private Planner() {}

    /** By node, the rule that ties it to a site or keeps it apart from others. */
    public static Map<Integer, PlacementRule> pinningRules(Connector connector, List<PlacementRule> rules) {
        Map<Integer, PlacementRule> first = new HashMap<>();
        rules.forEach(
                rule -> RuleCheck.matches(rule.nodes(), connector).forEach(node -> first.putIfAbsent(node, rule)));
        first.values().removeIf(rule -> rule.site() == null && !rule.spread());
        return first;
    }

    /**
     * Plans one deployment. The connector and the rules may come from the network: both are validated here.
     *
     * @throws PlanException if the connector is malformed or the rules cannot be kept on {@code slots}
     */
    public static Plan plan(
            String name, long deployment, Connector connector, List<PlacementRule> rules, List<ShardSlot> slots) {
        return plan(name, deployment, connector, rules, slots, null, false, Integer.MAX_VALUE);
    }

    /**
     * Puts all regions that no rule touches on the shard {@code home} or, if that is null, wherever is best.
     *
     * @param inheritsDeadLetters whether a port for them needs a buffer even if this connector can add nothing to it
     * @param level of the formats that the shards use
     */
    public static Plan plan(
            String name,
            long deployment,
            Connector connector,
            List<PlacementRule> rules,
            List<ShardSlot> slots,
            @Nullable Integer home,
            boolean inheritsDeadLetters,
            int level) {
        ConnectorCheck.validate(connector);
        Shards shards = new Shards(slots);
        Wiring wiring = new Wiring(connector);
        int[] pins = Pins.of(connector, rules, shards);
        new RackRegions(wiring).pinTogether(pins);
        Chains chains = new Chains(wiring, pins);
        int[] nodeShards = new RegionCutter(wiring, chains, pins, shards).nodeShards();
        new RegionSpreader(wiring, chains, shards, nodeShards).placeTheRest(home);
        return new Assembler(wiring, chains, shards, nodeShards).assemble(name, deployment, inheritsDeadLetters, level);
    }
}
