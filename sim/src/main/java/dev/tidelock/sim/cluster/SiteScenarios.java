package dev.tidelock.sim.cluster;

import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.PlanException;
import dev.tidelock.compiler.Wiring;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.verify.reference.RandomConnectors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Connectors with {@code durability: site}, and a fifo that is split only for that, for {@link Simulation#runAtSites}. */
final class SiteScenarios {
    private static final int SITES = 3;

    private static final List<String> SHAPES = List.of(
            "(in, out) { lossy(in, x) fifo<K>(x, out) }",
            "(a, b, out, all) { sync(a, m) sync(b, m) fifo<K>(m, all) lossy(m, x) fifo<K>(x, out) }",
            "(in, p, q, r) { lossy(in, x) fifo<K>(x, p) lossy(in, y) fifo<K>(y, q) lossy(in, r) }",
            "(in, p, q) { fifo<K>(in, m) lossy(m, x) fifo<K>(x, p) fifo<K>(x, q) }",
            "(in, out, other) { lossy(in, x) fifo<K>(x, y) sync(y, out) sync(other, out) }",
            "(hi, lo, out, copy) { fifo<K>(hi, out) prioritymerger(hi, lo, m) fifo<K>(m, copy) }",
            "(hi, mid, lo, out) { fifo<K>(hi, h) fifo<K>(mid, m) fifo<K>(lo, l) prioritymerger(m, l, r) prioritymerger(h, r, o) fifo<K>(o, out) }",
            "(hi, lo, out, tap) { fifo<K>(hi, h) prioritymerger(h, lo, out) lossy(out, x) fifo<K>(x, tap) }",
            "(in, far, near) { bag<8>(in, x) filter<\"value % 2 == 0\">(x, f) fifo<K>(f, far) filter<\"value % 2 == 1\">(x, n) fifo<K>(n, near) }",
            "(in, add, remove, far, near) { bag<8>(in, x) pool<\"value\", \"true\", 3>(add, remove, x, got)"
                    + " filter<\"value % 2 == 0\">(x, f) fifo<K>(f, far) filter<\"value % 2 == 1\">(x, near) }");

    private SiteScenarios() {}

    static Scenario draw(SplittableRandom random) {
        int kind = random.nextInt(4);
        while (true) {
            Connector connector = switch (kind) {
                case 0 -> RandomConnectors.generate(random.nextLong());
                case 1 -> RackScenarios.draw(random);
                default ->
                    Scenario.compile(KeyedScenarios.pick(random, SHAPES).replace("K", "" + (1 + random.nextInt(3))));
            };
            Wiring wiring = new Wiring(connector);
            int[] regionSites = random.ints(wiring.regionCount, 0, SITES).toArray();
            Map<String, Integer> sites = new TreeMap<>();
            for (int node = 0; node < connector.nodes().size(); node++) {
                if (!wiring.name(node).contains("/")) {
                    sites.put(
                            wiring.name(node),
                            random.nextInt(8) == 0 ? random.nextInt(SITES) : regionSites[wiring.region(node)]);
                }
            }
            try {
                Plan plan = plan(connector, sites, true);
                if (splitBuffers(plan) > splitBuffers(plan(connector, sites, false))) {
                    return new Scenario(connector, plan);
                }
            } catch (PlanException _) {
                // The sites part a rack's region.
            }
        }
    }

    /** Each node lies on the shard of its site's number, which has all its copies there or not. */
    static Plan plan(Connector connector, Map<String, Integer> sites, boolean atOneSite) {
        List<ShardSlot> slots = new ArrayList<>();
        for (int site = 0; site < SITES; site++) {
            slots.add(new ShardSlot(site, "s" + site, "m" + site, atOneSite, 0));
        }
        slots.add(new ShardSlot(SITES, "elsewhere", "m" + SITES, false, 0));
        List<PlacementRule> rules = sites.entrySet().stream()
                .map(node -> new PlacementRule(node.getKey(), "s" + node.getValue(), atOneSite ? "site" : null, false))
                .toList();
        return Planner.plan(World.NAME, 1, connector, rules, slots);
    }

    private static long splitBuffers(Plan plan) {
        return plan.parts().stream()
                .flatMap(part -> part.buffers().stream())
                .filter(buffer -> buffer.writerShard() != buffer.readerShard()
                        && !buffer.name().contains(Connector.DEAD_LETTER))
                .count();
    }
}
