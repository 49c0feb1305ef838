package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.FlowGraph.Edge;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * Tells apart vertices that items pass alike, such as the places of a ring, by what is around them in any direction. A
 * vertex is first known by its shortest ways to ports, and then by what its neighbours are known by. Nothing is seen
 * through a port's node, so a change on its other side makes no difference. A second set of views leaves out the ways to
 * ports, and so outlasts an edit on them.
 */
final class Surroundings {
    /** Each reaches about twice as far as the next. */
    static final int RADII = 4;

    static final int VIEWS = 2 * RADII;

    private static final int FAR = Integer.MAX_VALUE;

    private final FlowGraph graph;
    private final List<long[]> views = new ArrayList<>();

    Surroundings(FlowGraph graph, List<Integer> ports, IntToLongFunction labels) {
        this.graph = graph;
        long[] own = new long[graph.size()];
        Arrays.setAll(own, labels);
        BitSet fixed = new BitSet();
        long[] placed = byNearestPorts(ports, own.clone(), fixed);
        addViews(placed, fixed);
        fixed.stream().forEach(vertex -> own[vertex] = placed[vertex]);
        addViews(own, fixed);
    }

    /** The widest view first. */
    List<Long> of(int vertex) {
        return views.stream().map(colours -> colours[vertex]).toList();
    }

    private void addViews(long[] first, BitSet fixed) {
        int start = views.size();
        long[] colours = first;
        for (int radius = 1; views.size() < start + RADII; radius++) {
            long[] wider = colours.clone();
            for (int vertex = fixed.nextClearBit(0); vertex < graph.size(); vertex = fixed.nextClearBit(vertex + 1)) {
                wider[vertex] = Hashes.of(colours[vertex], neighbours(vertex, colours, _ -> true));
            }
            colours = wider;
            if (Integer.bitCount(radius + 1) == 1) {
                views.add(start, colours);
            }
        }
    }

    /** Also marks the ports and their nodes as fixed. */
    private long[] byNearestPorts(List<Integer> ports, long[] colours, BitSet fixed) {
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
