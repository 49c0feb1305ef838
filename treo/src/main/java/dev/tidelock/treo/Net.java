package dev.tidelock.treo;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Connector.Port;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** The connector as it is built. A node gets its index when a channel or a service first uses it. */
final class Net {
    /** A node, and its place in a union-find of the nodes that must have the same type. */
    static final class Node {
        private final String name;
        private int index = -1;
        private int lastReader = -1;
        private int lastWriter = -1;
        private Node sameTypeAs = this;
        private @Nullable String type;

        Node(String name) {
            this.name = name;
        }

        /** Whether the channel with this index, or a later one, reads the node. */
        boolean isReadSince(int channel) {
            return lastReader >= channel;
        }

        boolean isWrittenSince(int channel) {
            return lastWriter >= channel;
        }

        void declareType(String declared, ParserRuleContext place) {
            Node root = typeRoot();
            if (root.type != null && !root.type.equals(declared)) {
                throw new Fault(place, "the node '" + name + "' is given two types, " + root.type + " and " + declared);
            }
            root.type = declared;
        }

        void shareType(Node other, ParserRuleContext place) {
            Node root = other.typeRoot();
            if (root.type != null) {
                declareType(root.type, place);
            }
            root.sameTypeAs = typeRoot();
        }

        private Node typeRoot() {
            Node node = this;
            while (!node.sameTypeAs.equals(node)) {
                node.sameTypeAs = node.sameTypeAs.sameTypeAs;
                node = node.sameTypeAs;
            }
            return node;
        }
    }

    private record Service(Node node, Operation operation, String fullName) {}

    private final List<String> names = new ArrayList<>();
    private final List<Channel> channels = new ArrayList<>();
    private final List<Service> services = new ArrayList<>();
    private final Map<ParserRuleContext, String> origins = new HashMap<>();

    static void limitChannels(long count, ParserRuleContext place) {
        Budget.limit(count, ConnectorLimits.CHANNELS, place, "channels in a connector");
    }

    int channelCount() {
        return channels.size();
    }

    void addChannel(Primitive primitive, Instance instance, List<Node> inputs, List<Node> outputs) {
        limitChannels(channels.size() + 1L, instance.use);
        instance.boundary.forEach(end -> index(end.node(), instance));
        inputs.forEach(node -> node.lastReader = channels.size());
        outputs.forEach(node -> node.lastWriter = channels.size());
        String origin = origins.computeIfAbsent(instance.use, use -> Fault.position(use.getStart()));
        channels.add(new Channel(primitive, indexes(inputs, instance), indexes(outputs, instance), origin));
    }

    private List<Integer> indexes(List<Node> nodes, Instance user) {
        return nodes.stream().map(node -> index(node, user)).toList();
    }

    /** The instance stands for an outside service, which puts where the instance writes and takes where it reads. */
    void addService(Instance instance) {
        for (Instance.Boundary end : instance.boundary) {
            Budget.limit(services.size() + 1L, Budget.MAX_MEMBERS, instance.use, "ports of services");
            index(end.node(), instance);
            Operation operation = end.mark().equals("!") ? Operation.PUT : Operation.TAKE;
            services.add(new Service(end.node(), operation, instance.path() + end.name()));
        }
    }

    Connector finish(List<Instance.Boundary> boundary) {
        Map<Node, Long> servicesAt =
                services.stream().collect(Collectors.groupingBy(Service::node, Collectors.counting()));
        List<Port> ports = new ArrayList<>();
        for (Instance.Boundary end : boundary) {
            Node node = end.node();
            if (node.index >= 0 && !servicesAt.containsKey(node)) {
                boolean put = !node.isWrittenSince(0)
                        || (node.isReadSince(0) && end.mark().equals("?"));
                ports.add(new Port(node.name, node.index, put ? Operation.PUT : Operation.TAKE));
            }
        }
        for (Service service : services) {
            Node node = service.node();
            String path = servicesAt.getOrDefault(node, 0L) == 1 ? node.name : service.fullName();
            // A port is addressed as CONNECTOR/PORT, so its own name has no slash.
            String name = path.replaceAll("#(\\d+)", "[$1]").replace('/', '.');
            ports.add(new Port(name, node.index, service.operation()));
        }
        return new Connector(List.copyOf(names), List.copyOf(ports), List.copyOf(channels));
    }

    private int index(Node node, Instance user) {
        if (node.index < 0) {
            Budget.limit(names.size() + 1L, ConnectorLimits.NODES, user.use, "nodes in a connector");
            node.index = names.size();
            names.add(node.name);
        }
        return node.index;
    }
}
