package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.compare.FlowGraph.Direction;
import java.util.BitSet;
import java.util.List;

/** Finds where a holder's items will meet copies of themselves that a fork behind it has made. */
final class Reunions {
    private final FlowGraph graph;
    private final BitSet combiners;
    private final BitSet beforeMeetings;

    /** A digest of the meetings ahead, and of the ports that feed each of their inputs. */
    private final long[] outlooks;

    Reunions(Holders holders) {
        graph = holders.graph;
        combiners = holders.combiners;
        beforeMeetings = graph.beyond(combiners.stream().boxed().toList(), Direction.UP);
        long[] feeders = holders.ways.digests(
                Direction.UP,
                vertex -> graph.edges(vertex, Direction.UP).isEmpty() ? graph.label(vertex) : FlowGraph.PLAIN);
        outlooks = holders.ways.digests(
                Direction.DOWN, vertex -> combiners.get(vertex) ? feeders[vertex] : FlowGraph.PLAIN);
    }

    /** Whether the heir has more of them here than its forebear had there. Counting takes long, so the digests come first. */
    boolean exceed(Profile heir, Reunions old, Profile forebear) {
        return beforeMeetings.get(heir.vertex())
                && outlooks[heir.vertex()] != old.outlooks[forebear.vertex()]
                && count(heir.vertex()) > old.count(forebear.vertex());
    }

    private long count(int holder) {
        BitSet meetings = graph.reach(List.of(holder), Direction.DOWN);
        meetings.and(combiners);
        meetings.clear(holder);
        BitSet upstream = graph.reach(List.of(holder), Direction.UP);
        upstream.clear(holder);
        BitSet round = graph.reach(upstream.stream().boxed().toList(), Direction.DOWN, vertex -> vertex != holder);
        return meetings.stream()
                .boxed()
                .flatMap(meeting -> graph.edges(meeting, Direction.UP).stream())
                .filter(input -> round.get(input.to()))
                .count();
    }
}
