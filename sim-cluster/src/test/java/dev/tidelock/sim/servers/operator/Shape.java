package dev.tidelock.sim.servers.operator;

import com.google.common.collect.Maps;
import dev.tidelock.automaton.cel.Expressions;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Settings;
import dev.tidelock.sim.servers.world.Cluster;
import dev.tidelock.sim.servers.world.World;
import dev.tidelock.treo.Treo;
import java.util.List;
import java.util.Map;
import java.util.Objects;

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
        List<PlacementRule> rules = sites.isEmpty()
                ? List.of()
                : List.of(
                        at("in", sites.getFirst()),
                        at("p", sites.getFirst()),
                        at("out", sites.getLast()),
                        at("q", sites.getLast()));
        return new Deploy(
                name,
                Objects.requireNonNull((name.equals(FILTERED) ? FILTERED_QUEUES : PLAIN_QUEUES).get(capacity)),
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
        return Maps.toMap(List.of(3, 8, LARGEST), capacity -> whole(capacity, queue));
    }

    private static Connector whole(int capacity, String queue) {
        return compile("main(in, out, bad, never, p, q) { fifo<" + capacity + ">" + queue
                + " fifo<64>(bad, x) filter<\"value.ok\">(x, never) sync(p, q) }");
    }

    private static Connector compile(String main) {
        return Treo.compileText("main", "import reo.sync; import reo.fifo; import reo.filter; " + main, Map.of());
    }
}
