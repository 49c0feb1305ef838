package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.FlowGraph.Edge;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The expressions that judge an item from beside its route. Where an item is copied, every copy must be able to flow. So an
 * expression on one branch can stop the others, if in the same step its result is drained, dropped or meets the item again.
 */
final class SideChecks {
    private final FlowGraph graph;

    /** By vertex, a digest of the checks from it on, and of those after it. Both are plain if there is none. */
    private final long[] from;

    private final long[] after;

    /**
     * @param stops where an item's step ends: take ports, buffers and cells
     * @param verdicts where an item is drained, dropped or can meet a copy of itself
     */
    SideChecks(FlowGraph graph, IntPredicate expressions, IntPredicate stops, IntPredicate verdicts) {
        this.graph = graph;
        from = new long[graph.size()];
        after = new long[graph.size()];
        int[] unknown = new int[graph.size()];
        Queue<Integer> known = new ArrayDeque<>();
        IntStream.range(0, graph.size()).forEach(vertex -> {
            unknown[vertex] =
                    stops.test(vertex) ? 0 : graph.edges(vertex, Direction.DOWN).size();
            if (unknown[vertex] == 0) {
                known.add(vertex);
            }
        });
        BitSet judging = new BitSet();
        for (Integer vertex; (vertex = known.poll()) != null; ) {
            if (!stops.test(vertex) && (judging.get(vertex) || verdicts.test(vertex))) {
                judging.set(vertex);
                from[vertex] = expressions.test(vertex)
                        ? Hashes.of(graph.label(vertex), after[vertex])
                        : behind(vertex, after[vertex]);
            }
            for (Edge edge : graph.edges(vertex, Direction.UP)) {
                int earlier = edge.to();
                after[earlier] += from[vertex];
                if (!stops.test(earlier)) {
                    judging.set(earlier, judging.get(earlier) || judging.get(vertex));
                    if (--unknown[earlier] == 0) {
                        known.add(earlier);
                    }
                }
            }
        }
    }

    /** A label for the checks that an item leaves beside it as it goes from one vertex to the next. */
    long beside(int vertex, int next) {
        return behind(vertex, after[vertex] - from[next]);
    }

    /** A channel such as a router or a lossy decides whether the checks behind it apply. */
    private long behind(int vertex, long checks) {
        long label = graph.label(vertex);
        return checks == FlowGraph.PLAIN || label == FlowGraph.PLAIN ? checks : Hashes.of(label, checks);
    }
}
