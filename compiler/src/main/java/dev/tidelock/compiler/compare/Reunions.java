package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.FlowGraph.Edge;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** Finds the holders that lie between a fork and its join, and what feeds such joins. */
final class Reunions {
    private final FlowGraph graph;
    private final BitSet combiners;
    private final BitSet beforeMeetings;

    /** A digest of the meetings in and beyond a vertex: which of the writers feed each input, and by how many ways. */
    private final long[] outlooks;

    /** @param writers the labels of the put ports that count */
    Reunions(Holders holders, Set<Long> writers) {
        graph = holders.graph;
        combiners = holders.combiners;
        beforeMeetings = graph.reach(combiners.stream().boxed().toList(), Direction.UP);
        long[] feeders = holders.ways.digests(
                Direction.UP, vertex -> writers.contains(graph.label(vertex)) ? graph.label(vertex) : FlowGraph.PLAIN);
        outlooks = holders.ways.digests(
                Direction.DOWN, vertex -> combiners.get(vertex) ? feeders[vertex] : FlowGraph.PLAIN);
    }

    /** Whether the heir's items must meet copies of themselves, at meetings that were fed otherwise for its forebear. */
    boolean differ(Profile heir, Reunions old, Profile forebear) {
        return beforeMeetings.get(heir.vertex())
                && outlooks[heir.vertex()] != old.outlooks[forebear.vertex()]
                && hasWayRound(heir.vertex());
    }

    private boolean hasWayRound(int holder) {
        BitSet meetings = graph.reach(List.of(holder), Direction.DOWN);
        meetings.and(combiners);
        BitSet leading = graph.reach(meetings.stream().boxed().toList(), Direction.UP);
        return graph.edges(holder, Direction.UP).stream().anyMatch(input -> {
            BitSet upstream = graph.reach(List.of(input.to()), Direction.UP, vertex -> vertex != holder);
            return upstream.stream()
                    .boxed()
                    .flatMap(fork -> graph.edges(fork, Direction.DOWN).stream())
                    .anyMatch(branch -> leading.get(branch.to())
                            && !upstream.get(branch.to())
                            && !branch.equals(new Edge(holder, input.role())));
        });
    }
}
