package dev.tidelock.compiler.compare;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.FlowGraph.Edge;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/** Finds the copies that forks behind a holder make of its items, and that those items will meet, in it or beyond it. */
final class Reunions {
    private final Holders holders;
    private final FlowGraph graph;
    private final BitSet beforeMeetings;

    /** A digest of the ports whose items can get there, and by how many ways. */
    private final long[] feeders;

    /** The same for all the meetings ahead. */
    private final long[] outlooks;

    Reunions(Holders holders) {
        this.holders = holders;
        graph = holders.graph;
        beforeMeetings = graph.reach(holders.combiners.stream().boxed().toList(), Direction.UP);
        feeders = holders.ways.digests(
                Direction.UP,
                vertex -> graph.edges(vertex, Direction.UP).isEmpty() ? graph.label(vertex) : FlowGraph.PLAIN);
        outlooks = holders.ways.digests(
                Direction.DOWN, vertex -> holders.combiners.get(vertex) ? feeders[vertex] : FlowGraph.PLAIN);
    }

    /** Whether the heir counts on copies here that its forebear's items may lack. Finding those takes long, so the outlooks come first. */
    boolean exceed(Profile heir, Reunions old, Profile forebear) {
        return beforeMeetings.get(heir.vertex())
                && outlooks[heir.vertex()] != old.outlooks[forebear.vertex()]
                && !Multisets.containsOccurrences(old.copies(forebear.vertex()), copies(heir.vertex()));
    }

    /** For each branch that leads round the holder: whose items take it, and what may drop them there. */
    private Multiset<Long> copies(int holder) {
        BitSet downstream = graph.reach(List.of(holder), Direction.DOWN);
        BitSet leading = graph.reach(
                downstream.stream().filter(holders.combiners::get).boxed().toList(), Direction.UP);
        Multiset<Long> copies = HashMultiset.create();
        for (Edge input : graph.edges(holder, Direction.UP)) {
            BitSet upstream = graph.reach(List.of(input.to()), Direction.UP, vertex -> vertex != holder);
            upstream.stream()
                    .forEach(fork -> graph.edges(fork, Direction.DOWN).stream()
                            .filter(branch -> leading.get(branch.to()) && !upstream.get(branch.to()))
                            .filter(branch -> !branch.equals(new Edge(holder, input.role())))
                            .forEach(branch -> copies.add(Hashes.of(
                                    feeders[fork],
                                    shifts(branch, vertex -> leading.get(vertex) && !downstream.get(vertex))))));
        }
        return copies;
    }

    private long shifts(Edge branch, IntPredicate onTheWay) {
        return graph.reach(List.of(branch.to()), Direction.DOWN, onTheWay).stream()
                .filter(onTheWay.and(holders.shifters::get))
                .mapToLong(graph::label)
                .sum();
    }
}
