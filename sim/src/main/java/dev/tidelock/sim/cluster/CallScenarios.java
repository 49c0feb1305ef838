package dev.tidelock.sim.cluster;

import dev.tidelock.model.Connector;
import dev.tidelock.verify.reference.RandomCalls;
import dev.tidelock.verify.reference.RandomConnectors;
import java.util.List;
import java.util.SplittableRandom;

/** Connectors with stamps and mailboxes, for {@link Simulation#runCalls}. */
final class CallScenarios {
    private static final List<String> SHAPES = List.of(
            "(in, x, y) { stamp(in, m) sync(m, x) sync(m, y) }",
            "(in, x, y) { stamp(in, x) stamp(in, m) fifo<8>(m, y) }",
            "(a, b, out) { stamp(a, m) stamp(b, m) sync(m, out) }",
            "(a, b, out) { stamp(a, m) sync(b, m) fifo<3>(m, out) }",
            "(in, x, y) { stamp(in, m) lossy(m, x) filter<\"value.value % 2 == 0\">(m, y) }",
            "(hi, lo, out) { stamp(hi, s) filter<\"value.value % 3 > 0\">(s, h) stamp(lo, l) prioritymerger(h, l, out) }",
            "(a, b, x, y) { stamp(a, x) stamp(b, m) syncdrain(x, m) expect<\"value.value % 5 > 0\">(m, y) }");

    /** Clients are numbered from 1 in the order of the ports, so most names are those of readers at {@code out}. */
    private static final List<String> MAILBOXES = List.of(
            "(out, in, unclaimed) { mailbox<TO(value), TIME, K>(in, out, unclaimed) }",
            "(out, a, b, unclaimed) { sync(a, m) sync(b, m) mailbox<TO(value), TIME, K>(m, out, u) sync(u, unclaimed) }",
            "(out, in, copy, unclaimed) { stamp(in, m) sync(m, copy) mailbox<TO(value.value), TIME, K>(m, out, unclaimed) }",
            "(out, in, unclaimed) { stamp(in, s) fifo<3>(s, m) mailbox<TO(value.value), TIME, K>(m, out, u) fifo1(u, unclaimed) }",
            "(out, in, lo, unclaimed) { lossy(in, m) mailbox<TO(value), TIME, K>(m, out, u) prioritymerger(u, lo, unclaimed) }",
            "(out, in, unclaimed) { mailbox<TO(6 / (value % 7)), TIME, K>(in, out, u) lossy(u, unclaimed) }",
            "(out, in, other, unclaimed) { mailbox<TO(value), TIME, K>(in, out, u) mailbox<TO(value + 3), TIME, 2>(u, other, unclaimed) }");

    private CallScenarios() {}

    /** Every other has a mailbox. */
    static Connector draw(SplittableRandom random) {
        if (random.nextBoolean()) {
            return Scenario.compile(pick(random, MAILBOXES)
                    .replaceAll("TO(\\([^,]*\\)),", "\"'client-' + string($1 % 5 + 1)\",")
                    .replace("TIME", pick(random, List.of("\"1ms\"", "\"150ms\"", "\"1500ms\"", "\"1h\"")))
                    .replace("K>", pick(random, List.of("1>", "3>", "200>", "200>"))));
        }
        return random.nextInt(3) == 0
                ? RandomCalls.addTo(RandomConnectors.generate(random.nextLong()), random)
                : Scenario.compile(pick(random, SHAPES));
    }

    private static String pick(SplittableRandom random, List<String> options) {
        return options.get(random.nextInt(options.size()));
    }
}
