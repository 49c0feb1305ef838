package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.StateNames;
import dev.tidelock.compiler.Terms;
import dev.tidelock.compiler.Wiring;
import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.compiler.compare.Succession.Slot;
import dev.tidelock.compiler.place.Chains;
import dev.tidelock.compiler.place.Chains.Chain;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.End;
import dev.tidelock.model.Json;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds all that holds items in one planned connector, and the {@link Profile} of each. */
final class Holders {
    private static final long ANY_PORT = Hashes.of("port");
    private static final long ANY_TRANSFORMER = Hashes.of("transformer");

    private record Found(
            Holder holder,
            String sort,
            int vertex,
            long tokens,
            @Nullable CellRules rules) {}

    final List<Profile> profiles = new ArrayList<>();
    final List<Holder> deadLetters = new ArrayList<>();

    /** Every circuit's number is below this. */
    final int circuitLimit;

    final FlowGraph graph = new FlowGraph();

    /** The channels that can make something of items from several inputs together. */
    final BitSet combiners = new BitSet();

    /** The channels that give each item to only one of their outputs. */
    final BitSet choosers = new BitSet();

    /** The channels whose first output gives nothing but what they make of an item from each input. */
    final BitSet pairers = new BitSet();

    /** The channels with an expression. */
    final BitSet fallible = new BitSet();

    /** The vertices after which the n-th item may not be the n-th that came. */
    final BitSet shifters = new BitSet();

    /** The channels with no input. */
    final BitSet spouts = new BitSet();

    final Ways ways;

    /** The channels at which an item's value can decide where it goes, and all that lies before them. */
    private final BitSet beforeJudges;

    private final BitSet beforeExpressions;
    private final List<Integer> judges = new ArrayList<>();
    private final Wiring wiring;
    private final Map<Integer, Primitive.Keyed> keyedBuffers = new HashMap<>();
    private final Map<Integer, PortSet> ports = new LinkedHashMap<>();
    private final List<Found> found = new ArrayList<>();
    private final Map<Primitive, Long> labels = new HashMap<>();
    private final BitSet prefilled = new BitSet();
    private final BitSet withRules = new BitSet();
    private final BitSet transformers = new BitSet();

    private final ValueFlow values = new ValueFlow();
    private final Totals totals;
    final Map<String, Integer> readers = new HashMap<>();
    final List<Integer> putPorts = new ArrayList<>();
    private final Circuits circuits;

    /** @param early whether the profiles are to have only the evidence that release 0.2 had */
    Holders(Connector connector, Plan plan, Set<String> commonPorts, boolean early) {
        wiring = new Wiring(connector);
        connector.nodes().forEach(_ -> graph.add(FlowGraph.PLAIN));
        connector.ports().forEach(port -> addPort(port, commonPorts.contains(port.name())));
        addBuffers(plan);
        StateNames cellNames = new StateNames(wiring);
        connector.channels().stream()
                .filter(channel -> !Wiring.isBuffer(channel))
                .forEach(channel -> addChannel(channel, cellNames));
        circuitLimit = graph.size();
        totals = findTotals();
        ways = new Ways(graph);
        judges.forEach(shifters::set);
        shifters.or(prefilled);
        choosers.stream()
                .forEach(chooser -> graph.edges(chooser, Direction.DOWN).forEach(output -> shifters.set(output.to())));
        beforeJudges = graph.reach(judges, Direction.UP);
        beforeExpressions = graph.reach(fallible.stream().boxed().toList(), Direction.UP);
        circuits = profile(early);
    }

    /** By vertex, a number for each port and holder. That of a port depends only on its name and direction. */
    Map<Integer, Long> stations(long salt) {
        Map<Integer, Long> stations = new HashMap<>();
        ports.keySet()
                .forEach(port -> stations.put(
                        port,
                        Hashes.of(
                                graph.label(port),
                                graph.edges(port, Direction.UP).size())));
        found.forEach(each -> stations.put(each.vertex(), Hashes.of(salt, each.vertex())));
        return stations;
    }

    /** The holders into which the contents of these can get, and these. */
    List<Profile> downstreamOf(Collection<Profile> sources) {
        return within(graph.reach(sources.stream().map(Profile::vertex).toList(), Direction.DOWN));
    }

    /** The holders into which the contents of these can get once they have left them. */
    List<Profile> beyond(Collection<Profile> sources) {
        Predicate<Holder> reached =
                totals.beyond(sources.stream().map(Profile::holder).toList());
        return profiles.stream()
                .filter(profile -> reached.test(profile.holder()))
                .toList();
    }

    /** As its label in the graph, but the same for all transformers that no item's route depends on. */
    long routingLabel(int vertex) {
        return transformers.get(vertex) && !beforeJudges.get(vertex) ? ANY_TRANSFORMER : graph.label(vertex);
    }

    /** Whether only the number of its items matters, since no reader and no expression sees them. */
    boolean countsOnly(Profile profile) {
        return profile.holder().kind() == End.Kind.POP
                && profile.takes().isEmpty()
                && !beforeJudges.get(profile.vertex())
                && !beforeExpressions.get(profile.vertex());
    }

    boolean mayGiveUnfed(int vertex) {
        return prefilled.get(vertex) || withRules.get(vertex);
    }

    boolean isKeyed(int vertex) {
        return keyedBuffers.containsKey(vertex);
    }

    boolean pairsByKey(int vertex) {
        return keyedBuffers.get(vertex) instanceof Primitive.Join;
    }

    boolean givesPairs(int vertex, int output) {
        return output == 0 && pairers.get(vertex);
    }

    /** See {@link Succession#backlogsBefore}. */
    Map<Holder, Long> backlogsBefore(ToLongFunction<Holder> counts) {
        Map<Integer, Profile> byVertex = new HashMap<>();
        profiles.forEach(profile -> byVertex.put(profile.vertex(), profile));
        int fromPorts = graph.size();
        int[] feeders = new int[graph.size()];
        Arrays.fill(feeders, Ways.SEVERAL);
        Map<Integer, Long> passing = new HashMap<>(Map.of(fromPorts, 0L));
        Map<Holder, Long> backlogs = new HashMap<>();
        graph.components().stream()
                .filter(members -> members.length == 1)
                .mapToInt(members -> members[0])
                .forEach(vertex -> {
                    int feeder = graph.edges(vertex, Direction.UP).stream()
                            .mapToInt(edge -> feeders[edge.to()])
                            .reduce(Ways::either)
                            .orElse(fromPorts);
                    Profile own = byVertex.get(vertex);
                    Long backlog = passing.get(feeder);
                    feeders[vertex] = own == null ? feeder : vertex;
                    if (own != null && backlog != null && own.isQueue()) {
                        passing.put(vertex, backlog + counts.applyAsLong(own.holder()));
                        backlogs.put(own.holder(), backlog);
                    }
                });
        return backlogs;
    }

    /** These holders, and all that are upstream or downstream of them. */
    List<Profile> inLineWith(Collection<Profile> chosen) {
        return around(chosen.stream().map(Profile::vertex).toList());
    }

    /** The holders whose items can reach one of these take ports. */
    List<Profile> feeding(Set<String> names) {
        return within(graph.reach(
                names.stream().map(readers::get).filter(Objects::nonNull).toList(), Direction.UP));
    }

    /** The holders whose items have met the tokens of the chosen circuits, or will. */
    List<Profile> steeredBy(IntPredicate chosen) {
        List<Integer> met = IntStream.range(0, graph.size())
                .filter(vertex -> circuits.of(vertex) != Succession.NO_CIRCUIT && chosen.test(circuits.of(vertex)))
                .boxed()
                .flatMap(vertex -> circuits.steered(vertex).stream())
                .toList();
        return around(met);
    }

    private List<Profile> around(List<Integer> vertices) {
        BitSet reached = graph.reach(vertices, Direction.DOWN);
        reached.or(graph.reach(vertices, Direction.UP));
        return within(reached);
    }

    /** The holders to which neither a put's item can get, nor one that the connector makes or starts with. */
    List<Profile> unfed() {
        BitSet fed = graph.reach(
                IntStream.concat(prefilled.stream(), spouts.stream()).boxed().toList(), Direction.DOWN);
        return profiles.stream()
                .filter(profile -> profile.puts().isEmpty() && !fed.get(profile.vertex()))
                .toList();
    }

    private List<Profile> within(BitSet vertices) {
        return profiles.stream()
                .filter(profile -> vertices.get(profile.vertex()))
                .toList();
    }

    private void addPort(Connector.Port port, boolean common) {
        int vertex = graph.add(Hashes.of(ANY_PORT, Hashes.of(port.name())));
        boolean put = port.operation() == Operation.PUT;
        graph.connect(put ? vertex : port.node(), put ? port.node() : vertex, 0);
        if (put) {
            putPorts.add(vertex);
        } else {
            readers.put(port.name(), vertex);
        }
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
                        Slot slot = new Slot(end.name(), Integer.MAX_VALUE, 0);
                        deadLetters.add(new Holder(End.Kind.POP, end.name(), List.of(slot), false));
                    } else {
                        firstNodes.add(StateNames.firstNode(end.name()));
                    }
                });
        Chains chains = Chains.beginningAt(wiring, node -> firstNodes.contains(wiring.name(node)));
        StateNames bufferNames = new StateNames(wiring);
        IdentityHashMap<Chain, Slot> slots = new IdentityHashMap<>();
        for (Chain chain : chains.all()) {
            String name = bufferNames.buffer(chain.from(), chain.to());
            slots.put(chain, new Slot(name, chain.capacity(), chain.initial().size()));
        }
        StateNames lineNames = new StateNames(wiring);
        for (List<Chain> line : chains.lines()) {
            int from = line.getFirst().from();
            int to = line.getLast().to();
            List<Value> initial = line.reversed().stream()
                    .flatMap(chain -> chain.initial().stream())
                    .toList();
            int vertex = graph.add(Hashes.of("fifo" + initial));
            prefilled.set(vertex, !initial.isEmpty());
            graph.connect(from, vertex, 0);
            graph.connect(vertex, to, 0);
            List<Slot> buffers = line.reversed().stream().map(slots::get).toList();
            long tokens = initial.stream()
                    .mapToLong(token -> Hashes.of(token.toString()))
                    .sum();
            Holder holder = new Holder(End.Kind.POP, lineNames.buffer(from, to), buffers, false);
            values.addBuffer(vertex, holder);
            found.add(new Found(holder, "", vertex, tokens, null));
        }
        wiring.keyedBuffers().forEach(channel -> addKeyed(channel, bufferNames.buffer(channel)));
    }

    /** Only one of the same kind, with the same key and as many inputs, can take over its state. Its times and limits may change. */
    private void addKeyed(Channel channel, String name) {
        Primitive.Keyed keyed = (Primitive.Keyed) channel.primitive();
        String sort = keyed.outputNames() + " of " + keyed.inputNames() + " by " + keyed.key()
                + (keyed.isRack() ? " in any order" : "");
        int vertex = graph.add(Hashes.of(sort));
        connect(vertex, channel, true);
        keyedBuffers.put(vertex, keyed);
        combiners.set(vertex, channel.inputs().size() > 1);
        choosers.set(vertex, keyed instanceof Primitive.Join || keyed instanceof Primitive.Mailbox || keyed.cancels());
        pairers.set(vertex, keyed instanceof Primitive.Join);
        if (keyed.checksItems()) {
            judges.add(vertex);
            fallible.set(vertex);
        }
        Holder holder = new Holder(End.Kind.POP, name, List.of(new Slot(name, keyed.capacity(), 0)), false);
        values.addBuffer(vertex, holder);
        found.add(new Found(holder, sort, vertex, 0, null));
    }

    private void connect(int vertex, Channel channel, boolean ordered) {
        for (int index = 0; index < channel.inputs().size(); index++) {
            graph.connect(channel.inputs().get(index), vertex, ordered ? index : 0);
        }
        for (int index = 0; index < channel.outputs().size(); index++) {
            graph.connect(vertex, channel.outputs().get(index), ordered ? index : 0);
        }
    }

    /** A pool's {@code fits} only chooses among items and alters none, so an edit of it leaves no item partway. */
    private static long label(Primitive primitive) {
        return primitive instanceof Primitive.Rules rules && rules.picksFromPool()
                ? Hashes.of("picker")
                : Hashes.of(Json.write(primitive).toStringUtf8());
    }

    private void addChannel(Channel channel, StateNames names) {
        Primitive primitive = channel.primitive();
        int vertex = graph.add(
                primitive instanceof Primitive.Sync
                        ? FlowGraph.PLAIN
                        : labels.computeIfAbsent(primitive, _ -> label(primitive)));
        boolean ordered = primitive instanceof Primitive.Rules || primitive instanceof Primitive.PriorityMerger;
        connect(vertex, channel, ordered);
        if (primitive instanceof Primitive.Filter
                || (primitive instanceof Primitive.Rules rules
                        && rules.rules().stream()
                                .anyMatch(rule -> !rule.guards().isEmpty()))) {
            judges.add(vertex);
        }
        fallible.set(vertex, Terms.canFail(primitive));
        transformers.set(vertex, primitive instanceof Primitive.Transformer || primitive instanceof Primitive.Stamp);
        combiners.set(vertex, primitive instanceof Primitive.SyncDrain);
        choosers.set(vertex, primitive instanceof Primitive.Router);
        shifters.set(vertex, primitive instanceof Primitive.Lossy);
        spouts.set(vertex, channel.inputs().isEmpty());
        if (primitive instanceof Primitive.Rules rules) {
            withRules.set(vertex);
            if (rules.rules().size() > 1) {
                channel.outputs().forEach(shifters::set);
            }
            prefilled.set(vertex, rules.cells().stream().anyMatch(cell -> cell.initial() != null));
            if (channel.inputs().size() > 1) {
                Predicate<Rule> combines = rule -> rule.inputs().size() > 1;
                combiners.set(
                        vertex,
                        !rules.cells().isEmpty() || rules.rules().stream().anyMatch(combines));
                pairers.set(
                        vertex,
                        channel.outputs().size() == 1
                                && rules.cells().isEmpty()
                                && rules.rules().stream().allMatch(combines));
            }
            Moves moves = new Moves(rules);
            List<Holder> cells = new ArrayList<>();
            Set<Integer> emptied = rules.rules().stream()
                    .flatMap(rule -> rule.updates().stream())
                    .filter(update -> update.term() instanceof Term.Empty)
                    .map(Rule.Assignment::target)
                    .collect(Collectors.toSet());
            for (int index = 0; index < rules.cells().size(); index++) {
                Primitive.Cell cell = rules.cells().get(index);
                Slot slot = new Slot(names.cell(channel, cell), 1, cell.initial() == null ? 0 : 1);
                Holder holder = new Holder(End.Kind.CELL, slot.name(), List.of(slot), !emptied.contains(index));
                long token =
                        cell.initial() == null ? 0 : Hashes.of(cell.initial().toString());
                found.add(new Found(
                        holder, cell.name(), vertex, token, new CellRules(rules, moves, index, holder.register())));
                cells.add(holder);
            }
            values.addRules(vertex, channel, moves, cells);
        }
    }

    private Totals findTotals() {
        values.trace(graph);
        BitSet feeding = graph.reach(readers.values(), Direction.UP);
        List<Integer> puts = ports.keySet().stream()
                .filter(port -> graph.edges(port, Direction.UP).isEmpty())
                .toList();
        return new Totals(values, puts, readers.values(), feeding::get);
    }

    private Circuits profile(boolean early) {
        PortSet[] puts = ways.ports(Direction.UP, vertex -> ports.getOrDefault(vertex, PortSet.NONE));
        PortSet[] takes = ways.ports(Direction.DOWN, vertex -> ports.getOrDefault(vertex, PortSet.NONE));
        PortSet[] gates = ways.ports(Direction.DOWN, vertex -> drained(vertex, puts, takes));
        long[] in = ways.digests(Direction.UP, graph::label);
        long[] out = ways.digests(Direction.DOWN, graph::label);
        long[] shapes =
                ways.digests(Direction.DOWN, vertex -> ports.containsKey(vertex) ? ANY_PORT : graph.label(vertex));
        Circuits tokens =
                new Circuits(graph, vertex -> puts[vertex].isEmpty(), early ? new BitSet() : prefilled, in, out);
        Surroundings surroundings = new Surroundings(
                graph, List.copyOf(ports.keySet()), vertex -> graph.label(vertex) + tokens.position(vertex));
        for (Found each : found) {
            int vertex = each.vertex();
            Holder holder = each.holder();
            profiles.add(new Profile(
                    holder,
                    vertex,
                    each.sort(),
                    keyedBuffers.get(vertex),
                    puts[vertex],
                    takes[vertex],
                    gates[vertex],
                    in[vertex],
                    ways.past(vertex, Direction.DOWN, out),
                    ways.past(vertex, Direction.DOWN, shapes),
                    surroundings.of(vertex).subList(0, early ? Surroundings.RADII : Surroundings.VIEWS),
                    each.rules(),
                    totals.has(holder),
                    tokens.places(vertex),
                    Wiring.isMain(holder.name()) ? holder.name() : "",
                    each.tokens(),
                    tokens.of(vertex)));
        }
        return tokens;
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
}
