package dev.tidelock.sim.cluster;

import dev.tidelock.model.Fragment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Random trees of writers and of readers, on shards of their own around a core, so that most of them fold. */
final class FoldedScenarios {
    /** Writers' trees end at {@code a} and {@code b}, and readers' begin at {@code x} and {@code y}. */
    private static final List<String> CORES = List.of(
            "sync(a, m) sync(b, m) sync(m, x) sync(m, y)",
            "sync(a, m) sync(b, m) xrouter(m, x, y)",
            "sync(a, x) sync(b, m) xrouter(m, x, y)",
            "sync(a, x) sync(b, m) sync(m, y) syncdrain(a, m)",
            "sync(a, m) sync(b, m) sync(m, x) lossy(m, y)",
            "prioritymerger(a, b, m) xrouter(m, x, y)",
            "sync(a, m) sync(b, m) sync(m, x) fifo<2>(m, y)",
            "variable(a, m) syncdrain(m, b) xrouter(m, x, y)",
            "sync(a, m) sync(b, m) filter<\"value % 2 == 0\">(m, x) filter<\"value % 3 == 0\">(m, y)",
            "transformer<\"value + 0 / (value % 4)\">(a, m) sync(m, x) sync(b, y) syncdrain(m, b)");

    /** Those that divide fail on some items. */
    private static final List<String> EXPRESSIONS = List.of(
            "filter<\"value % 2 == 0\">",
            "filter<\"value % 5 > 0\">",
            "filter<\"6 / (value % 4) < 6\">",
            "transformer<\"value + 1000001\">",
            "transformer<\"value + 2000000 + 0 / (value % 3)\">");

    private final SplittableRandom random;
    private final StringBuilder body = new StringBuilder();
    private final List<String> ports = new ArrayList<>();
    private final Map<String, Integer> shards = new TreeMap<>();

    /** Over how many shards each tree may spread, if it is not to stay on one. */
    private int treeShards;

    private FoldedScenarios(SplittableRandom random) {
        this.random = random;
    }

    static Scenario draw(SplittableRandom random) {
        return new FoldedScenarios(random).build();
    }

    /** Trees that span several shards each, and share them, so that fragments with several neighbours fold. */
    static Scenario drawDeep(SplittableRandom random) {
        while (true) {
            Scenario scenario = new FoldedScenarios(random).buildDeep();
            if (scenario.plan().parts().stream()
                    .flatMap(part -> part.fragments().stream())
                    .anyMatch(Fragment::relaysOnly)) {
                return scenario;
            }
        }
    }

    private Scenario buildDeep() {
        treeShards = 2 + random.nextInt(3);
        body.append(CORES.get(random.nextInt(CORES.size())));
        List.of("a", "b", "m", "x", "y").forEach(node -> shards.put(node, 0));
        List.of("a", "b").forEach(node -> connect(writers(stray(1), 2), node));
        List.of("x", "y").forEach(node -> connect(node, readers(stray(1), 2)));
        return finish();
    }

    /** The shard of a subtree whose parent is on that one. */
    private int stray(int shard) {
        return treeShards > 0 && random.nextInt(3) == 0 ? 1 + random.nextInt(treeShards) : shard;
    }

    private Scenario build() {
        body.append(CORES.get(random.nextInt(CORES.size())));
        int coreShards = 1 + random.nextInt(3);
        List.of("a", "b", "m", "x", "y").forEach(node -> shards.put(node, random.nextInt(coreShards)));
        int shard = coreShards;
        // The first leaf then has channels of the core beside its folds.
        if (random.nextInt(3) == 0) {
            List.of("a", "b", "m", "x", "y").forEach(node -> shards.put(node, random.nextInt(3) == 0 ? 0 : coreShards));
        }
        for (String node : List.of("a", "x", "b", "y")) {
            if (node.compareTo("m") < 0) {
                connect(writers(shard, 2), node);
            } else {
                connect(node, readers(shard, 2));
            }
            shard += random.nextInt(4) == 0 ? 0 : 1;
        }
        return finish();
    }

    private Scenario finish() {
        return Scenario.placed(Scenario.compile("(%s) { %s }".formatted(String.join(", ", ports), body)), shards);
    }

    /** The way is always cut. */
    private void connect(String from, String to) {
        if (Objects.equals(shards.get(from), shards.get(to))) {
            String between = addNode(0);
            body.append(" sync(%s, %s) sync(%s, %s)".formatted(from, between, between, to));
        } else {
            body.append(" sync(%s, %s)".formatted(from, to));
        }
    }

    private String writers(int shard, int levels) {
        String node = addNode(shard);
        int branches = levels == 0 ? 0 : random.nextInt(3) + levels - 1;
        for (int branch = 0; branch < Math.min(2, branches); branch++) {
            String channel = random.nextBoolean() ? "sync" : EXPRESSIONS.get(random.nextInt(EXPRESSIONS.size()));
            body.append(" %s(%s, %s)".formatted(channel, writers(stray(shard), levels - 1), node));
        }
        if (branches == 0) {
            ports.add(node);
        }
        return node;
    }

    private String readers(int shard, int levels) {
        String node = addNode(shard);
        if (levels == 0 || random.nextInt(levels == 2 ? 5 : 2) == 0) {
            ports.add(node);
            return node;
        }
        String left = readers(stray(shard), levels - 1);
        String right = readers(stray(shard), levels - 1);
        body.append(
                random.nextBoolean()
                        ? " xrouter(%s, %s, %s)".formatted(node, left, right)
                        : " sync(%s, %s) sync(%s, %s)".formatted(node, left, node, right));
        return node;
    }

    private String addNode(int shard) {
        String node = "n" + shards.size();
        shards.put(node, shard);
        return node;
    }
}
