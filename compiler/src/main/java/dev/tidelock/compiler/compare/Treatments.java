package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.Wiring;
import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.model.Connector.Channel;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Finds each holder's {@link Profile.Treatment}: the expressions that its items have passed, and those that they will. */
final class Treatments {
    private static final PortSet DRAIN = PortSet.of("/drain", true);

    /** The treatment of the holder at a vertex, given what its own rules do if it is a cell. */
    interface Routes {
        Profile.Treatment of(int vertex, @Nullable CellRules rules);
    }

    private final Wiring wiring;
    private final FlowGraph graph;
    private final Map<Integer, PortSet> ports;
    private final Map<Integer, PortSet> namedPorts;
    private final BitSet holders = new BitSet();
    private final BitSet joins = new BitSet();

    /** The region of each channel that judges or rewrites items. */
    private final Map<Integer, Integer> expressions = new HashMap<>();

    /** A label for each channel with an expression, which for one with cells is that of the ways into them. */
    private final Map<Integer, Long> fallible = new HashMap<>();

    /** Both maps are by vertex. The first has names only for the ports that the other connector has too. */
    Treatments(Wiring wiring, FlowGraph graph, Map<Integer, PortSet> ports, Map<Integer, PortSet> namedPorts) {
        this.wiring = wiring;
        this.graph = graph;
        this.ports = ports;
        this.namedPorts = namedPorts;
    }

    void addExpression(int vertex, Channel channel) {
        expressions.put(vertex, wiring.region(channel));
    }

    void addFallible(int vertex, long label) {
        fallible.put(vertex, label);
    }

    void addJoin(int vertex) {
        joins.set(vertex);
    }

    void addHolder(int vertex) {
        holders.set(vertex);
    }

    Joins joins(Ways ways) {
        return new Joins(graph, ways, holders, joins);
    }

    /** @param fed whether items of both connectors can get to a vertex */
    Hurdles hurdles(Ways ways, IntPredicate fed) {
        return new Hurdles(graph, ways, holders, fallible, fed);
    }

    /** An expression on the way to a drain can decide whether an item enters any buffer that its region writes. */
    Routes trace(Ways ways, PortSet[] gates, Joins debts) {
        long[] guards = new long[wiring.regionCount];
        expressions.forEach((vertex, region) -> guards[region] += gates[vertex].isEmpty() ? 0 : graph.label(vertex));
        IntToLongFunction own = vertex -> expressions.containsKey(vertex) ? graph.label(vertex) : FlowGraph.PLAIN;
        long[] entering = new long[graph.size()];
        holders.stream()
                .filter(vertex -> !expressions.containsKey(vertex))
                .forEach(buffer -> entering[buffer] = guards[
                        wiring.region(
                                graph.edges(buffer, Direction.UP).getFirst().to())]);
        SideChecks checks = sideChecks(ways);
        PortSet[] before = ways.routes(
                Direction.UP,
                vertex -> namedPorts.getOrDefault(vertex, PortSet.NONE),
                vertex -> own.applyAsLong(vertex) + entering[vertex],
                checks);
        PortSet[] after =
                ways.routes(Direction.DOWN, vertex -> namedPorts.getOrDefault(vertex, end(vertex)), own, checks);
        PortSet[] common = ways.routes(Direction.DOWN, vertex -> ports.getOrDefault(vertex, end(vertex)), own, checks);
        return (vertex, rules) -> rules != null
                ? new Profile.Treatment(
                        guarded(
                                        past(
                                                vertex,
                                                Direction.UP,
                                                before,
                                                checks,
                                                _ -> OptionalLong.of(FlowGraph.PLAIN)),
                                        vertex,
                                        guards,
                                        gates)
                                .through(rules.storing()),
                        waysOut(vertex, after, checks, rules),
                        waysOut(vertex, common, checks, rules).digest,
                        debts.of(vertex))
                : new Profile.Treatment(before[vertex], after[vertex], common[vertex].digest, debts.of(vertex));
    }

    private SideChecks sideChecks(Ways ways) {
        PortSet[] sources = ways.ports(Direction.UP, vertex -> namedPorts.getOrDefault(vertex, PortSet.NONE));
        IntPredicate meetsItself = vertex -> PortSet.overlap(graph.edges(vertex, Direction.UP).stream()
                .map(edge -> sources[edge.to()])
                .toList());
        return new SideChecks(
                graph,
                // A drain that waits for something else, such as an approval, is a check too.
                vertex -> expressions.containsKey(vertex) || (joins.get(vertex) && !meetsItself.test(vertex)),
                vertex -> ports.containsKey(vertex) || (holders.get(vertex) && !isDrain(vertex)),
                vertex -> graph.edges(vertex, Direction.DOWN).isEmpty() || meetsItself.test(vertex));
    }

    /** A cell's region lies on both its sides, so only the guards that its content cannot reach decide what enters it. */
    private PortSet guarded(PortSet waysIn, int cell, long[] guards, PortSet[] gates) {
        int region = Objects.requireNonNull(expressions.get(cell));
        if (guards[region] == 0) {
            return waysIn;
        }
        long behind = graph.reach(List.of(cell), Direction.DOWN).stream()
                .filter(vertex -> expressions.getOrDefault(vertex, -1) == region && !gates[vertex].isEmpty())
                .mapToLong(graph::label)
                .sum();
        return guards[region] == behind ? waysIn : waysIn.through(guards[region] - behind);
    }

    private PortSet waysOut(int cell, PortSet[] routes, SideChecks checks, CellRules rules) {
        PortSet given = past(cell, Direction.DOWN, routes, checks, rules::giving);
        long releasing = rules.releasing();
        return releasing == FlowGraph.PLAIN ? given : PortSet.union(List.of(given, DRAIN.through(releasing)));
    }

    /** @param within by the number of an input or output, a label for the way between it and the cell, if there is one */
    private PortSet past(
            int vertex, Direction direction, PortSet[] routes, SideChecks checks, IntFunction<OptionalLong> within) {
        return PortSet.union(graph.edges(vertex, direction).stream()
                .flatMap(edge -> within.apply(edge.role()).stream()
                        .mapToObj(Ways.across(vertex, edge.to(), direction, routes, checks)
                                .through(edge.role())::through))
                .toList());
    }

    private PortSet end(int vertex) {
        return isDrain(vertex) ? DRAIN : PortSet.NONE;
    }

    /** Whether it is a channel with no output. */
    boolean isDrain(int vertex) {
        return vertex >= wiring.nodeCount()
                && !ports.containsKey(vertex)
                && graph.edges(vertex, Direction.DOWN).isEmpty();
    }
}
