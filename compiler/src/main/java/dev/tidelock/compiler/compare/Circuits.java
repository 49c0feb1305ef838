package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.DisjointSets;
import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.FlowGraph.Edge;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * The pieces of a connector that no put can reach, in which its own tokens go round. A place in one is known by the way
 * to it from where the tokens start, which no edit outside the circuit changes.
 */
final class Circuits {
    /** From the most demanding to the least: what a circuit steers on both sides, on either, and its shape alone. */
    static final int VIEWS = 4;

    private final FlowGraph graph;
    private final IntPredicate inside;
    private final DisjointSets joined;
    private final long[] positions;
    private final List<long[]> views = new ArrayList<>();

    /** {@code in} and {@code out} are digests of all that is upstream and downstream of each vertex. */
    Circuits(FlowGraph graph, IntPredicate inside, BitSet prefilled, long[] in, long[] out) {
        this.graph = graph;
        this.inside = inside;
        this.joined = new DisjointSets(graph.size());
        this.positions = new long[graph.size()];
        for (int vertex = 0; vertex < graph.size(); vertex++) {
            if (inside.test(vertex)) {
                for (Edge edge : graph.edges(vertex, Direction.UP)) {
                    joined.join(vertex, edge.to());
                }
            }
        }
        graph.spread(prefilled.stream().filter(inside).boxed().toList(), Direction.DOWN, inside, (vertex, nearer) -> {
            long before = nearer.stream().mapToLong(other -> positions[other]).sum();
            long label = graph.label(vertex);
            positions[vertex] = label == FlowGraph.PLAIN ? before : Hashes.of(label, before);
        });
        addView(vertex -> Hashes.of(in[vertex], out[vertex]));
        addView(vertex -> in[vertex]);
        addView(vertex -> out[vertex]);
        addView(_ -> 0);
    }

    int of(int vertex) {
        return inside.test(vertex) ? joined.find(vertex) : Succession.NO_CIRCUIT;
    }

    /** Zero for a vertex to which no token goes within its circuit. */
    long position(int vertex) {
        return positions[vertex];
    }

    /** The vertex's position together with each view of its whole circuit. Empty if it has no position. */
    List<Long> places(int vertex) {
        return positions[vertex] == 0
                ? List.of()
                : views.stream()
                        .map(view -> Hashes.of(view[joined.find(vertex)], positions[vertex]))
                        .toList();
    }

    /** Where items meet the tokens that leave this vertex of a circuit. */
    List<Integer> steered(int vertex) {
        List<Integer> met = new ArrayList<>();
        for (Edge exit : graph.edges(vertex, Direction.DOWN)) {
            if (!inside.test(exit.to())) {
                met.add(exit.to());
                // Only a channel waits for the token. At a node, tokens and items merely take turns.
                if (graph.label(exit.to()) != FlowGraph.PLAIN) {
                    graph.edges(exit.to(), Direction.UP).stream()
                            .map(Edge::to)
                            .filter(other -> !inside.test(other))
                            .forEach(met::add);
                }
            }
        }
        return met;
    }

    private void addView(IntToLongFunction outside) {
        long[] sums = new long[graph.size()];
        for (int vertex = 0; vertex < graph.size(); vertex++) {
            if (positions[vertex] != 0) {
                for (int met : steered(vertex)) {
                    sums[joined.find(vertex)] += Hashes.of(positions[vertex], outside.applyAsLong(met));
                }
                sums[joined.find(vertex)] += graph.label(vertex) == FlowGraph.PLAIN ? 0 : positions[vertex];
            }
        }
        views.add(sums);
    }
}
