package dev.tidelock.sim.cluster;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.verify.reference.RandomConnectors;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Connectors with stamps, for {@link Simulation#runCalls}. */
final class CallScenarios {
    private static final List<String> SHAPES = List.of(
            "(in, x, y) { stamp(in, m) sync(m, x) sync(m, y) }",
            "(in, x, y) { stamp(in, x) stamp(in, m) fifo<8>(m, y) }",
            "(a, b, out) { stamp(a, m) stamp(b, m) sync(m, out) }",
            "(a, b, out) { stamp(a, m) sync(b, m) fifo<3>(m, out) }",
            "(in, x, y) { stamp(in, m) lossy(m, x) filter<\"value.value % 2 == 0\">(m, y) }",
            "(hi, lo, out) { stamp(hi, s) filter<\"value.value % 3 > 0\">(s, h) stamp(lo, l) prioritymerger(h, l, out) }",
            "(a, b, x, y) { stamp(a, x) stamp(b, m) syncdrain(x, m) expect<\"value.value % 5 > 0\">(m, y) }");

    private CallScenarios() {}

    static Connector draw(SplittableRandom random) {
        return random.nextInt(3) == 0
                ? withStamps(RandomConnectors.generateMixed(random.nextLong()), random)
                : Scenario.compile(SHAPES.get(random.nextInt(SHAPES.size())));
    }

    /** Most put ports get a stamp, and a transformer that gives the item on. Some get a reader of the stamps too. */
    private static Connector withStamps(Connector plain, SplittableRandom random) {
        List<String> nodes = new ArrayList<>(plain.nodes());
        List<Channel> channels = new ArrayList<>(plain.channels());
        List<Connector.Port> ports = new ArrayList<>();
        for (Connector.Port port : plain.ports()) {
            if (port.operation() == Operation.TAKE || random.nextInt(4) == 0) {
                ports.add(port);
                continue;
            }
            int entry = nodes.size();
            nodes.addAll(List.of(port.name() + "put", port.name() + "stamped"));
            ports.add(new Connector.Port(port.name(), entry, Operation.PUT));
            channels.add(new Channel(new Primitive.Stamp(), List.of(entry), List.of(entry + 1), ""));
            channels.add(new Channel(
                    new Primitive.Transformer("value.value"), List.of(entry + 1), List.of(port.node()), ""));
            if (random.nextBoolean()) {
                ports.add(new Connector.Port(port.name() + "seen", entry + 1, Operation.TAKE));
            }
        }
        return new Connector(nodes, ports, channels);
    }
}
