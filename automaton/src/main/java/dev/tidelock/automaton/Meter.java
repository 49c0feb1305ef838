package dev.tidelock.automaton;

import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.values.CelByteString;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelEvaluationListener;
import dev.cel.runtime.CelRuntime;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Bounds one evaluation by the size of the values that it handles. The library counts only iterations, and a few of
 * those can double a string until the heap is full.
 */
@SuppressWarnings("Immutable") // The library asks for immutable listeners, but a meter serves one evaluation.
final class Meter implements CelEvaluationListener {
    static final String EXCEEDED = "it costs more than the limit for one evaluation";

    private static final long MAX_COST = 4_000_000;
    private static final int CHARACTERS_PER_UNIT = 4;
    private static final int COMPARISONS_PER_UNIT = 256;
    private static final int REGEX_STEPS_PER_UNIT = 16;
    private static final int UNITS_PER_COMPILED_CHARACTER = 64;
    private static final int WALKED_ELEMENTS_PER_UNIT = 16;
    /** A duration's parser copies the rest of its text at each part, which costs like searching the text for itself. */
    private static final Set<String> SEARCHES = Set.of("contains", "matches", "duration");

    private static final ScopedValue<Meter> RUNNING = ScopedValue.newInstance();

    private static final Set<String> LOOK_UPS = Set.of("_[_]", "size");

    /**
     * What is special in one expression, by the ids of its parts.
     *
     * @param free those whose results are not walked: what is only looked into or passed on, and a macro's growing result
     * @param searches the calls that search a text, by the operand that is evaluated last
     */
    record Tariff(Set<Long> free, Map<Long, CelExpr.CelCall> searches) {}

    private final Tariff tariff;
    private final Effort effort;
    private final Map<Long, String> texts = new HashMap<>();
    private long cost;
    private long spent;
    private long walkedElements;

    Meter(Tariff tariff, Effort effort) {
        this.effort = effort;
        this.tariff = tariff;
    }

    static Tariff tariff(CelExpr root) {
        Map<Long, CelExpr.CelCall> searches = new HashMap<>();
        Set<Long> free = new HashSet<>();
        var expressions = CelNavigableExpr.fromExpr(root)
                .allNodes()
                .map(CelNavigableExpr::expr)
                .toList();
        Set<String> accumulators = expressions.stream()
                .filter(expression -> expression.getKind() == CelExpr.ExprKind.Kind.COMPREHENSION)
                .map(expression -> expression.comprehension().accuVar())
                .collect(Collectors.toSet());
        for (CelExpr expression : expressions) {
            CelExpr.CelCall call = expression.callOrDefault();
            if (expression.getKind() == CelExpr.ExprKind.Kind.SELECT) {
                free.add(expression.select().operand().id());
            } else if (SEARCHES.contains(call.function())) {
                // The library does not report constants.
                CelExpr sought = call.args().getLast();
                searches.put((sought.getKind() == CelExpr.ExprKind.Kind.CONSTANT ? subject(call) : sought).id(), call);
            } else if (LOOK_UPS.contains(call.function())) {
                free.add(subject(call).id());
            } else if (call.function().equals("dyn")
                    || accumulators.contains(expression.identOrDefault().name())
                    || call.args().stream()
                            .anyMatch(argument -> accumulators.contains(
                                    argument.identOrDefault().name()))) {
                free.add(expression.id());
            }
        }
        return new Tariff(Set.copyOf(free), Map.copyOf(searches));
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
        if (result instanceof String text && !tariff.searches().isEmpty()) {
            texts.put(expression.id(), text);
            CelExpr.CelCall search = tariff.searches().get(expression.id());
            if (search != null) {
                cost += searchCost(search);
            }
        }
        charge(tariff.free().contains(expression.id()) ? true : result);
    }

    /** A search costs the product of its operands' sizes, so it is charged before it begins. */
    private long searchCost(CelExpr.CelCall search) {
        String sought = text(search.args().getLast());
        long length = text(subject(search)).length();
        if (!search.function().equals("matches")) {
            return length * sought.length() / COMPARISONS_PER_UNIT;
        }
        if (Regexes.problem(sought) != null) {
            return MAX_COST;
        }
        int instructions = Math.min(
                Expressions.MAX_REGEX_INSTRUCTIONS, sought.contains("{") ? Integer.MAX_VALUE : sought.length());
        // Only a constant pattern is compiled just once.
        long compiling = search.args().getLast().getKind() == CelExpr.ExprKind.Kind.CONSTANT
                ? 0
                : Regexes.unrolledCharacters(sought) + (long) sought.length() * UNITS_PER_COMPILED_CHARACTER;
        return compiling + length * instructions / REGEX_STEPS_PER_UNIT;
    }

    private static CelExpr subject(CelExpr.CelCall call) {
        return call.target().orElseGet(() -> call.args().getFirst());
    }

    private String text(CelExpr operand) {
        return operand.constantOrDefault().getKind() == CelConstant.Kind.STRING_VALUE
                ? operand.constant().stringValue()
                : texts.getOrDefault(operand.id(), "");
    }

    private void charge(Object result) {
        cost++;
        switch (result) {
            case String text -> cost += text.length() / CHARACTERS_PER_UNIT;
            case CelByteString bytes -> cost += bytes.size() / CHARACTERS_PER_UNIT;
            case Collection<?> list -> list.forEach(this::charge);
            case Map<?, ?> map ->
                map.forEach((key, content) -> {
                    charge(key);
                    charge(content);
                });
            default -> {}
        }
        requireWithinLimit();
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
