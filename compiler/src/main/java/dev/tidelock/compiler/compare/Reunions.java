package dev.tidelock.compiler.compare;

import dev.tidelock.compiler.compare.FlowGraph.Direction;
import dev.tidelock.compiler.compare.FlowGraph.Edge;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the holders that lie between a fork and its join, and what decides which partners come there. */
final class Reunions {
    private final Holders holders;
    private final FlowGraph graph;
    private final BitSet beforeMeetings;

    /** A digest of the channels in and before a vertex. */
    private final long[] channels;

    /** A digest of the meetings in and beyond a vertex: which of the writers feed each input, and by how many ways. */
    private final long[] feedersAhead;

    /** The same for the {@link #sorter}s before them. It spares most holders a search. */
    private final long[] sortersAhead;

    /** @param writers the labels of the put ports that count */
    Reunions(Holders holders, Set<Long> writers) {
        this.holders = holders;
        graph = holders.graph;
        beforeMeetings = graph.reach(holders.combiners.stream().boxed().toList(), Direction.UP);
        Set<Integer> putPorts = Set.copyOf(holders.putPorts);
        channels = digestsOf(vertex -> !putPorts.contains(vertex));
        long[] feeders = digestsOf(vertex -> writers.contains(graph.label(vertex)));
        feedersAhead = atMeetingsAhead(feeders);
        sortersAhead = atMeetingsAhead(holders.ways.digests(
                Direction.UP,
                vertex -> holders.shifters.get(vertex) ? Hashes.of(sorter(vertex), feeders[vertex]) : FlowGraph.PLAIN));
    }

    /** The old put ports, but for those that go and reached all meetings in the same ways as one that stays. */
    static Set<Long> writersThatCount(Holders old, Holders next) {
        FlowGraph graph = old.graph;
        BitSet inputs = new BitSet();
        old.combiners.stream()
                .forEach(meeting -> graph.edges(meeting, Direction.UP).forEach(input -> inputs.set(input.to())));
        long[] fed =
                old.ways.digests(Direction.DOWN, vertex -> inputs.get(vertex) ? Hashes.of(1, vertex) : FlowGraph.PLAIN);
        Set<Long> staying = next.putPorts.stream().map(next.graph::label).collect(Collectors.toSet());
        Set<Long> stillFed = old.putPorts.stream()
                .filter(port -> staying.contains(graph.label(port)))
                .map(port -> fed[port])
                .collect(Collectors.toSet());
        return old.putPorts.stream()
                .filter(port -> staying.contains(graph.label(port)) || !stillFed.contains(fed[port]))
                .map(graph::label)
                .collect(Collectors.toSet());
    }

    /** Whether the items meet copies of themselves in either connector, at meetings that are fed otherwise in the other. */
    boolean differ(Profile heir, Reunions old, Profile forebear) {
        int now = heir.vertex();
        int before = forebear.vertex();
        boolean otherFeeders = feedersAhead[now] != old.feedersAhead[before];
        return beforeMeetings.get(now)
                && (otherFeeders || sortersAhead[now] != old.sortersAhead[before])
                && (hasWayRound(now) || old.hasWayRound(before))
                && (otherFeeders || !keepsSorters(now, old.sortersOfCopies(before)));
    }

    /** Where there were none, every held item has its copies, unless a {@code join} has let those leave late. */
    private boolean keepsSorters(int holder, long former) {
        boolean complete = former == FlowGraph.PLAIN
                && graph.reach(List.of(holder), Direction.DOWN).stream().noneMatch(holders::pairsByKey);
        return complete || former == sortersOfCopies(holder);
    }

    private long[] digestsOf(IntPredicate counts) {
        return holders.ways.digests(
                Direction.UP, vertex -> counts.test(vertex) ? graph.label(vertex) : FlowGraph.PLAIN);
    }

    private long[] atMeetingsAhead(long[] digests) {
        return holders.ways.digests(
                Direction.DOWN, vertex -> holders.combiners.get(vertex) ? digests[vertex] : FlowGraph.PLAIN);
    }

    private boolean hasWayRound(int holder) {
        BitSet leading = graph.reach(meetingsIn(graph.reach(List.of(holder), Direction.DOWN)), Direction.UP);
        return sideBranches(holder).anyMatch(leading::get);
    }

    /** A digest of all that may have dropped or repeated a copy of one of its items, on another lane to their meeting. */
    private long sortersOfCopies(int holder) {
        BitSet own = graph.reach(List.of(holder), Direction.DOWN);
        BitSet others = graph.reach(meetingsIn(own), Direction.UP, vertex -> !own.get(vertex));
        others.andNot(own);
        return graph.reach(sideBranches(holder).filter(others::get).toList(), Direction.DOWN, others::get).stream()
                .mapToLong(this::sorter)
                .sum();
    }

    /** A digest of what decides which items pass the vertex, unless all do. */
    private long sorter(int vertex) {
        if (!holders.shifters.get(vertex)) {
            return FlowGraph.PLAIN;
        }
        return holders.isKeyed(vertex) ? graph.label(vertex) : channels[vertex];
    }

    private List<Integer> meetingsIn(BitSet vertices) {
        return vertices.stream().filter(holders.combiners::get).boxed().toList();
    }

    /** Where the ways begin that fork off from those to one of its inputs. */
    private Stream<Integer> sideBranches(int holder) {
        return graph.edges(holder, Direction.UP).stream().flatMap(input -> {
            BitSet upstream = graph.reach(List.of(input.to()), Direction.UP, vertex -> vertex != holder);
            return upstream.stream()
                    .boxed()
                    .flatMap(fork -> graph.edges(fork, Direction.DOWN).stream())
                    .filter(branch -> !upstream.get(branch.to()) && !branch.equals(new Edge(holder, input.role())))
                    .map(Edge::to);
        });
    }
}
