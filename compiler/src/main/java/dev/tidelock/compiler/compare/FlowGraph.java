package dev.tidelock.compiler.compare;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/** Nodes and channels as the vertices of one graph, whose edges point the way that items go. */
final class FlowGraph {
    /** As a label: it passes items on as they are, like a node or a sync. */
    static final long PLAIN = 0;

    private static final int UNSEEN = -1;

    /** An edge as one of its ends sees it. The role tells a channel's inputs apart, or its outputs, where that matters. */
    record Edge(int to, int role) {}

    /** Towards where items come from, or where they go. */
    enum Direction {
        UP,
        DOWN;

        Direction opposite() {
            return this == UP ? DOWN : UP;
        }
    }

    private final List<Long> labels = new ArrayList<>();
    private final List<List<Edge>> up = new ArrayList<>();
    private final List<List<Edge>> down = new ArrayList<>();

    int add(long label) {
        labels.add(label);
        up.add(new ArrayList<>(1));
        down.add(new ArrayList<>(1));
        return labels.size() - 1;
    }

    void connect(int from, int to, int role) {
        down.get(from).add(new Edge(to, role));
        up.get(to).add(new Edge(from, role));
    }

    /** A copy without the chosen edges, which are known by the vertex that they leave and their role. */
    FlowGraph without(BiPredicate<Integer, Integer> chosen) {
        FlowGraph rest = new FlowGraph();
        labels.forEach(rest::add);
        for (int vertex = 0; vertex < size(); vertex++) {
            for (Edge edge : down.get(vertex)) {
                if (!chosen.test(vertex, edge.role())) {
                    rest.connect(vertex, edge.to(), edge.role());
                }
            }
        }
        return rest;
    }

    int size() {
        return labels.size();
    }

    long label(int vertex) {
        return labels.get(vertex);
    }

    List<Edge> edges(int vertex, Direction direction) {
        return (direction == Direction.UP ? up : down).get(vertex);
    }

    /** The starts, and all that lies beyond them. */
    BitSet reach(Collection<Integer> starts, Direction direction) {
        return reach(starts, direction, _ -> true);
    }

    /** All that lies beyond the starts, which are part of it only in a loop. */
    BitSet beyond(Collection<Integer> starts, Direction direction) {
        return reach(
                starts.stream()
                        .flatMap(start -> edges(start, direction).stream())
                        .map(Edge::to)
                        .toList(),
                direction);
    }

    /** The starts and all beyond them, by way of the admitted vertices alone. */
    BitSet reach(Collection<Integer> starts, Direction direction, IntPredicate admits) {
        BitSet reached = new BitSet();
        starts.forEach(reached::set);
        Queue<Integer> next = new ArrayDeque<>(starts);
        for (Integer vertex; (vertex = next.poll()) != null; ) {
            for (Edge edge : edges(vertex, direction)) {
                if (!reached.get(edge.to()) && admits.test(edge.to())) {
                    reached.set(edge.to());
                    next.add(edge.to());
                }
            }
        }
        return reached;
    }

    /** Visits the starts and the admitted vertices beyond, nearest first, each with its neighbours on shortest ways. */
    void spread(
            Collection<Integer> starts,
            Direction direction,
            IntPredicate admits,
            BiConsumer<Integer, List<Integer>> visit) {
        Set<Integer> seen = new HashSet<>(starts);
        Set<Integer> previous = Set.of();
        for (Set<Integer> layer = new HashSet<>(starts); !layer.isEmpty(); ) {
            Set<Integer> next = new HashSet<>();
            for (int vertex : layer) {
                visit.accept(
                        vertex,
                        edges(vertex, direction.opposite()).stream()
                                .map(Edge::to)
                                .filter(previous::contains)
                                .toList());
                for (Edge edge : edges(vertex, direction)) {
                    if (admits.test(edge.to()) && seen.add(edge.to())) {
                        next.add(edge.to());
                    }
                }
            }
            previous = layer;
            layer = next;
        }
    }

    /** The strongly connected components, by Kosaraju's two walks. Each comes after all from which items reach it. */
    List<int[]> components() {
        int[] marks = new int[size()];
        Arrays.fill(marks, UNSEEN);
        int[] stack = new int[size()];
        int[] finished = new int[size()];
        int count = 0;
        for (int vertex = 0; vertex < size(); vertex++) {
            count = walk(vertex, Direction.DOWN, marks, stack, finished, count);
        }
        Arrays.fill(marks, UNSEEN);
        int[] members = new int[size()];
        List<int[]> components = new ArrayList<>();
        while (count > 0) {
            int found = walk(finished[--count], Direction.UP, marks, stack, members, 0);
            if (found > 0) {
                components.add(Arrays.copyOf(members, found));
            }
        }
        return components;
    }

    /** Lists the unseen vertices that it reaches, each as it is left. A mark counts the edges that have been followed. */
    private int walk(int start, Direction direction, int[] marks, int[] stack, int[] list, int listed) {
        int count = listed;
        int depth = 0;
        if (marks[start] == UNSEEN) {
            marks[start] = 0;
            stack[depth++] = start;
        }
        while (depth > 0) {
            int vertex = stack[depth - 1];
            List<Edge> edges = edges(vertex, direction);
            if (marks[vertex] == edges.size()) {
                list[count++] = stack[--depth];
            } else {
                int to = edges.get(marks[vertex]++).to();
                if (marks[to] == UNSEEN) {
                    marks[to] = 0;
                    stack[depth++] = to;
                }
            }
        }
        return count;
    }
}
