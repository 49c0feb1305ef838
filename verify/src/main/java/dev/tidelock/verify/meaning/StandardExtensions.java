package dev.tidelock.verify.meaning;

import static dev.cel.runtime.CelFunctionBinding.fromOverloads;

import com.google.common.collect.Lists;
import com.google.common.primitives.UnsignedLong;
import dev.cel.bundle.CelBuilder;
import dev.cel.common.values.CelByteString;
import dev.cel.extensions.CelExtensions;
import dev.cel.extensions.CelListsExtensions;
import dev.cel.extensions.CelMathExtensions;
import dev.cel.extensions.CelStringExtensions;
import dev.cel.runtime.CelFunctionBinding;
import dev.tidelock.model.Decimal;
import dev.tidelock.model.LongNumbers;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** What CEL's extensions mean, where the library says otherwise. */
final class StandardExtensions {
    private static final Map<String, Class<?>> NUMBERS =
            Map.of("int", Long.class, "uint", UnsignedLong.class, "double", Double.class);

    private StandardExtensions() {}

    static CelBuilder applyTo(CelBuilder builder) {
        return builder.addRuntimeLibraries(
                        CelExtensions.optional(),
                        CelExtensions.math(allBut(CelMathExtensions.Function.class, "MAX", "MIN", "ROUND", "TRUNC")),
                        CelExtensions.lists(
                                allBut(CelListsExtensions.Function.class, "DISTINCT", "REVERSE", "SORT", "SORT_BY")),
                        CelExtensions.strings(
                                allBut(CelStringExtensions.Function.class, "INDEX_OF", "JOIN", "REVERSE")))
                .addFunctionBindings(extreme("max", 1))
                .addFunctionBindings(extreme("min", -1))
                .addFunctionBindings(rounding("round", RoundingMode.HALF_UP))
                .addFunctionBindings(rounding("trunc", RoundingMode.DOWN))
                .addFunctionBindings(fromOverloads(
                        "reverse",
                        CelFunctionBinding.from("list_reverse", List.class, list -> Lists.reverse((List<?>) list)),
                        CelFunctionBinding.from(
                                "string_reverse",
                                String.class,
                                text -> new StringBuilder(text).reverse().toString())))
                .addFunctionBindings(fromOverloads(
                        "distinct", CelFunctionBinding.from("list_distinct", List.class, StandardExtensions::distinct)))
                .addFunctionBindings(fromOverloads(
                        "sort", CelFunctionBinding.from("list_sort", List.class, list -> sorted(list, list))))
                .addFunctionBindings(fromOverloads(
                        "@sortByAssociatedKeys",
                        CelFunctionBinding.from(
                                "list_sortByAssociatedKeys", List.class, List.class, StandardExtensions::sorted)))
                .addFunctionBindings(fromOverloads(
                        "join",
                        CelFunctionBinding.from("list_join", List.class, list -> joined(list, "")),
                        CelFunctionBinding.from(
                                "list_join_string", List.class, String.class, StandardExtensions::joined)))
                .addFunctionBindings(fromOverloads(
                        "indexOf",
                        CelFunctionBinding.from(
                                "string_index_of_string",
                                String.class,
                                String.class,
                                (text, sought) -> indexOf(text, sought, 0)),
                        CelFunctionBinding.from(
                                "string_index_of_string_int",
                                List.of(String.class, String.class, Long.class),
                                all -> indexOf((String) all[0], (String) all[1], (Long) all[2]))));
    }

    private static <E extends Enum<E>> Set<E> allBut(Class<E> functions, String... names) {
        Set<E> rest = EnumSet.allOf(functions);
        Arrays.stream(names).forEach(name -> rest.remove(Enum.valueOf(functions, name)));
        return rest;
    }

    private static Set<CelFunctionBinding> rounding(String name, RoundingMode mode) {
        return fromOverloads(
                "math." + name,
                CelFunctionBinding.from(
                        "math_" + name + "_double",
                        Double.class,
                        real -> Double.isFinite(real)
                                ? new BigDecimal(real).setScale(0, mode).doubleValue()
                                : real));
    }

    private static Set<CelFunctionBinding> extreme(String name, int sign) {
        String id = "math_@" + name + "_";
        List<CelFunctionBinding> overloads = new ArrayList<>();
        overloads.add(CelFunctionBinding.from(id + "list_dyn", List.class, list -> furthest(list, sign)));
        NUMBERS.forEach((first, left) -> {
            overloads.add(CelFunctionBinding.from(id + first, left, only -> only));
            NUMBERS.forEach((second, right) -> overloads.add(CelFunctionBinding.from(
                    id + first + "_" + second, left, right, (a, b) -> furthest(List.of(a, b), sign))));
        });
        return fromOverloads("math.@" + name, overloads);
    }

    private static Object furthest(List<?> list, int sign) {
        return Collections.max(list, (left, right) -> sign * compare(left, right));
    }

    private static List<?> distinct(List<?> list) {
        Map<Object, Object> firsts = new LinkedHashMap<>();
        list.forEach(element -> firsts.putIfAbsent(Standard.canonical(element), element));
        return List.copyOf(firsts.values());
    }

    private static List<?> sorted(List<?> list, List<?> keys) {
        return IntStream.range(0, list.size())
                .boxed()
                .sorted((left, right) -> compare(keys.get(left), keys.get(right)))
                .map(list::get)
                .toList();
    }

    private static int compare(Object left, Object right) {
        return switch (Standard.canonical(left)) {
            case Decimal one when Standard.canonical(right) instanceof Decimal other -> one.compareTo(other);
            case String one ->
                Arrays.compare(
                        one.codePoints().toArray(),
                        ((String) right).codePoints().toArray());
            case CelByteString one -> Arrays.compareUnsigned(one.toByteArray(), ((CelByteString) right).toByteArray());
            case Boolean one -> one.compareTo((Boolean) right);
            case Instant one -> one.compareTo((Instant) right);
            case Duration one -> one.compareTo((Duration) right);
            default -> Double.compare(((Number) left).doubleValue(), ((Number) right).doubleValue());
        };
    }

    private static String joined(List<?> list, String separator) {
        if (!list.stream()
                .allMatch(each -> each instanceof String
                        || each instanceof Number
                        || each instanceof Boolean
                        || each instanceof Instant)) {
            throw new IllegalArgumentException("an element has no text");
        }
        return String.join(
                separator,
                Lists.transform(
                        list, each -> each instanceof Double real ? LongNumbers.text(real) : String.valueOf(each)));
    }

    private static long indexOf(String text, String sought, long offset) {
        if (sought.isEmpty()) {
            return offset;
        }
        String rest = text.substring(text.offsetByCodePoints(0, Math.toIntExact(offset)));
        return rest.contains(sought) ? offset + rest.codePointCount(0, rest.indexOf(sought)) : -1;
    }
}
