package dev.tidelock.automaton.cel;

import com.google.common.collect.Iterables;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.values.CelByteString;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelEvaluationListener;
import dev.cel.runtime.CelRuntime;
import dev.tidelock.automaton.Effort;
import dev.tidelock.model.LongNumbers;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Bounds one evaluation by the size of the values that it handles. The library counts only iterations, and a few of
 * those can double a string until the heap is full.
 */
@SuppressWarnings("Immutable") // The library asks for immutable listeners, but a meter serves one evaluation.
final class Meter implements CelEvaluationListener {
    static final String EXCEEDED = "it costs more than the limit for one evaluation";

    static final long MAX_COST = 4_000_000;

    private static final int WALKED_ELEMENTS_PER_UNIT = 16;

    private static final ScopedValue<Meter> RUNNING = ScopedValue.newInstance();

    private static final Set<String> LOOK_UPS = Set.of("_[_]", "size");
    private static final Set<String> INDEXES = Set.of("_[_]", "_[?_]");

    /**
     * What is special in one expression, by the ids of its parts.
     *
     * @param free those whose results are not walked: what is only looked into or passed on, and a macro's growing result
     * @param priced the calls that {@link CallCosts} prices, by each operand that is no constant
     * @param fixed the prices of such calls on constants alone
     * @param keys those that index a list or a map, or are a map's keys
     */
    record Tariff(Set<Long> free, Map<Long, CelExpr.CelCall> priced, Map<Long, Long> fixed, Set<Long> keys) {}

    private final Tariff tariff;
    private final Effort effort;
    private final Map<Long, Object> operands = new HashMap<>();
    private long cost;
    private long spent;
    private long walkedElements;

    Meter(Tariff tariff, Effort effort) {
        this.effort = effort;
        this.tariff = tariff;
    }

    static Tariff tariff(CelExpr root) {
        Map<Long, CelExpr.CelCall> priced = new HashMap<>();
        Set<Long> free = new HashSet<>();
        Map<Long, Long> fixed = new HashMap<>();
        Set<Long> keys = new HashSet<>();
        var expressions = CelNavigableExpr.fromExpr(root)
                .allNodes()
                .map(CelNavigableExpr::expr)
                .toList();
        Set<String> accumulators = expressions.stream()
                .filter(expression -> expression.getKind() == CelExpr.ExprKind.Kind.COMPREHENSION)
                .map(expression -> expression.comprehension().accuVar())
                // Some macros bind a name of the author's in this way.
                .filter(name -> name.startsWith("@"))
                .collect(Collectors.toSet());
        for (CelExpr expression : expressions) {
            CelExpr.CelCall call = expression.callOrDefault();
            if (INDEXES.contains(call.function())) {
                keys.add(call.args().getLast().id());
            }
            expression
                    .mapOrDefault()
                    .entries()
                    .forEach(entry -> keys.add(entry.key().id()));
            if (expression.getKind() == CelExpr.ExprKind.Kind.SELECT) {
                free.add(expression.select().operand().id());
            } else if (CallCosts.isPriced(call.function())) {
                computedOperands(call).forEach(operand -> priced.put(operand.id(), call));
                if (computedOperands(call).isEmpty()) {
                    fixed.put(expression.id(), CallCosts.of(call, _ -> ""));
                }
            } else if (LOOK_UPS.contains(call.function())) {
                free.add(Reads.operands(call).getFirst().id());
            } else if (call.function().equals("dyn")
                    || accumulators.contains(expression.identOrDefault().name())
                    || call.args().stream()
                            .anyMatch(argument -> accumulators.contains(
                                    argument.identOrDefault().name()))) {
                free.add(expression.id());
            }
        }
        return new Tariff(Set.copyOf(free), Map.copyOf(priced), Map.copyOf(fixed), Set.copyOf(keys));
    }

    Object run(CelRuntime.Program program, Map<String, Object> bindings) throws CelEvaluationException {
        return ScopedValue.where(RUNNING, this).call(() -> program.trace(bindings, this));
    }

    /**
     * The library walks all of a list or map each time that an expression names it, even to look up one element, and
     * tells no listener. So an item's lists and maps report the start of a walk themselves.
     */
    static void walk(int elements) {
        if (RUNNING.isBound()) {
            Meter meter = RUNNING.get();
            meter.walkedElements += elements;
            meter.requireWithinLimit();
        }
    }

    boolean exceeded() {
        return total() > MAX_COST;
    }

    @Override
    public void callback(CelExpr expression, Object result) {
        // The library's look-up cannot be replaced, and would find the entry of another number.
        if (result instanceof Double key && tariff.keys().contains(expression.id()) && LongNumbers.isRounded(key)) {
            throw new IllegalArgumentException(
                    "the index " + LongNumbers.text(key) + " has more digits than a double keeps");
        }
        if (tariff.priced().containsKey(expression.id())) {
            operands.put(expression.id(), result);
            CelExpr.CelCall call = tariff.priced().get(expression.id());
            if (computedOperands(call).getLast().id() == expression.id()) {
                cost += CallCosts.of(call, operand -> operands.getOrDefault(operand.id(), ""));
            }
        }
        cost += tariff.fixed().getOrDefault(expression.id(), 0L);
        cost += tariff.free().contains(expression.id()) ? 1 : units(result, MAX_COST - cost);
        requireWithinLimit();
    }

    /** The library does not report constants. */
    static List<CelExpr> computedOperands(CelExpr.CelCall call) {
        return Reads.operands(call).stream()
                .filter(operand -> operand.getKind() != CelExpr.ExprKind.Kind.CONSTANT)
                .toList();
    }

    /** It stops counting once it is past {@code enough}, since a value may hold one part any number of times. */
    static long units(Object value, long enough) {
        return 1
                + switch (value) {
                    case String text -> text.length() / CallCosts.CHARACTERS_PER_UNIT;
                    case CelByteString bytes -> bytes.size() / CallCosts.CHARACTERS_PER_UNIT;
                    case Collection<?> list -> unitsOfAll(list, enough);
                    case Map<?, ?> map -> unitsOfAll(Iterables.concat(map.keySet(), map.values()), enough);
                    case Optional<?> optional when optional.isPresent() -> units(optional.get(), enough);
                    default -> 0L;
                };
    }

    private static long unitsOfAll(Iterable<?> values, long enough) {
        long sum = 0;
        for (Iterator<?> each = values.iterator(); sum <= enough && each.hasNext(); ) {
            sum += units(each.next(), enough - sum);
        }
        return sum;
    }

    private void requireWithinLimit() {
        if (exceeded()) {
            throw new IllegalStateException(EXCEEDED);
        }
        long more = total() - spent;
        spent += more;
        effort.spend(more);
    }

    private long total() {
        return cost + walkedElements / WALKED_ELEMENTS_PER_UNIT;
    }
}
