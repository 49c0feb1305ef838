package dev.tidelock.compiler;

import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Lists every way in which items can flow through a stateless net, by trying each row of each part. */
public final class Flows {
    /** The inputs that flow, and the outputs that flow with the item of the first input, or else with {@code label}. */
    private record Row(List<String> inputs, List<String> outputs, String label) {}

    private record Piece(List<String> inputs, List<Row> rows) {}

    private final List<Piece> pieces = new ArrayList<>();

    public void add(Primitive primitive, List<String> in, List<String> out) {
        List<Row> rows = new ArrayList<>(List.of(new Row(List.of(), List.of(), "")));
        switch (primitive) {
            case Primitive.Router _ -> out.forEach(one -> rows.add(new Row(in, List.of(one), "")));
            case Primitive.AsyncDrain _, Primitive.PriorityMerger _ ->
                in.forEach(one -> rows.add(new Row(List.of(one), out, "")));
            case Primitive.Lossy _ -> rows.addAll(List.of(new Row(in, out, ""), new Row(in, List.of(), "")));
            default -> rows.add(new Row(in, out, "spout"));
        }
        pieces.add(new Piece(in, rows));
    }

    public void addEnd(String name, String node, boolean source) {
        List<String> in = source ? List.of() : List.of(node);
        Row flow = new Row(in, source ? List.of(node) : List.of(), "end " + name);
        pieces.add(new Piece(in, List.of(new Row(List.of(), List.of(), ""), flow)));
    }

    /** Each step as the ends that fire, with the origin of what each sink gets. */
    public Set<String> steps() {
        Set<String> steps = new TreeSet<>();
        choose(new ArrayList<>(), Map.of(), steps);
        return steps;
    }

    private void choose(List<Row> chosen, Map<String, Boolean> read, Set<String> steps) {
        if (chosen.size() == pieces.size()) {
            describe(chosen, read).ifPresent(steps::add);
            return;
        }
        Piece piece = pieces.get(chosen.size());
        for (Row row : piece.rows()) {
            Map<String, Boolean> next = new HashMap<>(read);
            List<String> idle = new ArrayList<>(piece.inputs());
            row.inputs().forEach(idle::remove);
            if (row.inputs().stream().allMatch(node -> next.computeIfAbsent(node, _ -> true))
                    && idle.stream().noneMatch(node -> next.computeIfAbsent(node, _ -> false))) {
                chosen.add(row);
                choose(chosen, next, steps);
                chosen.removeLast();
            }
        }
    }

    private static Optional<String> describe(List<Row> rows, Map<String, Boolean> read) {
        Map<String, Row> writers = new HashMap<>();
        for (Row row : rows) {
            for (String node : row.outputs()) {
                if (writers.put(node, row) != null || !read.getOrDefault(node, true)) {
                    return Optional.empty();
                }
            }
        }
        Set<String> fired = new TreeSet<>();
        for (Row row : rows) {
            String item = "";
            for (String node : row.inputs()) {
                Row origin = writers.get(node);
                for (int hops = 0; origin != null && !origin.inputs().isEmpty(); hops++) {
                    origin = hops > rows.size()
                            ? null
                            : writers.get(origin.inputs().getFirst());
                }
                if (origin == null) {
                    return Optional.empty();
                }
                item = " gets " + origin.label();
            }
            if (row.label().startsWith("end ")) {
                fired.add(row.label() + item);
            }
        }
        return Optional.of(fired.toString());
    }
}
