package dev.tidelock.automaton;

import dev.cel.common.ast.CelExpr;
import dev.cel.common.navigation.CelNavigableExpr;
import dev.cel.common.values.CelByteString;
import dev.cel.runtime.CelEvaluationListener;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Bounds one evaluation by the size of the values that it handles. The library counts only iterations, and a few of
 * those can double a string until the heap is full.
 */
final class Meter implements CelEvaluationListener {
    static final String EXCEEDED = "it costs more than the limit for one evaluation";

    private static final long MAX_COST = 4_000_000;
    private static final int CHARACTERS_PER_UNIT = 4;
    private static final Set<String> LOOK_UPS = Set.of("_[_]", "size");

    @SuppressWarnings("Immutable") // The library asks for immutable listeners, but a meter serves one evaluation.
    private final Set<Long> free;

    @SuppressWarnings("Immutable")
    private long cost;

    Meter(Set<Long> free) {
        this.free = free;
    }

    /** The subexpressions whose results are not walked: what is only looked into, and a macro's growing result. */
    static Set<Long> freeOfCharge(CelExpr root) {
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
            } else if (LOOK_UPS.contains(call.function())) {
                free.add(call.target().orElseGet(() -> call.args().getFirst()).id());
            } else if (accumulators.contains(expression.identOrDefault().name())
                    || call.args().stream()
                            .anyMatch(argument -> accumulators.contains(
                                    argument.identOrDefault().name()))) {
                free.add(expression.id());
            }
        }
        return Set.copyOf(free);
    }

    boolean exceeded() {
        return cost > MAX_COST;
    }

    @Override
    public void callback(CelExpr expression, Object result) {
        charge(free.contains(expression.id()) ? true : result);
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
        if (exceeded()) {
            throw new IllegalStateException(EXCEEDED);
        }
    }
}
