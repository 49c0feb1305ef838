package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.compare.FlowGraph.Direction;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The expressions that an item has met in the steps that brought it to a holder. One that only serves another reader
 * counts too, since it stops the whole step if it fails.
 */
final class Hurdles {
    /**
     * For one holder.
     *
     * @param passed the expressions that did not fail on the items that it has
     * @param next the expressions that could stop the step in which those leave it
     * @param ahead all that they will meet, behind later holders too
     */
    record Course(PortSet passed, PortSet next, PortSet ahead) {
        /** For what is no item. */
        static final Course NONE = new Course(PortSet.NONE, PortSet.NONE, PortSet.NONE);

        /** Whether the heir's connector might not have let these items in. */
        boolean growsIn(Course heir) {
            return heir.passed.exceeds(passed);
        }

        /** The same, by an expression that they will not meet as they leave it either. */
        boolean isShortOf(Course heir) {
            return heir.passed.minus(heir.next).exceeds(passed);
        }

        /** Whether an expression that might have stopped them on their way out is gone, edited, or now behind another holder. */
        boolean isEasedIn(Course heir) {
            return ahead.exceeds(heir.ahead) || next.exceeds(heir.next);
        }
    }

    private final FlowGraph graph;
    private final PortSet[] inStep;
    private final PortSet[] passed;
    private final PortSet[] ahead;

    /**
     * @param expressions by vertex, a label for what can fail on an item that arrives there
     * @param fed whether items of both connectors can get to a vertex
     */
    Hurdles(FlowGraph graph, Ways ways, BitSet holders, Map<Integer, Long> expressions, IntPredicate fed) {
        IntFunction<PortSet> own = vertex -> expressions.containsKey(vertex)
                ? PortSet.of(expressions.get(vertex).toString(), true)
                : PortSet.NONE;
        this.graph = graph;
        inStep = new Ways(steps(graph, holders)).ports(Direction.DOWN, own);
        passed = ways.ports(Direction.UP, vertex -> fed.test(vertex) ? inStep[vertex] : PortSet.NONE);
        ahead = ways.ports(Direction.DOWN, own);
    }

    Course of(int holder) {
        // A cell's own rules count too.
        List<PortSet> next = Stream.concat(
                        Stream.of(holder),
                        graph.edges(holder, Direction.DOWN).stream().map(FlowGraph.Edge::to))
                .map(vertex -> inStep[vertex])
                .filter(expressions -> !expressions.isEmpty())
                .toList();
        return new Course(passed[holder], PortSet.union(next), ahead[holder]);
    }

    /** The graph without the ways out of holders. */
    private static FlowGraph steps(FlowGraph graph, BitSet holders) {
        FlowGraph steps = new FlowGraph();
        IntStream.range(0, graph.size()).forEach(_ -> steps.add(FlowGraph.PLAIN));
        IntStream.range(0, graph.size())
                .filter(vertex -> !holders.get(vertex))
                .forEach(vertex ->
                        graph.edges(vertex, Direction.DOWN).forEach(edge -> steps.connect(vertex, edge.to(), 0)));
        return steps;
    }
}
