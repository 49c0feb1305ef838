package dev.tidelock.verify.reference;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Connector.Port;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Adds stamps and mailboxes to a random connector. Each needs a port of its own, so they go at its edge. */
public final class RandomCalls {
    private final RandomGenerator random;
    private final List<String> nodes;
    private final List<Channel> channels;
    private final List<Port> ports = new ArrayList<>();

    private RandomCalls(Connector plain, RandomGenerator random) {
        this.random = random;
        nodes = new ArrayList<>(plain.nodes());
        channels = new ArrayList<>(plain.channels());
    }

    /** Most put ports get a stamp. In half of the connectors, a take port becomes a mailbox for the names {@code client-1} to 4. */
    public static Connector addTo(Connector plain, RandomGenerator random) {
        RandomCalls calls = new RandomCalls(plain, random);
        boolean wantsMailbox = random.nextBoolean();
        for (Port port : plain.ports()) {
            if (port.operation() == Operation.PUT && random.nextInt(4) > 0) {
                calls.addStamp(port);
            } else if (port.operation() == Operation.TAKE && wantsMailbox && !calls.isServed(port)) {
                wantsMailbox = false;
                calls.addMailbox(port);
            } else {
                calls.ports.add(port);
            }
        }
        return new Connector(calls.nodes, calls.ports, calls.channels);
    }

    private boolean isServed(Port port) {
        return channels.stream()
                .anyMatch(channel -> channel.primitive() instanceof Primitive.Keyed keyed
                        && keyed.servesByName()
                        && channel.outputs().getFirst() == port.node());
    }

    /** A transformer gives the item on. There may be a reader of the stamps too. */
    private void addStamp(Port port) {
        int entry = addNode(port.name() + "put");
        int stamped = addNode(port.name() + "stamped");
        ports.add(new Port(port.name(), entry, Operation.PUT));
        channels.add(new Channel(new Primitive.Stamp(), List.of(entry), List.of(stamped), "stamp"));
        channels.add(new Channel(new Primitive.Transformer("value.value"), List.of(stamped), List.of(port.node()), ""));
        if (random.nextBoolean()) {
            ports.add(new Port(port.name() + "seen", stamped, Operation.TAKE));
        }
    }

    /** Its port comes first, whose clients have the lowest numbers. */
    private void addMailbox(Port port) {
        int out = addNode(port.name() + "out");
        int unclaimed = addNode(port.name() + "unclaimed");
        var mailbox = new Primitive.Mailbox(
                "'client-' + string(int(value) % 4 + 1)", 1 + 150L * random.nextInt(3), 1 + random.nextInt(3));
        channels.add(new Channel(mailbox, List.of(port.node()), List.of(out, unclaimed), "mailbox"));
        ports.addFirst(new Port(nodes.get(out), out, Operation.TAKE));
        ports.add(new Port(nodes.get(unclaimed), unclaimed, Operation.TAKE));
    }

    private int addNode(String name) {
        nodes.add(name);
        return nodes.size() - 1;
    }
}
