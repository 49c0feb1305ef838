package dev.tidelock.automaton.deadlock;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.tidelock.automaton.cel.Expression;
import dev.tidelock.automaton.search.Circuit;
import dev.tidelock.automaton.search.Kind;
import dev.tidelock.automaton.search.RuleTable;
import dev.tidelock.model.Json;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes up items from the fields and constants that a connector's expressions mention. */
final class Samples {
    private static final int MAX_OBJECTS = 12;
    private static final int MAX_SCALARS = 8;
    private static final int MAX_EXPRESSIONS = 256;
    private static final List<Object> USUAL = List.of(1L, 2L, true, false, "a");

    private final Map<List<String>, Set<Object>> contents = new LinkedHashMap<>();

    private Samples() {}

    /** There is always at least one. */
    static List<Value> of(List<Circuit> circuits) {
        if (circuits.stream().noneMatch(Samples::testsItems)) {
            return List.of(Value.json("1"));
        }
        Samples samples = new Samples();
        circuits.stream()
                .flatMap(Samples::expressions)
                .distinct()
                .limit(MAX_EXPRESSIONS)
                .forEach(samples::learn);
        Stream<Value> constants = circuits.stream().flatMap(Samples::tables).flatMap(table -> table.constants.stream());
        boolean whole = samples.contents.isEmpty() || samples.contents.containsKey(List.of());
        Stream<Value> scalars = whole ? samples.options(List.of()).stream().map(Samples::item) : Stream.empty();
        return Stream.concat(
                        samples.objects(),
                        Stream.concat(constants, scalars).distinct().limit(MAX_SCALARS))
                .distinct()
                .toList();
    }

    /** Whether what fires in the region can depend on an item. */
    static boolean testsItems(Circuit circuit) {
        return circuit.has(Kind.FILTER) || circuit.has(Kind.TRANSFORMER) || circuit.has(Kind.RULES);
    }

    /** The fields that the expression selects from a variable, or null if it does anything else. */
    static @Nullable List<String> path(CelExpr expression) {
        List<String> fields = new ArrayList<>();
        while (expression.getKind() == CelExpr.ExprKind.Kind.SELECT
                && !expression.select().testOnly()) {
            fields.addFirst(expression.select().field());
            expression = expression.select().operand();
        }
        return expression.getKind() == CelExpr.ExprKind.Kind.IDENT ? fields : null;
    }

    private static Stream<RuleTable> tables(Circuit circuit) {
        return IntStream.range(0, circuit.atoms)
                .filter(atom -> circuit.kind[atom] == Kind.RULES)
                .mapToObj(circuit::rules);
    }

    private static Stream<Expression> expressions(Circuit circuit) {
        return Stream.concat(
                IntStream.range(0, circuit.atoms)
                        .filter(atom -> circuit.kind[atom] == Kind.FILTER || circuit.kind[atom] == Kind.TRANSFORMER)
                        .mapToObj(atom -> circuit.expression(atom).probe()),
                tables(circuit).flatMap(table -> table.calls.stream()));
    }

    private void learn(Expression expression) {
        CelNavigableExpr.fromExpr(expression.syntax()).allNodes().forEach(node -> {
            List<String> path = path(node.expr());
            CelExpr parent = node.parent().map(CelNavigableExpr::expr).orElseGet(() -> CelExpr.ofNotSet(0));
            if (path != null && parent.getKind() != CelExpr.ExprKind.Kind.SELECT) {
                Set<Object> options = contents.computeIfAbsent(path, _ -> new LinkedHashSet<>());
                options.addAll(suiting(parent.callOrDefault(), node.expr()));
                if (options.stream().noneMatch(List.class::isInstance)) {
                    parent.callOrDefault().args().forEach(sibling -> options.addAll(near(sibling.constantOrDefault())));
                }
            }
        });
    }

    /** What an operand must be for a function not to fail, where no constant beside it tells. A macro's range is in {@code dyn}. */
    private static List<Object> suiting(CelExpr.CelCall call, CelExpr operand) {
        return switch (call.function()) {
            case "dyn", "size" -> List.of(List.of(), List.of(1L, 2L));
            case "@in" -> call.args().getLast().id() == operand.id() ? List.of(List.of()) : List.of();
            case "_[_]" -> call.args().getFirst().id() == operand.id() ? List.of(List.of(1L, 2L)) : List.of();
            case "timestamp" -> List.of("2000-01-01T00:00:00Z");
            case "duration" -> List.of("1s");
            default -> List.of();
        };
    }

    private static List<Object> near(CelConstant constant) {
        return switch (constant.getKind()) {
            case INT64_VALUE -> List.of(constant.int64Value() + 1, constant.int64Value(), constant.int64Value() - 1);
            case DOUBLE_VALUE ->
                List.of(constant.doubleValue() + 1, constant.doubleValue(), constant.doubleValue() - 1);
            case STRING_VALUE -> List.of(constant.stringValue(), "not " + constant.stringValue());
            case BOOLEAN_VALUE -> List.of(true, false);
            default -> List.of();
        };
    }

    private List<Object> options(List<String> path) {
        Set<Object> options = contents.getOrDefault(path, Set.of());
        return options.isEmpty() ? USUAL : List.copyOf(options);
    }

    /** Counts through the fields' options like an odometer. */
    private Stream<Value> objects() {
        List<List<String>> paths =
                contents.keySet().stream().filter(path -> !path.isEmpty()).toList();
        return IntStream.range(0, paths.isEmpty() ? 0 : MAX_OBJECTS).mapToObj(number -> {
            ObjectNode root = Json.MAPPER.createObjectNode();
            int rest = number;
            for (List<String> path : Lists.reverse(paths)) {
                List<Object> options = options(path);
                ObjectNode owner = root;
                for (String field : path.subList(0, path.size() - 1)) {
                    owner = owner.get(field) instanceof ObjectNode inner ? inner : owner.putObject(field);
                }
                owner.putIfAbsent(
                        path.getLast(), Json.MAPPER.<JsonNode>valueToTree(options.get(rest % options.size())));
                rest /= options.size();
            }
            return item(root);
        });
    }

    private static Value item(Object content) {
        return new Value(Json.write(content), false);
    }
}
