package dev.tidelock.compiler;

import dev.tidelock.compiler.Chains.Chain;
import dev.tidelock.compiler.FlowGraph.Direction;
import dev.tidelock.compiler.Succession.Holder;
import dev.tidelock.compiler.Succession.Slot;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.End;
import dev.tidelock.model.Json;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds all that holds items in one planned connector, and the {@link Profile} of each. */
final class Holders {
    private static final long ANY_PORT = Hashes.of("port");

    private record Found(Holder holder, String sort, int vertex) {}

    final List<Profile> profiles = new ArrayList<>();
    final List<Holder> deadLetters = new ArrayList<>();

    /** Every circuit's number is below this. */
    final int circuits;

    private final Wiring wiring;
    private final FlowGraph graph = new FlowGraph();
    private final Map<Integer, PortSet> ports = new LinkedHashMap<>();
    private final List<Found> found = new ArrayList<>();
    private final Map<Primitive, Long> labels = new HashMap<>();

    Holders(Connector connector, Plan plan, Set<String> commonPorts) {
        wiring = new Wiring(connector);
        connector.nodes().forEach(_ -> graph.add(FlowGraph.PLAIN));
        connector.ports().forEach(port -> addPort(port, commonPorts.contains(port.name())));
        addBuffers(plan);
        StateNames cellNames = new StateNames(wiring);
        connector.channels().stream()
                .filter(channel -> !Wiring.isFifo(channel))
                .forEach(channel -> addChannel(channel, cellNames));
        circuits = graph.size();
        profile();
    }

    private void addPort(Connector.Port port, boolean common) {
        int vertex = graph.add(Hashes.of(ANY_PORT, Hashes.of(port.name())));
        boolean put = port.operation() == Operation.PUT;
        graph.connect(put ? vertex : port.node(), put ? port.node() : vertex, 0);
        ports.put(vertex, PortSet.of(port.name(), common));
    }

    private void addBuffers(Plan plan) {
        Set<String> firstNodes = new HashSet<>();
        plan.parts().stream()
                .flatMap(part -> part.fragments().stream())
                .flatMap(fragment -> fragment.ends().stream())
                .filter(end -> end.kind() == End.Kind.PUSH)
                .forEach(end -> {
                    if (end.node() == End.NO_NODE) {
                        Slot slot = new Slot(end.name(), Integer.MAX_VALUE, false);
                        deadLetters.add(new Holder(End.Kind.POP, end.name(), List.of(slot)));
                    } else {
                        firstNodes.add(StateNames.firstNode(end.name()));
                    }
                });
        Chains chains = Chains.beginningAt(wiring, node -> firstNodes.contains(wiring.name(node)));
        StateNames bufferNames = new StateNames(wiring);
        IdentityHashMap<Chain, Slot> slots = new IdentityHashMap<>();
        for (Chain chain : chains.all()) {
            String name = bufferNames.buffer(chain.from(), chain.to());
            slots.put(chain, new Slot(name, chain.capacity(), !chain.initial().isEmpty()));
        }
        StateNames lineNames = new StateNames(wiring);
        for (List<Chain> line : chains.lines()) {
            int from = line.getFirst().from();
            int to = line.getLast().to();
            int vertex = graph.add(Hashes.of("fifo"
                    + line.reversed().stream()
                            .flatMap(chain -> chain.initial().stream())
                            .toList()));
            graph.connect(from, vertex, 0);
            graph.connect(vertex, to, 0);
            List<Slot> buffers = line.reversed().stream().map(slots::get).toList();
            found.add(new Found(new Holder(End.Kind.POP, lineNames.buffer(from, to), buffers), "", vertex));
        }
    }

    private void addChannel(Channel channel, StateNames names) {
        Primitive primitive = channel.primitive();
        int vertex = graph.add(
                primitive instanceof Primitive.Sync
                        ? FlowGraph.PLAIN
                        : labels.computeIfAbsent(
                                primitive, _ -> Hashes.of(Json.write(primitive).toStringUtf8())));
        boolean ordered = primitive instanceof Primitive.Rules || primitive instanceof Primitive.PriorityMerger;
        for (int index = 0; index < channel.inputs().size(); index++) {
            graph.connect(channel.inputs().get(index), vertex, ordered ? index : 0);
        }
        for (int index = 0; index < channel.outputs().size(); index++) {
            graph.connect(vertex, channel.outputs().get(index), ordered ? index : 0);
        }
        if (primitive instanceof Primitive.Rules rules) {
            for (Primitive.Cell cell : rules.cells()) {
                Slot slot = new Slot(names.cell(channel, cell), 1, cell.initial() != null);
                found.add(new Found(new Holder(End.Kind.CELL, slot.name(), List.of(slot)), cell.name(), vertex));
            }
        }
    }

    private void profile() {
        Ways ways = new Ways(graph);
        PortSet[] puts = ways.ports(Direction.UP, vertex -> ports.getOrDefault(vertex, PortSet.NONE));
        PortSet[] takes = ways.ports(Direction.DOWN, vertex -> ports.getOrDefault(vertex, PortSet.NONE));
        PortSet[] gates = ways.ports(Direction.DOWN, vertex -> drained(vertex, puts, takes));
        long[] in = ways.digests(Direction.UP, graph::label);
        long[] out = ways.digests(Direction.DOWN, graph::label);
        long[] shapes =
                ways.digests(Direction.DOWN, vertex -> ports.containsKey(vertex) ? ANY_PORT : graph.label(vertex));
        Surroundings surroundings = new Surroundings(graph, List.copyOf(ports.keySet()));
        DisjointSets tokenCircuits = tokenCircuits(puts);
        for (Found each : found) {
            int vertex = each.vertex();
            Holder holder = each.holder();
            boolean tokensOnly = holder.kind() == End.Kind.POP && puts[vertex].isEmpty();
            profiles.add(new Profile(
                    holder,
                    each.sort(),
                    puts[vertex],
                    takes[vertex],
                    gates[vertex],
                    in[vertex],
                    ways.past(vertex, Direction.DOWN, out),
                    ways.past(vertex, Direction.DOWN, shapes),
                    surroundings.of(vertex),
                    Wiring.isMain(holder.name()) ? holder.name() : "",
                    tokensOnly ? tokenCircuits.find(vertex) : Succession.NO_CIRCUIT));
        }
    }

    /** For a channel with no output, the ports on the ways through its inputs. */
    private PortSet drained(int vertex, PortSet[] puts, PortSet[] takes) {
        if (vertex < wiring.nodeCount()
                || ports.containsKey(vertex)
                || !graph.edges(vertex, Direction.DOWN).isEmpty()) {
            return PortSet.NONE;
        }
        return PortSet.union(graph.edges(vertex, Direction.UP).stream()
                .flatMap(edge -> Stream.of(puts[edge.to()], takes[edge.to()]))
                .toList());
    }

    private DisjointSets tokenCircuits(PortSet[] puts) {
        DisjointSets joined = new DisjointSets(graph.size());
        for (int vertex = 0; vertex < graph.size(); vertex++) {
            if (puts[vertex].isEmpty()) {
                for (FlowGraph.Edge edge : graph.edges(vertex, Direction.UP)) {
                    joined.join(vertex, edge.to());
                }
            }
        }
        return joined;
    }
}
