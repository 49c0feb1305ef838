package dev.tidelock.sim.cluster;

import com.google.common.collect.Iterables;
import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.PlanException;
import dev.tidelock.compiler.place.Meshes;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Settings;
import dev.tidelock.model.Value;
import dev.tidelock.treo.Treo;
import dev.tidelock.verify.reference.ConnectorBuilder;
import dev.tidelock.verify.reference.RandomConnectors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A connector and a random placement of it. Items are distinct positive integers. */
record Scenario(Connector connector, Plan plan) {
    /** Shapes that chance would seldom build, in which rounds meet, cross and depend on each other. */
    private static final List<Connector> SHAPES = Stream.of(
                    "(in, x, y, z, w) { sync(in, x) sync(in, y) sync(in, z) fifo<3>(in, w) }",
                    "(a, b, c, d, out) { sync(a, l) sync(b, l) sync(c, r) sync(d, r) sync(l, out) sync(r, out) }",
                    "(a, b, c) { syncdrain(a, b) sync(a, c) fifo1(b, c) }",
                    "(a, b, x, y) { sync(a, m) sync(b, n) syncdrain(m, n) sync(m, y) sync(n, x) }",
                    "(in, x, y, z) { xrouter(in, l, m, r) sync(l, x) fifo<2>(m, y) sync(r, z) }",
                    "(in, x, y, z) { lossy(in, x) lossy(in, m) sync(m, y) sync(m, z) }",
                    "(in, out) { lossy(in, m) fifo1(m, n) sync(n, out) }",
                    "(hi, lo, out) { fifo1(hi, h) sync(lo, l) prioritymerger(h, l, m) sync(m, out) }",
                    "(a, b, out) { sync(a, m) sync(b, m) filter<\"value % 3 == 0\">(m, n) sync(n, out) }",
                    "(a, b, out) { sync(a, m) sync(b, m) variable(m, n) sync(n, out) }",
                    "(a, b, out) { fifo<2>(a, m) fifo<2>(b, m) fifo1(m, n) fifo<3>(n, out) }",
                    "(a, b, c) { xrouter(a, al, ar) xrouter(b, bl, br) xrouter(c, cl, cr)"
                            + " syncdrain(ar, bl) syncdrain(br, cl) syncdrain(cr, al) }",
                    "(a, b, x, y) { xrouter(a, al, ar) xrouter(b, bl, br) sync(al, x) sync(bl, y) syncdrain(ar, br) }",
                    "(a, b, x, y) { sync(a, x) sync(b, y) syncdrain(a, t) syncdrain(b, u)"
                            + " fifo1(t, u) fifofull<0>(u, t) }")
            .map(Scenario::compile)
            .toList();

    private static final List<Connector> CONTESTED = Stream.of(
                    "(a, b, c, out) { sync(a, out) sync(b, m) sync(c, m) sync(m, out) }",
                    "(a, b, x, y) { xrouter(a, x, y) xrouter(b, x, y) }",
                    "(a, b, c, x, y) { sync(a, x) sync(b, y) sync(c, x) sync(c, y) }",
                    "(a, b, c, x, y, z) { sync(a, x) sync(a, y) sync(b, y) sync(b, z) sync(c, z) sync(c, x) }",
                    "(a, b, c, x, y) { xrouter(a, x, l) xrouter(b, y, r) syncdrain(l, c) syncdrain(r, c) }",
                    "(in, x, y) { shiftlossyfifo1(in, m) xrouter(m, x, y) }",
                    "(in, go, out) { variable(in, v) sync(v, out) syncdrain(out, go) }",
                    "(in, p, q, x, y) { lossy(in, a) lossy(in, b) sync(a, p) sync(a, q) sync(b, x) sync(b, y) }",
                    "(in, x, y, z) { lossy(in, a) xrouter(a, x, y) lossy(in, z) }",
                    "(hi, lo, near, out) { prioritymerger(hi, lo, m) sync(m, out) sync(near, out) }",
                    "(in, lo, x, out) { filter<\"value % 2 == 0\">(in, x) filter<\"value % 2 == 1\">(in, hi) prioritymerger(hi, lo, out) }")
            .map(Scenario::compile)
            .toList();

    /** A large buffer that starts nearly full, so that its coordinator counts on credit that has yet to arrive. */
    private static final Scenario BACKLOG = placed(
            new ConnectorBuilder()
                    .sync("a", "m")
                    .sync("b", "m")
                    .fifo(128, "m", "out", initialItems(126))
                    .ports("a b", "out"),
            Map.of("a", 0, "b", 1, "m", 2, "out", 3));

    /** Buffers that start long, so that their readers meet heads which are not loaded. */
    private static final List<Connector> LONG = List.of(
            longFifo().sync("x", "out").ports("in", "out"),
            longFifo().sync("x", "out").sync("x", "copy").ports("in", "out copy"),
            longFifo().sync("x", "out").sync("rival", "out").ports("in rival", "out"),
            longFifo().add(new Primitive.PriorityMerger(), "x low", "out").ports("in low", "out"),
            longFifo().sync("x", "y").sync("rival", "y").fifo(3, "y", "out").ports("in rival", "out"));

    /** A route so long that its rounds are spaced. */
    private static final Scenario CORRIDOR = placed(
            compile("(h[0], h[18]) { { sync(h[i - 1], h[i]) | i : <1..18> } }"),
            IntStream.rangeClosed(0, 18).boxed().collect(Collectors.toMap(hop -> "h[" + hop + "]", hop -> hop)));

    /** Only ports, some behind relays, so that most votes are early. */
    private static final Scenario STREAM = placed(
            compile("(a, b, x, y) { sync(a, l) sync(l, m) sync(b, m) sync(m, x) sync(m, r) sync(r, y) }"),
            Map.of("a", 0, "l", 1, "b", 2, "m", 3, "x", 2, "r", 4, "y", 5));

    /** Routes that are long enough for parcels, and that part. A second writer halfway competes for the same readers. */
    private static final Scenario FORK = placed(
            compile(
                    "(h[0], b, h[7], y) { { sync(h[i - 1], h[i]) | i : <1..7> } sync(b, h[3]) sync(h[4], r) sync(r, y) }"),
            IntStream.rangeClosed(0, 9)
                    .boxed()
                    .collect(Collectors.toMap(hop -> hop < 8 ? "h[" + hop + "]" : hop == 8 ? "r" : "y", hop -> hop)));

    /** Absences and takes on several shards, which must all hold at one instant. */
    private static final Scenario BROADCAST = placed(
            compile("(in, x, y, z) { lossy(in, x) lossy(in, y) sync(in, r) lossy(r, z) }"),
            Map.of("in", 0, "x", 1, "y", 2, "r", 3, "z", 4));

    /** A writer beside the reader could have every take before the root, where its rivals meet, has heard of it. */
    private static final Scenario FAR_RIVALS = placed(
            compile("(near, a, b, out) { fifo<64>(near, out) sync(a, m) sync(b, m) sync(m, out) }"),
            Map.of("m", 0, "near", 1, "out", 1, "a", 2, "b", 3));

    /** Regions whose steps leave no choice, so that they fire in runs. Some are cut, and some have split buffers between them. */
    private static final List<Scenario> STRAIGHT = List.of(
            placed(compile("(in, x, y) { sync(in, x) sync(in, y) }"), Map.of("in", 1)),
            placed(compile("(in, x, w) { sync(in, x) fifo<8>(in, w) }"), Map.of("in", 1, "w", 1)),
            placed(compile("(in, x, w) { sync(in, x) fifo<8>(in, w) }"), Map.of("in", 0, "w", 1)),
            placed(compile("(in, x, y) { fifo<6>(in, x) fifo<9>(in, y) }"), Map.of("in", 0, "x", 0, "y", 1)),
            placed(compile("(a, b, out) { fifo<7>(a, out) sync(b, out) }"), Map.of("a", 0, "out", 1)),
            placed(LONG.get(1), Map.of("in", 0, "out", 1)),
            placed(compile("(in, x, y) { sync(in, x) sync(in, y) }"), Map.of("in", 0, "x", 1, "y", 2)),
            placed(
                    compile("(in, x, y) { sync(in, m) sync(m, x) sync(m, y) }"),
                    Map.of("in", 1, "m", 0, "x", 0, "y", 2)),
            placed(
                    compile("(in, x, y, w) { sync(in, x) sync(in, y) fifo<8>(in, w) }"),
                    Map.of("in", 0, "x", 0, "y", 1, "w", 0)),
            placed(
                    compile("(in, x, w) { sync(in, x) sync(in, m) fifo<8>(m, w) }"),
                    Map.of("in", 0, "x", 1, "m", 1, "w", 1)),
            placed(
                    compile("(in, x, y) { fifo<9>(in, m) sync(m, x) sync(m, y) }"),
                    Map.of("in", 1, "m", 1, "x", 0, "y", 1)),
            placed(compile("(a, b, out) { sync(a, out) sync(b, out) }"), Map.of("a", 1, "b", 2, "out", 0)),
            placed(
                    compile("(a, b, x, y) { sync(a, x) sync(b, x) sync(b, y) }"),
                    Map.of("a", 0, "b", 0, "x", 1, "y", 2)),
            placed(
                    compile("(a, b, x, y) { sync(a, m) sync(b, m) sync(m, h) sync(h, n) sync(n, x) sync(n, y) }"),
                    Map.of("a", 1, "b", 1, "m", 1, "h", 0, "n", 2, "x", 2, "y", 2)));

    /** Writers on shards of their own, whose puts go on ballots. Some are folded, some meet filters, and some rounds need a vote too. */
    private static final List<Scenario> GATES = List.of(
            placed(compile("(a, b, out) { sync(a, out) sync(b, out) }"), Map.of("a", 1, "b", 2, "out", 0)),
            placed(
                    compile(
                            "(a, b, c, d, out) { sync(a, l) sync(b, l) sync(c, r) sync(d, r) sync(l, out) sync(r, out) }"),
                    Map.of("a", 1, "b", 1, "l", 1, "c", 2, "d", 2, "r", 2, "out", 0)),
            placed(
                    compile(
                            "(a, b, c, out) { filter<\"value % 3 == 0\">(a, l) filter<\"value % 3 == 1\">(a, l) sync(b, l)"
                                    + " sync(l, out) sync(c, out) }"),
                    Map.of("a", 1, "b", 1, "l", 1, "c", 2, "out", 0)),
            placed(
                    compile("(a, b, c, out) { filter<\"value % 3 > 0\">(a, l) sync(b, l) sync(l, out) sync(c, out) }"),
                    Map.of("a", 1, "b", 1, "l", 1, "c", 2, "out", 0)),
            placed(
                    compile("(a, b, x, y) { sync(a, m) sync(b, m) sync(m, x) sync(m, y) }"),
                    Map.of("a", 1, "b", 2, "m", 0, "x", 0, "y", 4)),
            placed(
                    compile("(a, b, x, y) { sync(a, m) sync(b, n) syncdrain(m, n) sync(m, x) fifo<4>(n, y) }"),
                    Map.of("a", 1, "b", 2, "m", 0, "n", 0, "x", 0, "y", 0)),
            placed(
                    compile("(a, b, x, y) { sync(a, m) sync(b, m) filter<\"value % 2 == 0\">(m, x) lossy(m, y) }"),
                    Map.of("a", 1, "b", 2, "m", 0, "x", 0, "y", 0)));

    static Scenario drawGate(SplittableRandom random) {
        return GATES.get(random.nextInt(GATES.size()));
    }

    static Scenario drawStraight(SplittableRandom random) {
        return STRAIGHT.get(random.nextInt(STRAIGHT.size()));
    }

    /** Half of them have steps at several heights of the tree that compete for ends, or that rely on several absences. */
    static Scenario drawContested(SplittableRandom random) {
        if (random.nextBoolean()) {
            return draw(random);
        }
        if (random.nextInt(8) == 0) {
            return FAR_RIVALS;
        }
        Connector connector = CONTESTED.get(random.nextInt(CONTESTED.size()));
        return new Scenario(connector, placeAtRandom(connector, 1, random));
    }

    static Scenario drawKeyed(SplittableRandom random) {
        Connector connector = KeyedScenarios.draw(random);
        return new Scenario(connector, placeAtRandom(connector, 1, random));
    }

    static Scenario drawCancelling(SplittableRandom random) {
        Connector connector = KeyedScenarios.drawCancelling(random);
        return new Scenario(connector, placeAtRandom(connector, 1, random));
    }

    static Scenario drawCalls(SplittableRandom random) {
        Connector connector = CallScenarios.draw(random);
        return new Scenario(connector, placeAtRandom(connector, 1, random));
    }

    static Scenario drawRacks(SplittableRandom random) {
        Connector connector = RackScenarios.draw(random);
        return new Scenario(connector, placeAtRandom(connector, 1, random));
    }

    static Scenario drawWayToWork(SplittableRandom random) {
        Connector connector = KeyedScenarios.drawWayToWork(random);
        return new Scenario(connector, placeAtRandom(connector, 1, random));
    }

    static Scenario drawLogged(SplittableRandom random) {
        Connector connector = LogScenarios.draw(random);
        return new Scenario(connector, placeAtRandom(connector, 1, random));
    }

    static Scenario drawMixed(SplittableRandom random) {
        Connector connector = RandomConnectors.generateMixed(random.nextLong());
        return new Scenario(connector, placeAtRandom(connector, 1, random));
    }

    static Scenario draw(SplittableRandom random) {
        if (random.nextInt(25) == 0) {
            return BROADCAST;
        }
        if (random.nextInt(10) == 0) {
            return STREAM;
        }
        if (random.nextInt(50) == 0) {
            return random.nextInt(4) == 0 ? CORRIDOR : BACKLOG;
        }
        if (random.nextInt(50) == 0) {
            return FORK;
        }
        if (random.nextInt(20) == 0) {
            Connector backlog = LONG.get(random.nextInt(LONG.size()));
            return new Scenario(backlog, placeAtRandom(backlog, 1, random));
        }
        Connector connector = random.nextInt(3) == 0
                ? SHAPES.get(random.nextInt(SHAPES.size()))
                : RandomConnectors.generate(random.nextLong());
        return new Scenario(connector, placeAtRandom(connector, 1, random));
    }

    /** A random connector that is placed at random, so that at least one of its regions is cut. */
    static Scenario drawCut(SplittableRandom random) {
        while (true) {
            Connector connector = RandomConnectors.generate(random.nextLong());
            Plan plan = placeAtRandom(connector, 1, random);
            if (plan.parts().stream()
                    .flatMap(part -> part.fragments().stream())
                    .anyMatch(fragment -> !fragment.cuts().isEmpty())) {
                return new Scenario(connector, plan);
            }
        }
    }

    /** Places each node on the shard whose number {@code shards} gives for it, or leaves that to the planner. */
    static Scenario placed(Connector connector, Map<String, Integer> shards) {
        return placed(connector, shards, 1);
    }

    static Scenario placed(Connector connector, Map<String, Integer> shards, long deployment) {
        int count = shards.values().stream().max(Integer::compare).orElse(0) + 1;
        return new Scenario(connector, plan(connector, deployment, shards, count));
    }

    /** Whether it is meant for early votes. A pledge lasts only while rounds overlap, so those need a steady load. */
    boolean isGate() {
        return GATES.contains(unrecorded());
    }

    boolean isStream() {
        return isGate() || unrecorded().equals(STREAM);
    }

    /** Whether it is meant for runs, which need several requests of one client at a time. */
    boolean isStraight() {
        return STRAIGHT.contains(unrecorded());
    }

    /** Whether it is meant for requests that arrive, one by one, at ports which a round has found empty. */
    boolean isBroadcast() {
        return unrecorded().equals(BROADCAST);
    }

    Plan placeAgain(long deployment, SplittableRandom random) {
        Plan next = placeAtRandom(connector, deployment, random).with(plan.settings());
        return hasMesh() ? Meshes.wherePossible(next) : next;
    }

    boolean hasMesh() {
        return plan.parts().stream()
                .flatMap(part -> part.fragments().stream())
                .anyMatch(fragment -> fragment.neighbourhood() != null);
    }

    Scenario withHistory(@Nullable Recording recording) {
        return new Scenario(connector, plan.with(plan.settings().withHistory(recording)));
    }

    private Scenario unrecorded() {
        return plan.settings().history() == null ? this : withHistory(null);
    }

    Scenario withPatience(long millis) {
        return new Scenario(connector, plan.with(Settings.DEFAULT.withPatienceMs(millis)));
    }

    Scenario withMaxBytes(long bytes) {
        return new Scenario(connector, plan.with(plan.settings().withMaxBytes(bytes)));
    }

    /** An item has a few bytes. */
    Scenario withTinyLimits(SplittableRandom random) {
        return new Scenario(connector, plan.with(new Settings(random.nextInt(4), 1L << random.nextInt(8))));
    }

    /** The connector's own ports, and the one for dead letters if it has that. */
    List<Connector.Port> ports() {
        List<Connector.Port> ports = new ArrayList<>(connector.ports());
        if (plan.portShards().containsKey(Connector.DEAD_LETTER)) {
            ports.add(new Connector.Port(Connector.DEAD_LETTER, End.NO_NODE, Operation.TAKE));
        }
        return ports;
    }

    private static ConnectorBuilder longFifo() {
        return new ConnectorBuilder().fifo(1_000_000_000, "in", "x", initialItems(30));
    }

    private static Value[] initialItems(int count) {
        return IntStream.range(-count, 0)
                .mapToObj(item -> Value.json("" + item))
                .toArray(Value[]::new);
    }

    private static Plan placeAtRandom(Connector connector, long deployment, SplittableRandom random) {
        int count = 2 + random.nextInt(5);
        Map<String, Integer> shards = new TreeMap<>();
        connector.nodes().stream()
                .filter(node -> !node.contains("/") && random.nextInt(5) > 0)
                .forEach(node -> shards.put(node, random.nextInt(count)));
        while (true) {
            try {
                return plan(connector, deployment, shards, count);
            } catch (PlanException e) {
                if (shards.isEmpty() || !String.valueOf(e.getMessage()).startsWith("placement may not cut")) {
                    throw e;
                }
                shards.remove(Iterables.get(shards.keySet(), random.nextInt(shards.size())));
            }
        }
    }

    private static Plan plan(Connector connector, long deployment, Map<String, Integer> shards, int count) {
        List<ShardSlot> slots = IntStream.range(0, count)
                .mapToObj(id -> new ShardSlot(id, "s" + id, "m" + id, false, 0))
                .toList();
        List<PlacementRule> rules = new ArrayList<>();
        new TreeMap<>(shards).forEach((node, shard) -> rules.add(new PlacementRule(node, "s" + shard, null, false)));
        return Meshes.whereTheyPay(Planner.plan(World.NAME, deployment, connector, rules, slots), slots);
    }

    /** Compiles a component's parameters and body, such as {@code (a, b) { sync(a, b) }}. */
    static Connector compile(String definition) {
        return Treo.compileText("shape", Treo.libraryImports() + "shape" + definition, Map.of());
    }
}
