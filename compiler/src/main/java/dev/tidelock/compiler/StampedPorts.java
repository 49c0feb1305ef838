package dev.tidelock.compiler;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import java.util.BitSet;

/**
 * Only a port knows who puts, so in a plan the port stamps its items, and a {@code stamp} is a sync. Its input must therefore be
 * a put port that nothing else writes, and that only stamps read.
 */
public final class StampedPorts {
    private StampedPorts() {}

    /** The nodes that stamps read. */
    public static BitSet nodes(Connector connector) {
        BitSet nodes = new BitSet();
        connector.channels().stream()
                .filter(StampedPorts::isStamp)
                .forEach(stamp -> nodes.set(stamp.inputs().getFirst()));
        return nodes;
    }

    static void check(Connector connector) {
        BitSet stamped = nodes(connector);
        BitSet withPort = new BitSet();
        for (Connector.Port port : connector.ports()) {
            if (stamped.get(port.node()) && port.operation() != Operation.PUT) {
                throw notFromPort(connector, port.node());
            }
            withPort.set(port.node());
        }
        stamped.stream().filter(node -> !withPort.get(node)).findFirst().ifPresent(node -> {
            throw notFromPort(connector, node);
        });
        for (Channel channel : connector.channels()) {
            channel.outputs().stream().filter(stamped::get).findFirst().ifPresent(node -> {
                throw notFromPort(connector, node);
            });
            if (!isStamp(channel) && channel.inputs().stream().anyMatch(stamped::get)) {
                throw new PlanException(channel.origin()
                        + ": only stamps may read a port that has one; connect this channel to the stamp's output,"
                        + " where the item is `value.value`");
            }
        }
    }

    private static boolean isStamp(Channel channel) {
        return channel.primitive() instanceof Primitive.Stamp;
    }

    private static PlanException notFromPort(Connector connector, int node) {
        return new PlanException("a stamp names the client that puts, so its input must be a put port, which '"
                + connector.nodes().get(node) + "' is not");
    }
}
