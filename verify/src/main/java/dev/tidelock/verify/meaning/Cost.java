package dev.tidelock.verify.meaning;

import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.values.CelByteString;
import dev.cel.runtime.CelEvaluationListener;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Brackets what a server counts for one evaluation, in units of an element or 4 characters. Between the two bounds it may
 * give the result or fail.
 */
@SuppressWarnings("Immutable") // The library asks for immutable listeners, but this serves one evaluation.
final class Cost implements CelEvaluationListener {
    static final long LIMIT = 4_000_000;

    private static final Set<String> SEARCHES = Set.of("contains", "matches", "duration");

    /** Extensions that a server prices at no more than the square of their operands and a multiple of their result. */
    private static final Set<String> QUADRATIC = Set.of(
            "indexOf",
            "lastIndexOf",
            "split",
            "replace",
            "join",
            "format",
            "flatten",
            "lists.range",
            "sort",
            "distinct");

    private static final long QUADRATIC_FACTOR = 160;

    /** A server counts each value that is built, or else the parts from which it is built. */
    private static final long SURELY_TOO_MUCH_BUILT = 3 * LIMIT;

    /** The units of the longest pattern's 500 instructions. */
    private static final long PATTERN_UNITS = 128;

    private final Map<Long, Long> unitsOfParts = new HashMap<>();
    private long handled;
    private long built;

    /** Whether a part can cost more than the values that it gets and gives. */
    static boolean multiplies(CelExpr part) {
        return part.getKind() == CelExpr.ExprKind.Kind.COMPREHENSION
                || SEARCHES.contains(part.callOrDefault().function())
                || QUADRATIC.contains(part.callOrDefault().function());
    }

    boolean mayExceedLimit() {
        return handled > LIMIT;
    }

    boolean surelyExceedsLimit() {
        return built > SURELY_TOO_MUCH_BUILT;
    }

    /** Ends an evaluation that could fill the heap. */
    @Override
    public void callback(CelExpr part, Object result) {
        if (!mayExceedLimit()) {
            long units = units(result, LIMIT);
            unitsOfParts.put(part.id(), units);
            handled += units + searchUnits(part.callOrDefault()) + extensionUnits(part.callOrDefault(), units);
        }
        if (builds(part) && !surelyExceedsLimit()) {
            built += units(result, SURELY_TOO_MUCH_BUILT);
        }
        if (surelyExceedsLimit()) {
            throw new IllegalStateException("it costs too much");
        }
    }

    /** Not a macro's growing result, whose name no expression can spell. */
    private static boolean builds(CelExpr part) {
        return switch (part.getKind()) {
            case LIST, MAP -> true;
            case CALL ->
                part.call().function().equals("_+_")
                        && !part.call()
                                .args()
                                .getFirst()
                                .identOrDefault()
                                .name()
                                .startsWith("@");
            default -> false;
        };
    }

    private long extensionUnits(CelExpr.CelCall call, long resultUnits) {
        if (!QUADRATIC.contains(call.function())) {
            return 0;
        }
        long operands = Stream.concat(call.target().stream(), call.args().stream())
                .mapToLong(this::unitsOf)
                .sum();
        return operands * operands + QUADRATIC_FACTOR * (operands + resultUnits);
    }

    private long searchUnits(CelExpr.CelCall call) {
        if (!SEARCHES.contains(call.function())) {
            return 0;
        }
        long text = unitsOf(call.target().orElseGet(() -> call.args().getFirst()));
        CelExpr sought = call.args().getLast();
        if (!call.function().equals("matches")) {
            return text * unitsOf(sought);
        }
        // A pattern that is computed may be past any of the limits on patterns.
        return sought.getKind() == CelExpr.ExprKind.Kind.CONSTANT ? text * PATTERN_UNITS : LIMIT;
    }

    private long unitsOf(CelExpr operand) {
        return operand.constantOrDefault().getKind() == CelConstant.Kind.STRING_VALUE
                ? units(operand.constant().stringValue(), LIMIT)
                : unitsOfParts.getOrDefault(operand.id(), 0L);
    }

    /** It stops counting once it is past {@code enough}, since a value may hold one part any number of times. */
    private static long units(Object value, long enough) {
        return 1
                + switch (value) {
                    case String text -> text.length() / 4;
                    case CelByteString bytes -> bytes.size() / 4;
                    case Collection<?> list -> unitsOfAll(list, enough);
                    case Map<?, ?> map -> unitsOfAll(map.keySet(), enough) + unitsOfAll(map.values(), enough);
                    case Optional<?> optional when optional.isPresent() -> units(optional.get(), enough);
                    default -> 0L;
                };
    }

    private static long unitsOfAll(Collection<?> values, long enough) {
        long sum = 0;
        for (Object value : values) {
            if (sum > enough) {
                break;
            }
            sum += units(value, enough - sum);
        }
        return sum;
    }
}
