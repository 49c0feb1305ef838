package dev.tidelock.sim.servers.operator;

import com.google.common.collect.Maps;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Settings;
import dev.tidelock.sim.servers.judge.KeyedLedger;
import dev.tidelock.sim.servers.world.Cluster;
import dev.tidelock.sim.servers.world.World;
import dev.tidelock.treo.Treo;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * One version of a connector: a queue, a wire, and a way on which each item becomes a dead letter. With sites, the queue and the wire
 * run from the one to the other. Its number is in its settings, so that {@code describe} shows it.
 */
record Shape(int number, int capacity, List<String> sites) {
    /** The connector in which an expression reads the queue. It passes every item, and lets `dead add` set one aside. */
    static final String FILTERED = "beta";

    static final String BAD_WAY = "bad->x";
    static final int LARGEST = 100_000;

    /** It has room for all items, and runs anywhere. */
    static final Shape FREE = new Shape(0, LARGEST, List.of());

    /** What {@code verify} judges by. */
    static final Connector JUDGED = compile("main(in, out, p, q) { fifo<" + LARGEST + ">(in, out) sync(p, q) }");

    private static final long FIRST_PATIENCE_MS = 1001;
    private static final Map<Integer, Connector> PLAIN_QUEUES = byCapacity("(in, out)");
    private static final Map<Integer, Connector> FILTERED_QUEUES =
            byCapacity("(in, y) filter<\"value != null\">(y, out)");

    private static final Map<Integer, Connector> WITH_KEYED_BUFFERS = Maps.toMap(
            PLAIN_QUEUES.keySet(),
            capacity -> whole(
                    capacity,
                    "(in, out) jobs<\"value.k\", \"1s\", 3, 99>(job, work, result, done, done)"
                            + " join<\"value.k\", \"2s\", 99>(left, right, pair, pair)"
                            + " delay<\"" + KeyedLedger.DELAY_MILLIS + "ms\", 99>(slow, due)",
                    ", job, work, result, done, left, right, pair, slow, due"));

    static Shape draw(World world, int number) {
        return new Shape(
                number,
                world.mix.bulky ? LARGEST : world.pick(List.of(3, 8, 8, LARGEST)),
                world.chance(0.5) ? List.of() : List.of(world.pick(Cluster.SITES), world.pick(Cluster.SITES)));
    }

    /** Compiles on real threads, which no run may wait for. */
    static void prepare() {
        Expressions.warmUp();
    }

    static String queueOf(String name) {
        return name.equals(FILTERED) ? "in->y" : "in->out";
    }

    static int numberIn(Settings settings) {
        return (int) (settings.patienceMs() - FIRST_PATIENCE_MS);
    }

    Deploy request(String name, boolean confirm, boolean reuse) {
        return request(name, name.equals(FILTERED) ? FILTERED_QUEUES : PLAIN_QUEUES, confirm, reuse);
    }

    /** It also has a `jobs`, a `join` and a `delay`, which run from the one site to the other too. */
    Deploy requestWithKeyedBuffers(String name, boolean confirm) {
        return request(name, WITH_KEYED_BUFFERS, confirm, true);
    }

    private Deploy request(String name, Map<Integer, Connector> connectors, boolean confirm, boolean reuse) {
        Connector connector = Objects.requireNonNull(connectors.get(capacity));
        List<PlacementRule> rules = sites.isEmpty()
                ? List.of()
                : Stream.concat(
                                Stream.of("in", "p", "job", "left", "slow").map(node -> at(node, sites.getFirst())),
                                Stream.of("out", "q", "work", "right", "due").map(node -> at(node, sites.getLast())))
                        .filter(rule -> connector.nodes().contains(rule.nodes()))
                        .toList();
        return new Deploy(
                name,
                connector,
                rules,
                Settings.DEFAULT.withPatienceMs(FIRST_PATIENCE_MS + number),
                false,
                confirm,
                List.of(),
                List.of(),
                reuse);
    }

    private static PlacementRule at(String node, String site) {
        return new PlacementRule(node, site, null, false);
    }

    private static Map<Integer, Connector> byCapacity(String queue) {
        return Maps.toMap(List.of(3, 8, LARGEST), capacity -> whole(capacity, queue, ""));
    }

    private static Connector whole(int capacity, String queue, String morePorts) {
        return compile("main(in, out, bad, never, p, q" + morePorts + ") { fifo<" + capacity + ">" + queue
                + " fifo<64>(bad, x) filter<\"value.ok\">(x, never) sync(p, q) }");
    }

    private static Connector compile(String main) {
        return Treo.compileText("main", Treo.libraryImports() + main, Map.of());
    }
}
