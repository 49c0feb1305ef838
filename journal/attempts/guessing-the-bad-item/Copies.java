package dev.tidelock.automaton.cel;

import dev.cel.common.ast.CelExpr;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Tells from its syntax whether a part of an expression only passes on what lies in the arguments. */
public final class Copies {
    /** In a path, any element or key. */
    private static final Object ANY = -1L;

    /** Chained macros can double the ways at each link. */
    private static final int MAX_STEPS = 1_000;

    private final List<String> variables;
    private final Set<Reads.Field> fields = new HashSet<>();
    private int steps;

    private Copies(List<String> variables) {
        this.variables = variables;
    }

    /** The fields of which the result has one at that path, unchanged. Empty if it may be anything else. */
    public static Set<Reads.Field> of(Expression expression, List<Object> path) {
        return of(expression, List.of(expression.syntax()), path, List.of());
    }

    /** The same for several parts, which lie in those macros, innermost first. */
    static Set<Reads.Field> of(
            Expression expression, List<CelExpr> parts, List<Object> path, List<CelExpr.CelComprehension> loops) {
        Copies copies = new Copies(expression.variables());
        return copies.areCopied(parts, path, loops) ? copies.fields : Set.of();
    }

    private boolean areCopied(List<CelExpr> parts, List<Object> path, List<CelExpr.CelComprehension> loops) {
        return parts.stream().allMatch(part -> isCopied(part, path, loops));
    }

    private boolean isCopied(CelExpr part, List<Object> path, List<CelExpr.CelComprehension> loops) {
        return ++steps <= MAX_STEPS
                && switch (part.getKind()) {
                    case IDENT -> isCopied(part.ident().name(), path, loops);
                    case CALL -> isCopied(part.call(), path, loops);
                    case SELECT ->
                        !part.select().testOnly()
                                && isCopied(
                                        part.select().operand(),
                                        Reads.below(part.select().field(), path),
                                        loops);
                    default -> !path.isEmpty() && holdsCopy(part, path, loops);
                };
    }

    private boolean isCopied(String name, List<Object> path, List<CelExpr.CelComprehension> loops) {
        if (loops.isEmpty()) {
            fields.add(new Reads.Field(variables.indexOf(name), path));
            return variables.contains(name);
        }
        CelExpr.CelComprehension loop = loops.getFirst();
        return name.equals(loop.iterVar())
                ? isCopied(loop.iterRange(), Reads.below(ANY, path), rest(loops))
                : name.equals(loop.accuVar()) || isCopied(name, path, rest(loops));
    }

    private boolean isCopied(CelExpr.CelCall call, List<Object> path, List<CelExpr.CelComprehension> loops) {
        List<CelExpr> operands = Reads.operands(call);
        return switch (call.function()) {
            case "dyn" -> areCopied(operands, path, loops);
            case "_?_:_" -> areCopied(rest(operands), path, loops);
            case "_[_]", "_[?_]", "_?._" -> {
                Object key = Objects.requireNonNullElse(Reads.key(operands.getLast()), ANY);
                yield isCopied(operands.getFirst(), Reads.below(key, path), loops);
            }
            case "_+_" -> !path.isEmpty() && areCopied(operands, Reads.below(ANY, rest(path)), loops);
            case "slice", "reverse", "distinct", "sort" ->
                !path.isEmpty() && isCopied(operands.getFirst(), Reads.below(ANY, rest(path)), loops);
            default -> false;
        };
    }

    /** For a list or a map that the expression builds. */
    private boolean holdsCopy(CelExpr part, List<Object> path, List<CelExpr.CelComprehension> loops) {
        if (part.getKind() == CelExpr.ExprKind.Kind.COMPREHENSION) {
            CelExpr.CelComprehension loop = part.comprehension();
            return loop.accuInit().getKind() == CelExpr.ExprKind.Kind.LIST
                    && loop.result().getKind() == CelExpr.ExprKind.Kind.IDENT
                    && areCopied(
                            List.of(loop.accuInit(), loop.loopStep()),
                            path,
                            Stream.concat(Stream.of(loop), loops.stream()).toList());
        }
        CelExpr entry = Reads.entry(part, path.getFirst());
        return entry != null
                ? isCopied(entry, rest(path), loops)
                : part.getKind() == CelExpr.ExprKind.Kind.LIST
                        && areCopied(part.list().elements(), rest(path), loops);
    }

    private static <T> List<T> rest(List<T> list) {
        return list.subList(1, list.size());
    }
}
