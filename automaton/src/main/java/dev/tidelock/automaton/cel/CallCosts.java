package dev.tidelock.automaton.cel;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.cel.common.ast.CelConstant;
import dev.cel.common.ast.CelExpr;
import dev.cel.common.values.CelByteString;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    /** The shortest text takes the memory of two numbers. */
    private static final int UNITS_PER_PIECE = 2;

    /** The digits of the largest double. */
    private static final int UNITS_PER_CLAUSE = 80;

    private static final Pattern CLAUSE = Pattern.compile("%(?:\\.0*(\\d{1,9}))?");

    /** By function. A method's receiver is its first operand. */
    private static final Map<String, ToLongFunction<List<Object>>> PRICES = Map.ofEntries(
            Map.entry("contains", CallCosts::search),
            Map.entry("indexOf", CallCosts::search),
            Map.entry("lastIndexOf", CallCosts::search),
            Map.entry("split", CallCosts::split),
            Map.entry("duration", CallCosts::duration),
            Map.entry("matches", CallCosts::match),
            Map.entry("replace", CallCosts::replace),
            Map.entry("join", CallCosts::join),
            Map.entry("format", CallCosts::format),
            Map.entry("flatten", CallCosts::flatten),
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
        return 2 * search(operands) + places(operands) * text(operands, 2).length() / CHARACTERS_PER_UNIT;
    }

    private static long split(List<Object> operands) {
        long most = operands.size() > 2 && whole(operands.get(2)) >= 0 ? whole(operands.get(2)) : Long.MAX_VALUE;
        return search(operands) + Math.min(most, places(operands)) * UNITS_PER_PIECE;
    }

    /** How often the second text is in the first, unless that costs too much to find out. */
    private static long places(List<Object> operands) {
        String text = text(operands, 0);
        String sought = text(operands, 1);
        if (sought.isEmpty() || search(operands) > Meter.MAX_COST) {
            return text.length() + 1L;
        }
        long places = 0;
        for (int at = text.indexOf(sought); at >= 0; at = text.indexOf(sought, at + sought.length())) {
            places++;
        }
        return places;
    }

    private static long join(List<Object> operands) {
        return (long) list(operands).size() * text(operands, 1).length() / CHARACTERS_PER_UNIT;
    }

    private static long format(List<Object> operands) {
        return CLAUSE.matcher(text(operands, 0))
                        .results()
                        .mapToLong(clause ->
                                UNITS_PER_CLAUSE + (clause.group(1) == null ? 0 : Long.parseLong(clause.group(1))))
                        .sum()
                + written(operands.getLast(), -1, Meter.MAX_COST);
    }

    /** What is inside lists and maps is copied once for each of them when it becomes text. It stops counting past {@code enough}. */
    private static long written(Object value, int levels, long enough) {
        Iterable<?> parts = switch (value) {
            case Collection<?> list -> list;
            case Map<?, ?> map -> Iterables.concat(map.keySet(), map.values());
            case Optional<?> optional -> optional.stream().toList();
            default -> null;
        };
        long sum = Math.max(0, levels) * (parts == null ? textUnits(value) : 1);
        for (var each = (parts == null ? List.of() : parts).iterator(); sum <= enough && each.hasNext(); ) {
            sum += written(each.next(), levels + 1, enough - sum);
        }
        return sum;
    }

    /** A double is written with all its digits. */
    private static long textUnits(Object scalar) {
        return switch (scalar) {
            case Double real
            when real != 0 ->
                UNITS_PER_ELEMENT + (long) UNITS_PER_CLAUSE * Math.abs(Math.getExponent(real)) / Double.MAX_EXPONENT;
            case String _, CelByteString _ -> Meter.units(scalar, Meter.MAX_COST);
            default -> UNITS_PER_ELEMENT;
        };
    }

    /** Each element is copied once for each list that it leaves. */
    private static long flatten(List<Object> operands) {
        return lifted(list(operands), 0, operands.size() > 1 ? whole(operands.get(1)) : 1, Meter.MAX_COST);
    }

    private static long lifted(Collection<?> list, int level, long depth, long enough) {
        long sum = (long) level * list.size();
        for (var each = list.iterator(); level < depth && sum <= enough && each.hasNext(); ) {
            if (each.next() instanceof Collection<?> inner) {
                sum += lifted(inner, level + 1, depth, enough - sum);
            }
        }
        return sum;
    }

    private static long range(List<Object> operands) {
        return Math.clamp(whole(operands.getFirst()), 0, Meter.MAX_COST) * UNITS_PER_ELEMENT;
    }

    private static long whole(Object operand) {
        return switch (operand) {
            case Long computed -> computed;
            case CelConstant constant when constant.getKind() == CelConstant.Kind.INT64_VALUE -> constant.int64Value();
            default -> 0;
        };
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
