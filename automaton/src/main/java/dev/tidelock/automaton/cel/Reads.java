package dev.tidelock.automaton.cel;

import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from its syntax which fields of which arguments a part of an expression is made from.
 *
 * @param loops for each macro's variable that is in scope, what its range is made from
 */
public record Reads(List<String> variables, Map<String, Set<Reads.Field>> loops) {
    /** What lies at a path of keys and list indexes in an argument. The empty path is all of it. */
    public record Field(int argument, List<Object> path) {}

    public static Reads in(Expression expression) {
        return new Reads(expression.variables(), Map.of());
    }

    /** The scope of a macro's body. */
    Reads inside(CelExpr.CelComprehension loop) {
        Map<String, Set<Field>> inner = new HashMap<>(loops);
        inner.put(loop.iterVar(), of(loop.iterRange(), List.of()));
        return new Reads(variables, inner);
    }

    /** What the field at that path of the part's result is made from. */
    public Set<Field> of(CelExpr part, List<Object> path) {
        if (part.getKind() == CelExpr.ExprKind.Kind.IDENT) {
            int argument = variables.indexOf(part.ident().name());
            return loops.getOrDefault(part.ident().name(), argument < 0 ? Set.of() : Set.of(new Field(argument, path)));
        }
        if (part.getKind() == CelExpr.ExprKind.Kind.SELECT) {
            return of(part.select().operand(), below(part.select().field(), path));
        }
        CelExpr.CelCall call = part.callOrDefault();
        Object key = call.function().equals(Diagnosis.INDEX) ? key(call.args().getLast()) : null;
        if (key != null) {
            return of(call.args().getFirst(), below(key, path));
        }
        CelExpr entry = path.isEmpty() ? null : entry(part, path.getFirst());
        if (entry != null) {
            return of(entry, path.subList(1, path.size()));
        }
        if (part.getKind() == CelExpr.ExprKind.Kind.COMPREHENSION) {
            CelExpr.CelComprehension loop = part.comprehension();
            Reads body = inside(loop);
            return Stream.of(
                            body.loops.getOrDefault(loop.iterVar(), Set.of()),
                            of(loop.accuInit(), List.of()),
                            body.of(loop.loopStep(), List.of()),
                            of(loop.result(), List.of()))
                    .flatMap(Set::stream)
                    .collect(Collectors.toSet());
        }
        return operands(part).stream()
                .flatMap(operand -> of(operand, List.of()).stream())
                .collect(Collectors.toSet());
    }

    /** The parts directly below one. A method's receiver is the first. */
    static List<CelExpr> operands(CelExpr part) {
        return part.getKind() == CelExpr.ExprKind.Kind.CALL
                ? operands(part.call())
                : CelNavigableExpr.fromExpr(part)
                        .children()
                        .map(CelNavigableExpr::expr)
                        .toList();
    }

    static List<CelExpr> operands(CelExpr.CelCall call) {
        return Stream.concat(call.target().stream(), call.args().stream()).toList();
    }

    private static List<Object> below(Object key, List<Object> path) {
        return Stream.concat(Stream.of(key), path.stream()).toList();
    }

    /** The entry of a literal list or map at that key. */
    private static @Nullable CelExpr entry(CelExpr literal, Object key) {
        List<CelExpr> elements = literal.listOrDefault().elements();
        if (key instanceof Long index
                && literal.listOrDefault().optionalIndices().isEmpty()
                && index >= 0
                && index < elements.size()) {
            return elements.get(index.intValue());
        }
        return literal.mapOrDefault().entries().stream()
                .filter(entry -> key.equals(key(entry.key())) && !entry.optionalEntry())
                .map(CelExpr.CelMap.Entry::value)
                .findFirst()
                .orElse(null);
    }

    private static @Nullable Object key(CelExpr part) {
        CelConstant constant = part.constantOrDefault();
        return switch (constant.getKind()) {
            case STRING_VALUE -> constant.stringValue();
            case INT64_VALUE -> constant.int64Value();
            default -> null;
        };
    }
}
