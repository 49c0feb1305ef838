package dev.tidelock.compiler.place;

import dev.tidelock.compiler.PlanException;
import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Turns placement rules into a shard for each node that they constrain. */
final class Pins {
    private final Shards shards;
    private final int[] pins;
    private final Map<String, Integer> spreadNodesByMachine = new HashMap<>();

    private Pins(int nodes, Shards shards) {
        this.shards = shards;
        pins = new int[nodes];
        Arrays.fill(pins, Planner.NOWHERE);
    }

    static int[] of(Connector connector, List<PlacementRule> rules, Shards shards) {
        if (rules.size() > RuleCheck.MAX_RULES) {
            throw new PlanException("over the limit of " + RuleCheck.MAX_RULES + " placement rules");
        }
        Pins result = new Pins(connector.nodes().size(), shards);
        Set<String> sites = shards.sites();
        BitSet taken = new BitSet();
        for (int index = 0; index < rules.size(); index++) {
            PlacementRule rule = rules.get(index);
            Optional<String> problem = RuleCheck.problem(rule, connector, sites);
            if (problem.isPresent()) {
                throw new PlanException("placement rule " + (index + 1) + ": " + problem.get());
            }
            int[] nodes = RuleCheck.matches(rule.nodes(), connector)
                    .filter(node -> !taken.get(node))
                    .toArray();
            Arrays.stream(nodes).forEach(taken::set);
            result.apply(rule, nodes);
        }
        return result.pins;
    }

    private void apply(PlacementRule rule, int[] nodes) {
        if (rule.site() == null && !rule.spread()) {
            return;
        }
        List<ShardSlot> candidates = shards.matching(rule.site(), rule.durability() != null);
        List<ShardSlot> chosen = rule.spread() ? oneToAMachine(candidates, nodes.length) : candidates.subList(0, 1);
        for (int index = 0; index < nodes.length; index++) {
            ShardSlot slot = chosen.get(index % chosen.size());
            pins[nodes[index]] = slot.id();
            if (rule.spread()) {
                spreadNodesByMachine.merge(slot.machine(), 1, Integer::sum);
            }
        }
    }

    /** Ordered by site, so that a chain of nodes crosses between sites as seldom as it can. */
    private List<ShardSlot> oneToAMachine(List<ShardSlot> candidates, int wanted) {
        Map<String, ShardSlot> leastLoaded = new LinkedHashMap<>();
        candidates.forEach(slot -> leastLoaded.putIfAbsent(slot.machine(), slot));
        return leastLoaded.values().stream()
                .sorted(Comparator.comparing(slot -> spreadNodesByMachine.getOrDefault(slot.machine(), 0)))
                .limit(wanted)
                .sorted(Comparator.comparing(ShardSlot::site))
                .toList();
    }
}
