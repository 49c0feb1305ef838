package dev.tidelock.automaton.cel;

import com.google.common.base.Equivalence;
import com.google.common.primitives.UnsignedLong;
import dev.cel.bundle.CelBuilder;
import dev.cel.common.values.CelByteString;
import dev.cel.extensions.CelExtensions;
import dev.cel.extensions.CelListsExtensions;
import dev.cel.extensions.CelMathExtensions;
import dev.cel.extensions.CelStringExtensions;
import dev.cel.runtime.CelFunctionBinding;
import dev.tidelock.model.LongNumbers;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/** The library's extensions, with replacements for functions that depart from CEL or from the equality and order of {@link Operators}. */
@SuppressWarnings("Immutable") // The orders that the functions close over have no state.
final class Extensions {
    private static final Map<String, Class<? extends Number>> NUMBERS =
            Map.of("_int", Long.class, "_uint", UnsignedLong.class, "_double", Double.class);

    private static final Equivalence<Object> EQUALITY = new Equivalence<>() {
        @Override
        protected boolean doEquivalent(Object left, Object right) {
            return Operators.equal(left, right);
        }

        @Override
        protected int doHash(Object value) {
            return switch (value) {
                case Number number when Operators.mayBeRounded(number) -> Objects.hashCode(LongNumbers.value(number));
                case Number number -> Double.hashCode(number.doubleValue() + 0.0);
                case List<?> list -> list.stream().mapToInt(this::hash).reduce(1, (sum, next) -> 31 * sum + next);
                case Map<?, ?> map -> map.values().stream().mapToInt(this::hash).sum();
                case Optional<?> optional -> hash(optional.orElse(null));
                default -> value.hashCode();
            };
        }
    };

    private Extensions() {}

    static CelBuilder install(CelBuilder builder) {
        return builder.addRuntimeLibraries(
                        CelExtensions.strings(EnumSet.complementOf(EnumSet.of(
                                CelStringExtensions.Function.REVERSE,
                                CelStringExtensions.Function.INDEX_OF,
                                CelStringExtensions.Function.JOIN))),
                        CelExtensions.lists(EnumSet.complementOf(EnumSet.of(
                                CelListsExtensions.Function.REVERSE,
                                CelListsExtensions.Function.DISTINCT,
                                CelListsExtensions.Function.SORT,
                                CelListsExtensions.Function.SORT_BY))),
                        CelExtensions.math(EnumSet.complementOf(EnumSet.of(
                                CelMathExtensions.Function.TRUNC,
                                CelMathExtensions.Function.ROUND,
                                CelMathExtensions.Function.MAX,
                                CelMathExtensions.Function.MIN))),
                        CelExtensions.optional())
                .addFunctionBindings(CelFunctionBinding.fromOverloads(
                        "indexOf",
                        CelFunctionBinding.from(
                                "string_index_of_string",
                                String.class,
                                String.class,
                                (text, sought) -> indexOf(text, sought, 0)),
                        CelFunctionBinding.from(
                                "string_index_of_string_int",
                                List.of(String.class, String.class, Long.class),
                                all -> indexOf((String) all[0], (String) all[1], (Long) all[2]))))
                .addFunctionBindings(CelFunctionBinding.fromOverloads(
                        "sort", CelFunctionBinding.from("list_sort", List.class, list -> sorted(list, list))))
                .addFunctionBindings(CelFunctionBinding.fromOverloads(
                        "@sortByAssociatedKeys",
                        CelFunctionBinding.from(
                                "list_sortByAssociatedKeys", List.class, List.class, Extensions::sorted)))
                .addFunctionBindings(CelFunctionBinding.fromOverloads(
                        "math.trunc", CelFunctionBinding.from("math_trunc_double", Double.class, Extensions::truncate)))
                .addFunctionBindings(CelFunctionBinding.fromOverloads(
                        "math.round", CelFunctionBinding.from("math_round_double", Double.class, Extensions::round)))
                .addFunctionBindings(extreme("max", Extensions::compare))
                .addFunctionBindings(extreme("min", Collections.reverseOrder(Extensions::compare)))
                .addFunctionBindings(CelFunctionBinding.fromOverloads(
                        "distinct", CelFunctionBinding.from("list_distinct", List.class, Extensions::distinct)))
                .addFunctionBindings(CelFunctionBinding.fromOverloads(
                        "join",
                        CelFunctionBinding.from("list_join", List.class, list -> join(list, "")),
                        CelFunctionBinding.from("list_join_string", List.class, String.class, Extensions::join)));
    }

    /** All overloads of the function that gives the last number in this order. */
    private static Set<CelFunctionBinding> extreme(String name, Comparator<Object> order) {
        String id = "math_@" + name;
        BinaryOperator<Number> last = BinaryOperator.maxBy(order);
        List<CelFunctionBinding> overloads = new ArrayList<>();
        NUMBERS.forEach((leftName, left) -> {
            overloads.add(CelFunctionBinding.from(id + leftName, left, number -> number));
            NUMBERS.forEach((rightName, right) ->
                    overloads.add(CelFunctionBinding.from(id + leftName + rightName, left, right, last::apply)));
        });
        overloads.add(CelFunctionBinding.from(
                id + "_list_dyn",
                List.class,
                list -> ((List<?>) list)
                        .stream()
                                .max(order)
                                .orElseThrow(() -> new IllegalArgumentException("The list must not be empty"))));
        return CelFunctionBinding.fromOverloads("math.@" + name, overloads);
    }

    private static List<?> distinct(List<?> list) {
        Set<Equivalence.Wrapper<Object>> seen = new HashSet<>();
        return list.stream().filter(element -> seen.add(EQUALITY.wrap(element))).toList();
    }

    private static String join(List<?> list, String separator) {
        var text = new StringJoiner(separator);
        for (Object element : list) {
            switch (element) {
                case Double real -> text.add(LongNumbers.text(real));
                case String _, Number _, Boolean _, Instant _ -> text.add(element.toString());
                default -> throw new IllegalArgumentException("List elements must be strings");
            }
        }
        return text.toString();
    }

    /** Counts in code points. */
    private static long indexOf(String text, String sought, long offset) {
        if (sought.isEmpty()) {
            return offset;
        }
        if (offset < 0 || offset > text.codePointCount(0, text.length())) {
            throw new IllegalArgumentException("Offset out of range: " + offset);
        }
        int found = text.indexOf(sought, text.offsetByCodePoints(0, (int) offset));
        return found < 0 ? -1 : text.codePointCount(0, found);
    }

    private static double truncate(double real) {
        return (real < 0 ? Math.ceil(real) : Math.floor(real)) + 0.0;
    }

    /** Ties go away from zero. */
    private static double round(double real) {
        double whole = truncate(real);
        return Math.abs(real - whole) >= 0.5 ? whole + Math.signum(real) : whole;
    }

    private static List<?> sorted(List<?> list, List<?> keyList) {
        Object[] elements = list.toArray();
        Object[] keys = keyList.toArray();
        return IntStream.range(0, keys.length)
                .boxed()
                .sorted((left, right) -> compare(keys[left], keys[right]))
                .map(index -> elements[index])
                .toList();
    }

    private static int compare(Object left, Object right) {
        return switch (left) {
            case Number one when right instanceof Number other -> Operators.compareNumbers(one, other);
            case String one when right instanceof String other -> Operators.byCodePoint(one, other);
            case Boolean one when right instanceof Boolean other -> one.compareTo(other);
            case Instant one when right instanceof Instant other -> one.compareTo(other);
            case Duration one when right instanceof Duration other -> one.compareTo(other);
            case CelByteString one
            when right instanceof CelByteString other -> Arrays.compareUnsigned(one.toByteArray(), other.toByteArray());
            default -> throw new IllegalArgumentException("List elements must be comparable");
        };
    }
}
