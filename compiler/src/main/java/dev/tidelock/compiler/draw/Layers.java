package dev.tidelock.compiler.draw;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sorts the shapes of a diagram into columns, so that arrows point right except where they close a cycle. */
final class Layers {
    private static final int MAX_WAYPOINTS = 100_000;

    /** The shapes, then the waypoints. */
    final int[] columnOf;
    /** Members of one column are at least 1 apart. */
    final double[] rowOf;

    final List<List<Integer>> columns = new ArrayList<>();
    /** For each arrow, its first shape, its waypoints and its last shape. */
    final List<List<Integer>> routes = new ArrayList<>();

    private final List<List<Integer>> predecessors = new ArrayList<>();
    private final List<List<Integer>> successors = new ArrayList<>();

    Layers(Diagram diagram) {
        int shapes = diagram.shapes.size();
        for (int shape = 0; shape < shapes; shape++) {
            predecessors.add(new ArrayList<>());
            successors.add(new ArrayList<>());
        }
        for (Diagram.Arrow arrow : diagram.arrows) {
            predecessors.get(arrow.to()).add(arrow.from());
            successors.get(arrow.from()).add(arrow.to());
        }
        columnOf = new int[shapes + MAX_WAYPOINTS];
        assignColumns();
        predecessors.forEach(List::clear);
        diagram.arrows.forEach(this::route);
        rowOf = new double[predecessors.size()];
        columns.forEach(this::assignRows);
        double top = Arrays.stream(rowOf).min().orElse(0);
        Arrays.setAll(rowOf, member -> rowOf[member] - top);
    }

    /** An arrow gets a row of its own in each column that it passes, so that it never runs behind a shape. */
    private void route(Diagram.Arrow arrow) {
        List<Integer> route = new ArrayList<>(List.of(arrow.from()));
        int first = columnOf[arrow.from()] + 1;
        int end = columnOf[arrow.to()];
        if (predecessors.size() + end - first <= columnOf.length) {
            for (int column = first; column < end; column++) {
                int waypoint = predecessors.size();
                predecessors.add(List.of(route.getLast()));
                columnOf[waypoint] = column;
                columns.get(column).add(waypoint);
                route.add(waypoint);
            }
        }
        predecessors.get(arrow.to()).add(route.getLast());
        route.add(arrow.to());
        routes.add(route);
    }

    /** Longest paths in topological order. When only cycles are left, the first waiting shape breaks one. */
    private void assignColumns() {
        int[] waitingFor = predecessors.stream().mapToInt(List::size).toArray();
        Deque<Integer> ready = IntStream.range(0, waitingFor.length)
                .filter(shape -> waitingFor[shape] == 0)
                .boxed()
                .collect(Collectors.toCollection(ArrayDeque::new));
        BitSet placed = new BitSet();
        int firstUnplaced = 0;
        while ((firstUnplaced = placed.nextClearBit(firstUnplaced)) < waitingFor.length) {
            int shape = ready.isEmpty() ? firstUnplaced : ready.remove();
            placed.set(shape);
            if (columnOf[shape] == columns.size()) {
                columns.add(new ArrayList<>());
            }
            columns.get(columnOf[shape]).add(shape);
            for (int next : successors.get(shape)) {
                if (!placed.get(next)) {
                    columnOf[next] = Math.max(columnOf[next], columnOf[shape] + 1);
                    if (--waitingFor[next] == 0) {
                        ready.add(next);
                    }
                }
            }
        }
    }

    /** Each shape wants the mean row of what feeds it. Those that collide move apart around that wish. */
    private void assignRows(List<Integer> column) {
        for (int shape : column) {
            rowOf[shape] = predecessors.get(shape).stream()
                    .filter(earlier -> columnOf[earlier] < columnOf[shape])
                    .mapToDouble(earlier -> rowOf[earlier])
                    .average()
                    .orElse(0);
        }
        column.sort(Comparator.comparingDouble(shape -> rowOf[shape]));
        double next = Double.NEGATIVE_INFINITY;
        double pushed = 0;
        for (int shape : column) {
            double row = Math.max(next, rowOf[shape]);
            pushed += row - rowOf[shape];
            rowOf[shape] = row;
            next = row + 1;
        }
        for (int shape : column) {
            rowOf[shape] -= pushed / column.size();
        }
    }
}
