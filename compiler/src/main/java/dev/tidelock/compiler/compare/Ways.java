package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.FlowGraph.Edge;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/** Sums up, for every vertex at once, all that lies upstream or downstream of it. A loop is summed up as a whole. */
final class Ways {
    static final int NONE = -1;
    static final int SEVERAL = -2;

    private final FlowGraph graph;
    private final List<int[]> components;
    private final int[] componentOf;

    Ways(FlowGraph graph) {
        this.graph = graph;
        this.components = graph.components();
        this.componentOf = new int[graph.size()];
        for (int index = 0; index < components.size(); index++) {
            for (int vertex : components.get(index)) {
                componentOf[vertex] = index;
            }
        }
    }

    /** The union of {@code own} over each vertex and all beyond it. */
    PortSet[] ports(Direction direction, IntFunction<PortSet> own) {
        PortSet[] sets = new PortSet[graph.size()];
        for (int[] members : farthestFirst(direction)) {
            List<PortSet> found = new ArrayList<>();
            for (int vertex : members) {
                found.add(own.apply(vertex));
                for (Edge edge : graph.edges(vertex, direction)) {
                    if (leaves(vertex, edge)) {
                        found.add(sets[edge.to()]);
                    }
                }
            }
            found.removeIf(PortSet::isEmpty);
            PortSet union = PortSet.union(found);
            for (int vertex : members) {
                sets[vertex] = union;
            }
        }
        return sets;
    }

    /** A digest of the labels of each vertex and all beyond it, to which plain vertices add nothing. */
    long[] digests(Direction direction, IntToLongFunction labels) {
        long[] digests = new long[graph.size()];
        for (int[] members : farthestFirst(direction)) {
            long sum = 0;
            for (int vertex : members) {
                long label = labels.applyAsLong(vertex);
                long beyond = beyond(vertex, direction, digests);
                sum += label == FlowGraph.PLAIN ? beyond : Hashes.of(label, beyond);
            }
            for (int vertex : members) {
                digests[vertex] = sum;
            }
        }
        return digests;
    }

    /** The one number that {@code own} gives for each vertex and all beyond it, or {@link #NONE} or {@link #SEVERAL}. */
    int[] sole(Direction direction, IntUnaryOperator own) {
        int[] found = new int[graph.size()];
        for (int[] members : farthestFirst(direction)) {
            int sole = NONE;
            for (int vertex : members) {
                sole = either(sole, own.applyAsInt(vertex));
                for (Edge edge : graph.edges(vertex, direction)) {
                    sole = leaves(vertex, edge) ? either(sole, found[edge.to()]) : sole;
                }
            }
            for (int vertex : members) {
                found[vertex] = sole;
            }
        }
        return found;
    }

    static int either(int one, int other) {
        return one == NONE || one == other ? other : other == NONE ? one : SEVERAL;
    }

    /** Of such digests, the part that leaves out the vertex's own label, unless a loop leads back to it. */
    long past(int vertex, Direction direction, long[] digests) {
        return isInLoop(vertex) ? digests[vertex] : beyond(vertex, direction, digests);
    }

    boolean isInLoop(int vertex) {
        return components.get(componentOf[vertex]).length > 1;
    }

    private long beyond(int vertex, Direction direction, long[] digests) {
        long sum = 0;
        for (Edge edge : graph.edges(vertex, direction)) {
            if (leaves(vertex, edge)) {
                sum += edge.role() == 0 ? digests[edge.to()] : Hashes.of(edge.role(), digests[edge.to()]);
            }
        }
        return sum;
    }

    private boolean leaves(int vertex, Edge edge) {
        return componentOf[edge.to()] != componentOf[vertex];
    }

    private List<int[]> farthestFirst(Direction direction) {
        return direction == Direction.UP ? components : components.reversed();
    }
}
