package dev.tidelock.sim.cluster;

import dev.tidelock.model.Connector;
import java.util.List;
import java.util.SplittableRandom;

/** Connectors with a log, for {@link Simulation#runLogged}. Their times and capacities are drawn so that both matter. */
final class LogScenarios {
    private static final List<String> SHAPES = List.of(
            "(in, out) { log<TIME, K>(in, out) }",
            "(a, b, out) { sync(a, m) sync(b, m) log<TIME, K>(m, out) }",
            "(in, x, out) { sync(in, x) sync(in, m) log<TIME, K>(m, out) }",
            "(in, x, y) { sync(in, l) sync(in, r) log<TIME, K>(l, x) log<\"40ms\", 3>(r, y) }",
            "(in, x, y) { xrouter(in, l, r) log<TIME, K>(l, x) fifo1(r, y) }",
            "(in, out) { fifo<3>(in, m) filter<\"6 / (value % 7) > 1\">(m, n) log<TIME, K>(n, out) }",
            "(in, out) { lossy(in, m) log<TIME, K>(m, out) }",
            "(hi, lo, out) { prioritymerger(hi, lo, m) log<TIME, K>(m, out) }",
            "(in, out) { delay<\"40ms\", 4>(in, m) log<TIME, K>(m, out) }");

    private LogScenarios() {}

    static Connector draw(SplittableRandom random) {
        return Scenario.compile(KeyedScenarios.pick(random, SHAPES)
                .replace(
                        "TIME",
                        KeyedScenarios.pick(
                                random, List.of("\"0ms\"", "\"40ms\"", "\"600ms\"", "\"1500ms\"", "\"1h\"")))
                .replace("K>", KeyedScenarios.pick(random, List.of("1>", "2>", "5>", "200>", "200>", "1000000000>"))));
    }
}
