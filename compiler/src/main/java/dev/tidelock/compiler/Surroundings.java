package dev.tidelock.compiler;

import dev.tidelock.compiler.FlowGraph.Direction;
import dev.tidelock.compiler.FlowGraph.Edge;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Tells apart vertices that items pass alike, such as the places of a ring, by what is around them in any direction. A
 * vertex is first known by its shortest ways to ports, and then by what its neighbours are known by. Nothing is seen
 * through a port's node, so a change on its other side makes no difference.
 */
final class Surroundings {
    /** Each reaches about twice as far as the next. */
    static final int VIEWS = 4;

    private static final int FAR = Integer.MAX_VALUE;

    private final FlowGraph graph;
    private final List<long[]> views = new ArrayList<>();

    Surroundings(FlowGraph graph, List<Integer> ports) {
        this.graph = graph;
        BitSet fixed = new BitSet();
        long[] colours = byNearestPorts(ports, fixed);
        for (int radius = 1; views.size() < VIEWS; radius++) {
            long[] wider = colours.clone();
            for (int vertex = fixed.nextClearBit(0); vertex < graph.size(); vertex = fixed.nextClearBit(vertex + 1)) {
                wider[vertex] = Hashes.of(colours[vertex], neighbours(vertex, colours, _ -> true));
            }
            colours = wider;
            if (Integer.bitCount(radius + 1) == 1) {
                views.addFirst(colours);
            }
        }
    }

    /** The widest view first. */
    List<Long> of(int vertex) {
        return views.stream().map(colours -> colours[vertex]).toList();
    }

    /** Also marks the ports and their nodes as fixed. */
    private long[] byNearestPorts(List<Integer> ports, BitSet fixed) {
        long[] colours = new long[graph.size()];
        Arrays.setAll(colours, graph::label);
        int[] distances = new int[graph.size()];
        Arrays.fill(distances, FAR);
        ports.forEach(port -> distances[port] = 0);
        for (Deque<Integer> queue = new ArrayDeque<>(ports); !queue.isEmpty(); ) {
            int vertex = queue.remove();
            int distance = distances[vertex];
            fixed.set(vertex, distance <= 1);
            colours[vertex] =
                    Hashes.of(colours[vertex], neighbours(vertex, colours, other -> distances[other] < distance));
            for (Direction direction : Direction.values()) {
                for (Edge edge : graph.edges(vertex, direction)) {
                    if (distances[edge.to()] == FAR) {
                        distances[edge.to()] = distance + 1;
                        queue.add(edge.to());
                    }
                }
            }
        }
        return colours;
    }

    private long neighbours(int vertex, long[] colours, IntPredicate counts) {
        return Hashes.of(sum(vertex, Direction.UP, colours, counts), sum(vertex, Direction.DOWN, colours, counts));
    }

    private long sum(int vertex, Direction direction, long[] colours, IntPredicate counts) {
        long sum = 0;
        for (Edge edge : graph.edges(vertex, direction)) {
            sum += counts.test(edge.to()) ? Hashes.of(edge.role(), colours[edge.to()]) : 0;
        }
        return sum;
    }
}
