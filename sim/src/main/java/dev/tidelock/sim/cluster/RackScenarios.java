package dev.tidelock.sim.cluster;

import dev.tidelock.model.Connector;
import dev.tidelock.verify.reference.RandomConnectors;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;

/** Connectors with bags, pools and guards that leave some puts waiting, for {@link Simulation#runRacks}. */
final class RackScenarios {
    private static final String POOL = "pool<ID, FITS, K>";

    private static final List<String> SHAPES = List.of(
            "(add, remove, ask, got) { POOL(add, remove, ask, got) }",
            "(add, remove, in, got) { bag<K>(in, ask) POOL(add, remove, ask, got) }",
            "(a, b, remove, in, got) { sync(a, m) sync(b, m) bag<K>(m, ask) fifo<2>(in, add) POOL(add, remove, ask, g) fifo<2>(g, got) }",
            "(add[1..2], remove, ask, x, y) { POOL(add[1], remove, ask, x) POOL(add[2], remove, ask, y) }",
            "(add[1..2], remove, in, out) { bag<K>(in, ask) POOL(add[1], remove, ask, x) POOL(add[2], remove, ask, y) pair(x, y, out) }",
            "(add[1..2], remove, ask, out) { POOL(add[2], remove, x, out) POOL(add[1], remove, ask, x) }",
            "(in, remove, ask, out) { sync(in, add) POOL(add, remove, ask, out) delay<\"40ms\", 3>(out, add) }",
            "(add, remove, in, got) { lossy(in, ask) POOL(add, remove, ask, got) }",
            "(in, remove, ask, lo, out) { lossy(in, add) POOL(add, remove, ask, hi) prioritymerger(hi, lo, out) }",
            "(in, x, y) { bag<K>(in, m) filter<\"value % 3 == 0\">(m, x) filter<\"value % 3 > 0\">(m, f) fifo<2>(f, y) }",
            "(in, x, y) { lossy(in, l) bag<K>(l, m) filter<\"6 / (value % 4) > 2\">(m, x) filter<\"value % 2 == 0\">(m, y) }",
            "(a, b, out) { bag<K>(a, x) bag<K>(b, y) pair(x, y, out) }",
            "(a, b, out) { bag<K>(a, x) pair(x, b, m) fifo1(m, out) }",
            "(a, b, out) { pair(a, b, out) }",
            "(a, b, c, out) { triple(a, b, c, m) fifo<2>(m, out) }",
            "(in, x, y) { filter<\"value % 3 == 0\">(in, f) fifo1(f, x) filter<\"value % 3 > 0\">(in, r) xrouter(r, y, g) fifo1(g, x) }");

    private static final String GUARDS = """
matching<test:string>(a?, b?, out!) { #RBA {a, b, out} test(a, b), out = a }
matchingAll<test:string>(a?, b?, c?, out!) { #RBA {a, b, c, out} test(a, b, c), out = a }
pair(a, b, out) { matching<"a % 3 == b % 3 && a < b + 20">(a, b, out) }
triple(a, b, c, out) { matchingAll<"b % 2 == a % 2 && c % 5 >= a % 4 && (b + c) % 3 != 0">(a, b, c, out) }
""";

    private static final List<String> IDS = List.of("\"value\"", "\"value\"", "\"value % 9\"", "\"60 / (value % 7)\"");
    private static final List<String> FITS = List.of(
            "\"true\"",
            "\"b % 3 == a % 3\"",
            "\"b % 2 == a % 2 && b % 5 >= a % 6\"",
            "\"(a + b) % 3 == 0\"",
            "\"6 / (a % 4) <= b % 7\"");

    private RackScenarios() {}

    static Connector draw(SplittableRandom random) {
        if (random.nextInt(3) == 0) {
            return RandomConnectors.generateWithRacks(random.nextLong());
        }
        String shape = KeyedScenarios.pick(random, SHAPES).replace("POOL", POOL);
        return Scenario.compile(Pattern.compile("ID|FITS|K")
                        .matcher(shape)
                        .replaceAll(blank -> KeyedScenarios.pick(
                                random,
                                switch (blank.group()) {
                                    case "ID" -> IDS;
                                    case "FITS" -> FITS;
                                    default -> List.of("1", "3", "8", "200");
                                }))
                + GUARDS);
    }
}
