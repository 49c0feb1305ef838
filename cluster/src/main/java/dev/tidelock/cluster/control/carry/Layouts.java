package dev.tidelock.cluster.control.carry;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import dev.tidelock.cluster.catalog.Contents;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Lineage;
import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Part;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Boils a plan down to what every server keeps of it. */
public final class Layouts {
    /** Names an end within a connector. */
    record EndName(End.Kind kind, String name) {
        static EndName of(Stock stock) {
            return new EndName(stock.kind(), stock.name());
        }
    }

    private record Node(Layout.Place place, int index) {}

    private record Wire(int region, int wire) {}

    private record Channel(Layout.Place place, int index) {}

    private record Alike(int shard, List<String> nodes) {}

    private static final Object PUTS = new Object();

    private Layouts() {}

    public static Layout of(long id, String digest, Definition definition) {
        Connector connector = definition.connector();
        Plan plan = definition.plan();
        Map<Integer, Layout.Ties> ties = ties(definition);
        Map<EndName, Layout.Place> ends = ends(plan);
        return new Layout(
                id,
                digest,
                new Layout.Size(
                        connector.plainChannelCount(), plan.regions(), plan.fragments(), Contents.mostOf(plan.parts())),
                plan.parts().stream()
                        .map(part -> part(part, ties.get(part.shard())))
                        .toList(),
                ports(connector, ends),
                Map.of(),
                fragments(connector, plan),
                buffers(plan, ends),
                Lineage.NONE,
                null,
                Layout.FORMAT,
                plan.settings().partitioning());
    }

    static Map<EndName, Layout.Place> ends(Plan plan) {
        Map<EndName, Layout.Place> ends = new HashMap<>();
        fragments(plan)
                .forEach(fragment -> fragment.ends()
                        .forEach(end -> ends.putIfAbsent(new EndName(end.kind(), end.name()), place(fragment))));
        return ends;
    }

    /** The ports among the stocks, each kept where it is found. */
    public static Map<String, Layout.ClosedPort> closedPorts(List<Found> stocks) {
        Map<String, Layout.ClosedPort> closed = new LinkedHashMap<>();
        for (Found found : stocks) {
            End.Kind kind = found.stock().kind();
            if (kind.port()) {
                Operation operation = operation(kind);
                closed.putIfAbsent(
                        Layout.ClosedPort.key(found.stock().name(), operation),
                        new Layout.ClosedPort(operation, found.shard()));
            }
        }
        return closed;
    }

    /** By shard. */
    public static Map<Integer, Layout.Ties> ties(Definition definition) {
        List<Plan.Place> nodes = definition.plan().nodes();
        Set<Integer> atSite = new HashSet<>();
        Set<Integer> spread = new HashSet<>();
        Set<Integer> looseRegions =
                nodes.stream().map(Plan.Place::region).collect(Collectors.toCollection(HashSet::new));
        Planner.pinningRules(definition.connector(), definition.placement()).forEach((node, rule) -> {
            Plan.Place place = nodes.get(node);
            looseRegions.remove(place.region());
            if (rule.site() != null) {
                atSite.add(place.shard());
            }
            if (rule.spread()) {
                spread.add(place.shard());
            }
        });
        return definition.plan().parts().stream()
                .collect(Collectors.toMap(
                        Part::shard,
                        part -> new Layout.Ties(
                                atSite.contains(part.shard()),
                                spread.contains(part.shard()),
                                part.fragments().stream().map(Fragment::region).anyMatch(looseRegions::contains))));
    }

    private static Layout.PartPlace part(Part part, Layout.@Nullable Ties ties) {
        Stream<Integer> acrossCuts = part.fragments().stream()
                .flatMap(fragment -> fragment.cuts().stream())
                .map(Cut::neighbour);
        Stream<Integer> acrossBuffers =
                part.buffers().stream().flatMap(buffer -> Stream.of(buffer.writerShard(), buffer.readerShard()));
        List<Integer> neighbours = Stream.concat(acrossCuts, acrossBuffers)
                .filter(shard -> shard != part.shard())
                .distinct()
                .toList();
        return new Layout.PartPlace(part.shard(), Plan.load(part), neighbours, ties, null);
    }

    private static Map<String, Layout.PortPlace> ports(Connector connector, Map<EndName, Layout.Place> ends) {
        Map<String, Layout.PortPlace> ports = new LinkedHashMap<>();
        for (Connector.Port port : connector.ports()) {
            End.Kind kind = port.operation() == Operation.PUT ? End.Kind.PUT : End.Kind.TAKE;
            Layout.Place place = Objects.requireNonNull(ends.get(new EndName(kind, port.name())), port.name());
            ports.put(port.name(), new Layout.PortPlace(port.operation(), place));
        }
        Layout.Place office = ends.get(new EndName(End.Kind.TAKE, Connector.DEAD_LETTER));
        if (office != null) {
            ports.put(Connector.DEAD_LETTER, new Layout.PortPlace(Operation.TAKE, office));
        }
        return ports;
    }

    /** Fragments that have only hidden nodes are listed too, so that the count is the one that {@code check} gives. */
    private static List<Layout.FragmentPlace> fragments(Connector connector, Plan plan) {
        Map<Layout.Place, List<String>> nodes = new LinkedHashMap<>();
        for (int node = 0; node < plan.nodes().size(); node++) {
            Plan.Place place = plan.nodes().get(node);
            List<String> names =
                    nodes.computeIfAbsent(new Layout.Place(place.shard(), place.region()), _ -> new ArrayList<>());
            String name = connector.nodes().get(node);
            if (!name.contains("/")) {
                names.add(name);
            }
        }
        Map<Alike, List<Integer>> regions = new LinkedHashMap<>();
        nodes.forEach((place, names) -> regions.computeIfAbsent(new Alike(place.shard(), names), _ -> new ArrayList<>())
                .add(place.region()));
        return regions.entrySet().stream()
                .map(entry -> new Layout.FragmentPlace(
                        entry.getKey().shard(), entry.getKey().nodes(), entry.getValue()))
                .toList();
    }

    private static List<Layout.BufferPlace> buffers(Plan plan, Map<EndName, Layout.Place> ends) {
        Set<Object> reached = reachedByPuts(plan);
        Map<String, Layout.BufferPlace> buffers = new LinkedHashMap<>();
        for (Part part : plan.parts()) {
            for (Buffer buffer : part.buffers()) {
                Layout.Place writer = ends.getOrDefault(
                        new EndName(End.Kind.PUSH, buffer.name()), new Layout.Place(buffer.writerShard(), -1));
                Layout.Place reader = ends.getOrDefault(
                        new EndName(End.Kind.POP, buffer.name()), new Layout.Place(buffer.readerShard(), -1));
                boolean tokensOnly = !reached.contains(buffer.name());
                buffers.put(
                        buffer.name(),
                        new Layout.BufferPlace(buffer.name(), buffer.capacity(), writer, reader, tokensOnly));
            }
        }
        return List.copyOf(buffers.values());
    }

    /** Everything, buffers by their names included, into which data may flow from a put port. */
    private static Set<Object> reachedByPuts(Plan plan) {
        MutableGraph<Object> flow =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        flow.addNode(PUTS);
        fragments(plan).forEach(fragment -> addFlow(flow, fragment));
        return Graphs.reachableNodes(flow, PUTS);
    }

    private static void addFlow(MutableGraph<Object> flow, Fragment fragment) {
        Layout.Place place = place(fragment);
        for (int index = 0; index < fragment.atoms().size(); index++) {
            Channel channel = new Channel(place, index);
            Fragment.Atom atom = fragment.atoms().get(index);
            atom.inputs().forEach(node -> flow.putEdge(new Node(place, node), channel));
            atom.outputs().forEach(node -> flow.putEdge(channel, new Node(place, node)));
        }
        for (Cut cut : fragment.cuts()) {
            Object wire = new Wire(fragment.region(), cut.wire());
            Object node = new Node(place, cut.node());
            flow.putEdge(cut.outgoing() ? node : wire, cut.outgoing() ? wire : node);
        }
        for (End end : fragment.ends()) {
            Object node = new Node(place, end.node());
            switch (end.kind()) {
                case PUT -> flow.putEdge(PUTS, node);
                case POP -> flow.putEdge(Buffer.nameAt(end.name()), node);
                case PUSH -> flow.putEdge(end.node() == End.NO_NODE ? PUTS : node, Buffer.nameAt(end.name()));
                case TAKE, CELL -> {}
            }
        }
    }

    private static Stream<Fragment> fragments(Plan plan) {
        return plan.parts().stream().flatMap(part -> part.fragments().stream());
    }

    private static Layout.Place place(Fragment fragment) {
        return new Layout.Place(fragment.shard(), fragment.region());
    }

    static Operation operation(End.Kind port) {
        return port == End.Kind.PUT ? Operation.PUT : Operation.TAKE;
    }
}
