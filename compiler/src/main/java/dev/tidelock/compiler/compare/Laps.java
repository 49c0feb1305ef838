package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.FlowGraph.Edge;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Places the holders of a loop against a join that the loop feeds. In a loop everything is upstream of everything, so
 * what tells a holder in a branch from one before the fork is how far round its items go to get to each input.
 */
final class Laps {
    private static final int FAR = Integer.MAX_VALUE;

    private final FlowGraph graph;
    private final Ways ways;
    private final BitSet holders;
    private final BitSet looped = new BitSet();
    private final BitSet fed;

    Laps(FlowGraph graph, Ways ways, BitSet holders) {
        this.graph = graph;
        this.ways = ways;
        this.holders = holders;
        holders.stream().filter(ways::isInLoop).forEach(looped::set);
        fed = graph.reach(looped.stream().boxed().toList(), Direction.DOWN);
    }

    /** For each holder in a loop whose items get to some of these inputs later than to others, a digest of when. */
    Map<Integer, Long> lags(List<Integer> inputs) {
        List<Integer> reached = inputs.stream().filter(fed::get).toList();
        // The inputs of a guard come from the same holders in one step.
        if (reached.size() < 2
                || reached.stream().map(this::lastHolders).distinct().count() < 2) {
            return Map.of();
        }
        List<int[]> distances = reached.stream().map(this::distancesTo).toList();
        Map<Integer, Long> lags = new HashMap<>();
        looped.stream().forEach(holder -> {
            long[] own = distances.stream()
                    .mapToLong(each -> each[holder])
                    .filter(distance -> distance != FAR)
                    .sorted()
                    .toArray();
            if (own.length > 1 && own[0] != own[own.length - 1]) {
                lags.put(holder, Arrays.stream(own).reduce(0, Hashes::of));
            }
        });
        return lags;
    }

    private BitSet lastHolders(int input) {
        BitSet found = new BitSet();
        graph.reach(List.of(input), Direction.UP, vertex -> !holders.get(vertex)).stream()
                .flatMap(vertex -> graph.edges(vertex, Direction.UP).stream().mapToInt(Edge::to))
                .filter(holders::get)
                .forEach(found::set);
        return found;
    }

    /** By vertex, the fewest milestones that an item passes from there to the input. */
    private int[] distancesTo(int input) {
        int[] distances = new int[graph.size()];
        Arrays.fill(distances, FAR);
        distances[input] = 0;
        for (Deque<Integer> next = new ArrayDeque<>(List.of(input)); !next.isEmpty(); ) {
            int vertex = next.remove();
            int step = isMilestone(vertex) ? 1 : 0;
            for (Edge edge : graph.edges(vertex, Direction.UP)) {
                if (distances[vertex] + step < distances[edge.to()]) {
                    distances[edge.to()] = distances[vertex] + step;
                    if (step == 0) {
                        next.addFirst(edge.to());
                    } else {
                        next.addLast(edge.to());
                    }
                }
            }
        }
        return distances;
    }

    /** A place in a loop where items wait, are judged or chosen, or meet others. So a new sync moves nothing. */
    private boolean isMilestone(int vertex) {
        return ways.isInLoop(vertex)
                && (graph.label(vertex) != FlowGraph.PLAIN
                        || graph.edges(vertex, Direction.UP).size() > 1);
    }
}
