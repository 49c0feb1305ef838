package dev.tidelock.compiler.place;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Primitive;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds what a step may touch in a cut region, by following flow along and against its channels. A walk never turns from one writer of a
 * node to another, nor from one output of a router to another, since no step has both. It ignores items, so it may find too much.
 */
final class Walks {
    /** A node, a channel, an end, or half of a cut wire. */
    static final class Vertex {
        final int shard;

        /** Its edges, each as the other vertex has it. */
        private final List<Edge> edges = new ArrayList<>(2);

        private boolean isEnd;

        private Vertex(int shard) {
            this.shard = shard;
        }
    }

    /** The way into a vertex. Of its edges that are rivals, a step has only one. */
    private static final class Edge {
        final Vertex to;
        final boolean isRival;
        Edge back = this;

        Edge(Vertex to, boolean isRival) {
            this.to = to;
            this.isRival = isRival;
        }
    }

    /** A walk has crossed a wire between these shards. */
    record Crossing(int from, int to) {}

    record Reach(Set<Crossing> crossings, Set<Vertex> ends) {}

    private final ListMultimap<Integer, Edge> fromSources = ArrayListMultimap.create();
    private final ListMultimap<Integer, Edge> fromCuts = ArrayListMultimap.create();

    /** By wire, the half whose other has yet to be added. */
    private final Map<Integer, Vertex> halves = new HashMap<>();

    Walks(List<Fragment> region) {
        region.forEach(this::add);
    }

    /** What the steps of that fragment's sources may touch. */
    Reach ofSources(int shard) {
        return walk(fromSources.get(shard));
    }

    /** What the steps that cross any of that fragment's wires may touch outside it. */
    Reach ofWires(int shard) {
        return walk(fromCuts.get(shard));
    }

    private void add(Fragment fragment) {
        int shard = fragment.shard();
        List<Vertex> nodes =
                fragment.nodes().stream().map(_ -> new Vertex(shard)).toList();
        for (End end : fragment.ends()) {
            if (end.node() != End.NO_NODE) {
                Vertex vertex = new Vertex(shard);
                vertex.isEnd = true;
                Edge intoNode =
                        join(vertex, false, nodes.get(end.node()), end.kind().source());
                if (end.kind().source()) {
                    fromSources.putAll(shard, List.of(intoNode, intoNode.back));
                }
            }
        }
        for (Fragment.Atom atom : fragment.atoms()) {
            Vertex channel = new Vertex(shard);
            Primitive kind = atom.primitive();
            atom.inputs().forEach(node -> join(channel, kind instanceof Primitive.AsyncDrain, nodes.get(node), false));
            atom.outputs().forEach(node -> join(channel, kind instanceof Primitive.Router, nodes.get(node), true));
        }
        for (Cut cut : fragment.cuts()) {
            Vertex half = new Vertex(shard);
            join(half, false, nodes.get(cut.node()), !cut.outgoing());
            Vertex other = halves.putIfAbsent(cut.wire(), half);
            if (other != null) {
                Edge outward = join(half, false, other, false);
                fromCuts.put(shard, outward);
                fromCuts.put(other.shard, outward.back);
            }
        }
    }

    /** Returns the way from the first vertex into the second. */
    private static Edge join(Vertex one, boolean isRivalAtOne, Vertex other, boolean isRivalAtOther) {
        Edge there = new Edge(other, isRivalAtOther);
        there.back = new Edge(one, isRivalAtOne);
        there.back.back = there;
        one.edges.add(there);
        other.edges.add(there.back);
        return there;
    }

    private static Reach walk(List<Edge> starts) {
        Reach reach = new Reach(new LinkedHashSet<>(), new HashSet<>());
        Set<Edge> seen = new HashSet<>(starts);
        Deque<Edge> open = new ArrayDeque<>(starts);
        Map<Visit, Integer> visits = new HashMap<>();
        for (Edge edge = open.poll(); edge != null; edge = open.poll()) {
            if (edge.to.isEnd) {
                reach.ends.add(edge.to);
            } else if (edge.to.shard != edge.back.to.shard) {
                reach.crossings.add(new Crossing(edge.back.to.shard, edge.to.shard));
            }
            // A visit goes on through every edge but its own, so two of a kind leave none out.
            if (visits.merge(new Visit(edge.to, edge.isRival), 1, Integer::sum) <= 2) {
                onward(edge).filter(seen::add).forEach(open::add);
            }
        }
        return reach;
    }

    private record Visit(Vertex vertex, boolean asRival) {}

    private static Stream<Edge> onward(Edge came) {
        return came.to.edges.stream().filter(next -> !next.equals(came.back) && !(came.isRival && next.back.isRival));
    }
}
