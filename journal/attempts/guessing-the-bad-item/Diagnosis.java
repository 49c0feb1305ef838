package dev.tidelock.automaton.cel;

import com.google.common.collect.Iterables;
import dev.cel.common.Operator;
import dev.cel.common.ast.CelExpr;
import dev.tidelock.automaton.Effort;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a failed evaluation failed on, for {@code Blame}. It descends to the innermost operation that fails although its
 * operands do not. Of two operands, one is at fault if no other value in place of the second would do.
 */
public final class Diagnosis {
    /**
     * An evaluation in an atom that has failed.
     *
     * @param origin the first of all the ends that its arguments came from, or none
     */
    public record Evaluation(
            int atom,
            List<Term> terms,
            Expression expression,
            List<Value> arguments,
            int origin,
            ExpressionException failure) {}

    static final String INDEX = Operator.INDEX.getFunction();

    /**
     * What an evaluation failed on.
     *
     * @param fields all that the operands at fault are made from
     * @param missedLookUp whether a key was sought in vain, which a good key may be in a good table
     * @param misshapen the fields that are themselves the operands at fault, if those have a wrong type or lack a field
     */
    public record Finding(Set<Reads.Field> fields, boolean missedLookUp, Set<Reads.Field> misshapen) {
        Finding(Reads.Field misshapen) {
            this(Set.of(misshapen), false, Set.of(misshapen));
        }
    }

    private final Expression expression;
    private final Effort effort;

    /** The macros that the descent has entered, innermost first. */
    private final List<CelExpr.CelComprehension> loops = new ArrayList<>();

    /** Of the last attempt that failed. */
    private boolean wasWrongShape;

    private Diagnosis(Expression expression, Effort effort) {
        this.expression = expression;
        this.effort = effort;
    }

    /** It costs the failed evaluation once more for each level of the expression. */
    public static Finding of(Evaluation failed, Effort effort) {
        String field = failed.failure().field;
        if (field != null) {
            return new Finding(new Reads.Field(0, List.of(field)));
        }
        Expression probe = failed.expression().probe();
        Expression expression = probe.text().equals(failed.failure().expression) ? probe : failed.expression();
        Reads reads = Reads.in(expression);
        Finding undivided = all(expression.syntax(), reads);
        if (failed.failure().isTooCostly()) {
            return undivided;
        }
        Diagnosis diagnosis = new Diagnosis(expression, effort);
        effort.enter();
        try {
            return expression.bind(
                    effort,
                    failed.arguments().toArray(Value[]::new),
                    bindings -> diagnosis.attempt(expression, bindings) == null
                            ? diagnosis.descend(expression.syntax(), reads, bindings)
                            : diagnosis.wrongType(expression.syntax(), reads, bindings));
        } catch (ExpressionException _) {
            return diagnosis.unreadable(failed.arguments(), undivided);
        } finally {
            effort.leave();
        }
    }

    private Finding unreadable(List<Value> arguments, Finding otherwise) {
        for (int i = 0; i < arguments.size(); i++) {
            try {
                var _ = expression.bind(effort, new Value[] {arguments.get(i)}, Map::size);
            } catch (ExpressionException _) {
                return new Finding(new Reads.Field(i, List.of()));
            }
        }
        return otherwise;
    }

    private static Finding all(CelExpr part, Reads reads) {
        return new Finding(reads.of(part, List.of()), false, Set.of());
    }

    private Finding wrongType(CelExpr operand, Reads reads, Map<String, Object> bindings) throws ExpressionException {
        return new Finding(reads.of(operand, List.of()), false, copied(List.of(operand), reads, bindings));
    }

    /** The fields that those operands are, apart from constants. Empty if one is computed, since that may be the wrong one. */
    private Set<Reads.Field> copied(List<CelExpr> operands, Reads reads, Map<String, Object> bindings)
            throws ExpressionException {
        List<CelExpr> varying = new ArrayList<>();
        for (CelExpr operand : operands) {
            if (!reads.of(operand, List.of()).isEmpty()) {
                varying.add(chosen(operand, bindings));
            }
        }
        return Copies.of(expression, varying, List.of(), loops);
    }

    /** The branch that gave a part its value. */
    private CelExpr chosen(CelExpr part, Map<String, Object> bindings) throws ExpressionException {
        List<CelExpr> operands = Reads.operands(part.callOrDefault());
        int branch = switch (part.callOrDefault().function()) {
            case "dyn" -> 0;
            case "_?_:_" ->
                attempt(expression.part(operands.getFirst()), bindings) instanceof Boolean truth && truth ? 1 : 2;
            case "orValue" ->
                attempt(expression.part(operands.getFirst()), bindings) instanceof Optional<?> found
                                && found.isPresent()
                        ? 0
                        : 1;
            default -> -1;
        };
        return branch < 0 ? part : chosen(operands.get(branch), bindings);
    }

    /** The part is known to fail. */
    private Finding descend(CelExpr part, Reads reads, Map<String, Object> bindings) throws ExpressionException {
        if (part.getKind() == CelExpr.ExprKind.Kind.COMPREHENSION) {
            return descendIntoLoop(part, reads, bindings);
        }
        boolean wrongShape = wasWrongShape;
        List<CelExpr> operands = Reads.operands(part);
        Object[] values = new Object[operands.size()];
        for (int i = 0; i < values.length; i++) {
            Object value = attempt(expression.part(operands.get(i)), bindings);
            if (value == null) {
                return descend(operands.get(i), reads, bindings);
            }
            if (part.callOrDefault().function().equals(Operator.CONDITIONAL.getFunction())) {
                return value instanceof Boolean truth
                        ? descend(operands.get(truth ? 1 : 2), reads, bindings)
                        : wrongType(operands.getFirst(), reads, bindings);
            }
            values[i] = value;
        }
        boolean looksUp = part.callOrDefault().function().equals(INDEX);
        if (looksUp && !(values[0] instanceof Map || values[0] instanceof List)) {
            return wrongType(operands.getFirst(), reads, bindings);
        }
        if (looksUp && values[0] instanceof Map<?, ?> table && Reads.key(operands.getLast()) == null) {
            wrongShape &= isOfOtherType(values[1], table.keySet());
        }
        CelExpr alone = looksUp ? null : aloneAtFault(part, values);
        return new Finding(
                reads.of(alone == null ? part : alone, List.of()),
                looksUp,
                wrongShape ? copied(alone == null ? operands : List.of(alone), reads, bindings) : Set.of());
    }

    private static boolean isOfOtherType(Object key, Set<?> keys) {
        Class<?> type = key instanceof Number ? Number.class : key.getClass();
        return !keys.isEmpty() && keys.stream().noneMatch(type::isInstance);
    }

    private @Nullable CelExpr aloneAtFault(CelExpr part, Object[] values) {
        Expression operation =
                part.getKind() == CelExpr.ExprKind.Kind.CALL && values.length == 2 ? operation(part.call()) : null;
        if (operation == null) {
            return null;
        }
        boolean leftFits =
                standIns(values[0]).anyMatch(other -> attempt(operation, Map.of("x", values[0], "y", other)) != null);
        boolean rightFits =
                standIns(values[1]).anyMatch(other -> attempt(operation, Map.of("x", other, "y", values[1])) != null);
        return leftFits == rightFits ? null : Reads.operands(part).get(leftFits ? 1 : 0);
    }

    private Finding descendIntoLoop(CelExpr part, Reads reads, Map<String, Object> bindings)
            throws ExpressionException {
        CelExpr.CelComprehension loop = part.comprehension();
        Object range = attempt(expression.part(loop.iterRange()), bindings);
        if (range == null) {
            return descend(loop.iterRange(), reads, bindings);
        }
        if (!((range instanceof Map<?, ?> map ? map.keySet() : range) instanceof Collection<?> elements)) {
            return wrongType(loop.iterRange(), reads, bindings);
        }
        Map<String, Object> inner = new HashMap<>(bindings);
        inner.put(loop.accuVar(), expression.part(loop.accuInit()).evaluate(effort, bindings));
        Expression body = expression.part(loop.loopStep());
        for (Object element : Iterables.limit(elements, Expressions.MAX_ITERATIONS)) {
            inner.put(loop.iterVar(), element);
            if (attempt(body, inner) == null) {
                loops.addFirst(loop);
                return descend(loop.loopStep(), reads.inside(loop), inner);
            }
        }
        return all(loop.iterRange(), reads);
    }

    /** The call on {@code x} and {@code y}. A logical one is made to need both. Null if only a macro can spell it. */
    private static @Nullable Expression operation(CelExpr.CelCall call) {
        String function = call.function();
        String text = Operator.lookupBinaryOperator(function)
                .map(sign -> sign.equals("&&") || sign.equals("||") ? "!x == !y" : "x " + sign + " y")
                .orElse(call.target().isPresent() ? "x." + function + "(y)" : function + "(x, y)");
        List<String> operands = List.of("x", "y");
        return Expressions.problem(text, operands).isPresent() ? null : Expressions.compile(text, operands);
    }

    /** If any second operand makes a function of the language work on this one, one of these does. */
    private static Stream<Object> standIns(Object operand) {
        return Stream.of(operand, 0L, 1L, "UTC", Duration.ZERO, Instant.EPOCH, List.of());
    }

    private @Nullable Object attempt(Expression part, Map<String, Object> bindings) {
        try {
            return part.evaluate(effort, bindings);
        } catch (ExpressionException e) {
            wasWrongShape = e.isWrongShape();
            return null;
        }
    }
}
