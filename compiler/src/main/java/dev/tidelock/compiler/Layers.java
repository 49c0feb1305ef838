package dev.tidelock.compiler;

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
    private final List<List<Integer>> predecessors = new ArrayList<>();
    private final List<List<Integer>> successors = new ArrayList<>();
    final int[] columnOf;
    /** Shapes of one column are at least 1 apart. */
    final double[] rowOf;

    final List<List<Integer>> columns = new ArrayList<>();

    Layers(Diagram diagram) {
        int size = diagram.shapes.size();
        for (int shape = 0; shape < size; shape++) {
            predecessors.add(new ArrayList<>());
            successors.add(new ArrayList<>());
        }
        for (Diagram.Arrow arrow : diagram.arrows) {
            predecessors.get(arrow.to()).add(arrow.from());
            successors.get(arrow.from()).add(arrow.to());
        }
        columnOf = new int[size];
        rowOf = new double[size];
        assignColumns();
        columns.forEach(this::assignRows);
        double top = Arrays.stream(rowOf).min().orElse(0);
        Arrays.setAll(rowOf, shape -> rowOf[shape] - top);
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
