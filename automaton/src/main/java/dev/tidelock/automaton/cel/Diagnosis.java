package dev.tidelock.automaton.cel;

import com.google.common.collect.Iterables;
import dev.cel.common.Operator;
import dev.cel.common.ast.CelExpr;
import dev.tidelock.automaton.Effort;
import dev.tidelock.model.Value;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that an expression fails on one item whatever its other items are. It evaluates the parts that read only that item, and takes
 * all others to be unknown. It may miss a proof, and never finds a false one.
 */
public final class Diagnosis {
    /** The item that an expression fails on, and how. */
    public record Proof(int item, ExpressionException failure) {}

    /** What is known of a part's result. */
    private sealed interface Result {}

    private record Known(Object value) implements Result {}

    private record Fails(ExpressionException failure) implements Result {}

    private record Unknown() implements Result {}

    static final String INDEX = Operator.INDEX.getFunction();

    private static final Result UNKNOWN = new Unknown();
    private static final int NO_ITEM = -1;
    private static final long UNITS_TO_READ = 1_000 / Effort.NANOS_PER_UNIT;
    private static final long UNITS_TO_PLAN = 50_000 / Effort.NANOS_PER_UNIT;

    /** Besides the operators, the functions of two operands for which {@link #standIns} holds. */
    private static final Set<String> TEXT_TESTS = Set.of("matches", "contains", "startsWith", "endsWith");

    /** The functions of optional values, which may not evaluate their second operand. */
    private static final Set<String> LAZY = Set.of("or", "orValue", "_[?_]", "_?._");

    private final Expression expression;
    private final Function<Reads.Field, BitSet> origins;
    private final Effort effort;

    /** By the ids of the parts. */
    private final Map<Long, Expression> programs = new HashMap<>();

    /** The one whose parts are evaluated. */
    private int item = NO_ITEM;

    private Diagnosis(Expression expression, Function<Reads.Field, BitSet> origins, Effort effort) {
        this.expression = expression;
        this.origins = origins;
        this.effort = effort;
    }

    /**
     * The first of the suspects that is at fault by itself.
     *
     * @param origins the items that a field of an argument is made from
     */
    public static Optional<Proof> of(
            Evaluation failed, List<Integer> suspects, Function<Reads.Field, BitSet> origins, Effort effort) {
        Expression expression = failed.culprit();
        effort.enter();
        try {
            int unreadable = failed.unreadableArgument(effort);
            BitSet read = madeFrom(
                    unreadable < 0 ? failed.fields() : Set.of(new Reads.Field(unreadable, List.of())), origins);
            if (read.cardinality() == 1) {
                return suspects.stream().filter(read::get).findFirst().map(only -> new Proof(only, failed.failure()));
            }
            if (unreadable >= 0 || failed.failure().isTooCostly()) {
                return Optional.empty();
            }
            return expression.bind(
                    effort,
                    failed.arguments().toArray(Value[]::new),
                    bindings -> new Diagnosis(expression, origins, effort).prove(suspects, bindings));
        } catch (ExpressionException _) {
            return Optional.empty();
        } finally {
            effort.leave();
        }
    }

    private static BitSet madeFrom(Set<Reads.Field> fields, Function<Reads.Field, BitSet> origins) {
        BitSet items = new BitSet();
        fields.stream().map(origins).forEach(items::or);
        return items;
    }

    private Optional<Proof> prove(List<Integer> suspects, Map<String, Object> bindings) {
        Reads reads = Reads.in(expression);
        if (judge(expression.syntax(), reads, bindings) instanceof Fails) {
            // Its constants fail, whatever the items.
            return Optional.empty();
        }
        for (int suspect : suspects) {
            item = suspect;
            if (judge(expression.syntax(), reads, bindings) instanceof Fails(var failure)) {
                return Optional.of(new Proof(suspect, failure));
            }
        }
        return Optional.empty();
    }

    private Result judge(CelExpr part, Reads reads, Map<String, Object> bindings) {
        Set<Reads.Field> fields = reads.of(part, List.of());
        effort.spend(UNITS_TO_READ * (1L + fields.size()));
        BitSet items = madeFrom(fields, origins);
        if (items.stream().allMatch(other -> other == item)) {
            return evaluate(part, bindings);
        }
        if (part.getKind() == CelExpr.ExprKind.Kind.COMPREHENSION) {
            return judgeLoop(part, reads, bindings);
        }
        String function = part.callOrDefault().function();
        List<Result> operands = Reads.operands(part).stream()
                .limit(LAZY.contains(function) ? 1 : Long.MAX_VALUE)
                .map(operand -> judge(operand, reads, bindings))
                .toList();
        return switch (function) {
            case "_?_:_" -> judgeChoice(truth(operands.getFirst()), operands.get(1), operands.get(2));
            case "_&&_", "_||_" ->
                judgeLogic(function.equals("_||_"), truth(operands.getFirst()), truth(operands.getLast()));
            default ->
                operands.stream()
                        .filter(Fails.class::isInstance)
                        .findFirst()
                        .orElseGet(() -> operands.size() == 2 && suitsNothing(part.callOrDefault(), operands)
                                ? failureOf(part, bindings)
                                : UNKNOWN);
        };
    }

    private static Result judgeChoice(Result condition, Result then, Result otherwise) {
        return switch (condition) {
            case Known(Object truth) -> truth.equals(true) ? then : otherwise;
            case Fails _ -> condition;
            case Unknown _ -> then instanceof Fails && otherwise instanceof Fails ? then : UNKNOWN;
        };
    }

    /** An operand that decides the result hides the other's failure. */
    private static Result judgeLogic(boolean deciding, Result left, Result right) {
        Result decides = new Known(deciding);
        if (left.equals(decides) || right.equals(decides)) {
            return decides;
        }
        if (left instanceof Unknown || right instanceof Unknown) {
            return UNKNOWN;
        }
        return left instanceof Fails ? left : right;
    }

    private Result truth(Result result) {
        return result instanceof Known(Object value) && !(value instanceof Boolean)
                ? new Fails(expression.failure("a condition is neither true nor false"))
                : result;
    }

    /** A loop over another item's elements may have none. */
    private Result judgeLoop(CelExpr part, Reads reads, Map<String, Object> bindings) {
        CelExpr.CelComprehension loop = part.comprehension();
        Result range = judge(loop.iterRange(), reads, bindings);
        if (!(range instanceof Known(Object value))) {
            return range;
        }
        // That evaluation is metered as a whole, and so bounds the search for the element.
        if (!(evaluate(part, bindings) instanceof Fails whole)
                || whole.failure().isTooCostly()) {
            return UNKNOWN;
        }
        if (!((value instanceof Map<?, ?> map ? map.keySet() : value) instanceof Collection<?> elements)) {
            return whole;
        }
        // Only a loop that builds a list lets no later element hide a failure.
        if (loop.accuInit().getKind() != CelExpr.ExprKind.Kind.LIST) {
            return UNKNOWN;
        }
        Map<String, Object> inner = new HashMap<>(bindings);
        inner.put(loop.accuVar(), List.of());
        for (Object element : Iterables.limit(elements, Expressions.MAX_ITERATIONS)) {
            inner.put(loop.iterVar(), element);
            if (evaluate(loop.loopStep(), inner) instanceof Fails) {
                return judge(loop.loopStep(), reads.inside(loop), inner) instanceof Fails fails ? fails : UNKNOWN;
            }
        }
        return UNKNOWN;
    }

    /** Whether one operand is known, and the call would fail with any other. */
    private boolean suitsNothing(CelExpr.CelCall call, List<Result> operands) {
        if (call.function().equals(INDEX)) {
            return operands.getFirst() instanceof Known(Object table)
                    && !(table instanceof Map || table instanceof List);
        }
        Expression operation = operation(call.function());
        if (operation != null && operands.getFirst() instanceof Known(Object left)) {
            return standIns(left).allMatch(right -> fails(operation, left, right));
        }
        return operation != null
                && operands.getLast() instanceof Known(Object right)
                && standIns(right).allMatch(left -> fails(operation, left, right));
    }

    /** The call on {@code x} and {@code y}, if it is one for which {@link #standIns} holds. */
    private static @Nullable Expression operation(String function) {
        return Operator.lookupBinaryOperator(function)
                .map(sign -> "x " + sign + " y")
                .or(() -> Optional.of("x." + function + "(y)").filter(_ -> TEXT_TESTS.contains(function)))
                .map(text -> Expressions.compile(text, List.of("x", "y")))
                .orElse(null);
    }

    /** If any second operand makes an operator work on this one, one of these does. */
    private static Stream<Object> standIns(Object operand) {
        return Stream.of(operand, 0L, 1L, "", Duration.ZERO, Instant.EPOCH, List.of());
    }

    private boolean fails(Expression operation, Object left, Object right) {
        try {
            var _ = operation.evaluate(effort, Map.of("x", left, "y", right));
            return false;
        } catch (ExpressionException _) {
            return true;
        }
    }

    /** For a part that is known to fail, so that the error is in the library's words. */
    private Result failureOf(CelExpr part, Map<String, Object> bindings) {
        return evaluate(part, bindings) instanceof Fails fails ? fails : UNKNOWN;
    }

    private Result evaluate(CelExpr part, Map<String, Object> bindings) {
        try {
            Expression program = programs.get(part.id());
            if (program == null) {
                effort.spend(UNITS_TO_PLAN);
                program = expression.part(part);
                programs.put(part.id(), program);
            }
            return new Known(program.evaluate(effort, bindings));
        } catch (ExpressionException e) {
            return new Fails(e);
        }
    }
}
