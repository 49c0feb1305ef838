package dev.tidelock.automaton.cel;

import static java.util.Objects.requireNonNull;

import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;

/**
 * Prices the functions that can cost far more than the size of their operands. A {@link Meter} charges such a call before it
 * begins, since the library cannot be stopped within one.
 */
final class CallCosts {
    static final int CHARACTERS_PER_UNIT = 4;

    private static final int COMPARISONS_PER_UNIT = 256;
    private static final int ELEMENT_COMPARISONS_PER_UNIT = 64;
    private static final int REGEX_STEPS_PER_UNIT = 16;
    private static final int UNITS_PER_COMPILED_CHARACTER = 64;
    private static final int UNITS_PER_ELEMENT = 8;

    /** The digits of the largest double. */
    private static final int UNITS_PER_CLAUSE = 80;

    private static final Pattern CLAUSE = Pattern.compile("%(?:\\.0*(\\d{1,9}))?");

    /** By function. A method's receiver is its first operand. */
    private static final Map<String, ToLongFunction<List<Object>>> PRICES = Map.ofEntries(
            Map.entry("contains", CallCosts::search),
            Map.entry("indexOf", CallCosts::search),
            Map.entry("lastIndexOf", CallCosts::search),
            Map.entry("split", CallCosts::search),
            Map.entry("duration", CallCosts::duration),
            Map.entry("matches", CallCosts::match),
            Map.entry("replace", CallCosts::replace),
            Map.entry("join", CallCosts::join),
            Map.entry("format", CallCosts::format),
            Map.entry("lists.range", CallCosts::range),
            Map.entry("sort", operands -> (long) list(operands).size() * UNITS_PER_ELEMENT),
            Map.entry("distinct", CallCosts::distinct));

    private CallCosts() {}

    static boolean isPriced(String function) {
        return PRICES.containsKey(function);
    }

    /** An operand of the wrong type costs nothing, since the call fails on it. */
    static long of(CelExpr.CelCall call, Function<CelExpr, Object> computed) {
        List<Object> operands = Reads.operands(call).stream()
                .map(operand -> operand.getKind() == CelExpr.ExprKind.Kind.CONSTANT
                        ? operand.constant()
                        : computed.apply(operand))
                .toList();
        return requireNonNull(PRICES.get(call.function())).applyAsLong(operands);
    }

    private static long search(List<Object> operands) {
        return (long) text(operands, 0).length() * text(operands, 1).length() / COMPARISONS_PER_UNIT;
    }

    /** Its parser copies the rest of the text at each part, which costs like searching the text for itself. */
    private static long duration(List<Object> operands) {
        return search(List.of(operands.getFirst(), operands.getFirst()));
    }

    private static long match(List<Object> operands) {
        String regex = text(operands, 1);
        if (Regexes.problem(regex) != null) {
            return Meter.MAX_COST;
        }
        long instructions =
                Math.min(Expressions.MAX_REGEX_INSTRUCTIONS, regex.contains("{") ? Integer.MAX_VALUE : regex.length());
        // Only a constant pattern is compiled just once.
        long compiling = operands.get(1) instanceof CelConstant
                ? 0
                : Regexes.unrolledCharacters(regex) + (long) regex.length() * UNITS_PER_COMPILED_CHARACTER;
        return compiling + text(operands, 0).length() * instructions / REGEX_STEPS_PER_UNIT;
    }

    private static long replace(List<Object> operands) {
        long searching = 2 * search(operands);
        if (searching > Meter.MAX_COST) {
            return searching;
        }
        String text = text(operands, 0);
        String sought = text(operands, 1);
        long places = sought.isEmpty()
                ? text.length() + 1
                : (text.length() - text.replace(sought, "").length()) / sought.length();
        return searching + places * text(operands, 2).length() / CHARACTERS_PER_UNIT;
    }

    private static long join(List<Object> operands) {
        return (long) list(operands).size() * text(operands, 1).length() / CHARACTERS_PER_UNIT;
    }

    private static long format(List<Object> operands) {
        return CLAUSE.matcher(text(operands, 0))
                .results()
                .mapToLong(clause -> UNITS_PER_CLAUSE + (clause.group(1) == null ? 0 : Long.parseLong(clause.group(1))))
                .sum();
    }

    private static long range(List<Object> operands) {
        long length = switch (operands.getFirst()) {
            case Long computed -> computed;
            case CelConstant constant when constant.getKind() == CelConstant.Kind.INT64_VALUE -> constant.int64Value();
            default -> 0;
        };
        return Math.clamp(length, 0, Meter.MAX_COST) * UNITS_PER_ELEMENT;
    }

    /** Elements whose hashes collide are each compared with all the others. */
    private static long distinct(List<Object> operands) {
        return list(operands).size() * Meter.units(list(operands), Meter.MAX_COST) / ELEMENT_COMPARISONS_PER_UNIT;
    }

    private static Collection<?> list(List<Object> operands) {
        return operands.getFirst() instanceof Collection<?> list ? list : List.of();
    }

    private static String text(List<Object> operands, int index) {
        return switch (index < operands.size() ? operands.get(index) : "") {
            case String computed -> computed;
            case CelConstant constant
            when constant.getKind() == CelConstant.Kind.STRING_VALUE -> constant.stringValue();
            default -> "";
        };
    }
}
