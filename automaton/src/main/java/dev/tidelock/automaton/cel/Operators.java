package dev.tidelock.automaton.cel;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.UnsignedLong;
import dev.cel.bundle.CelBuilder;
import dev.cel.common.exceptions.CelNumericOverflowException;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelStandardFunctions;
import dev.tidelock.model.LongNumbers;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the library's operators where it departs from CEL. Across types it rounds large ints, puts -0.0 below 0 and
 * NaN above everything. It orders texts by UTF-16 unit, and reads Java's suffixes as part of a number.
 */
@SuppressWarnings("Immutable") // The predicates that the operators close over have no state.
final class Operators {
    private static final long EXACT_IN_DOUBLE = 1L << 53;
    private static final Pattern JAVA_SUFFIX = Pattern.compile("[dDfF][\\x00- ]*\\z");

    private final List<CelFunctionBinding> bindings = new ArrayList<>();

    private Operators() {
        replaceOrder("_<_", "less", sign -> sign < 0);
        replaceOrder("_<=_", "less_equals", sign -> sign <= 0);
        replaceOrder("_>_", "greater", sign -> sign > 0);
        replaceOrder("_>=_", "greater_equals", sign -> sign >= 0);
        replace("_==_", CelFunctionBinding.from("equals", Object.class, Object.class, Operators::equal));
        replace("_!=_", CelFunctionBinding.from("not_equals", Object.class, Object.class, (a, b) -> !equal(a, b)));
        replace(
                "@in",
                CelFunctionBinding.from("in_list", Object.class, List.class, Operators::isIn),
                CelFunctionBinding.from("in_map", Object.class, Map.class, (key, map) -> at(map, key) != null));
        replace(
                "double",
                CelFunctionBinding.from("string_to_double", String.class, Operators::parse),
                CelFunctionBinding.from("double_to_double", Double.class, real -> real));
        replace(
                "string",
                CelFunctionBinding.from("double_to_string", Double.class, LongNumbers::text),
                CelFunctionBinding.from("string_to_string", String.class, text -> text));
        replace(
                "int",
                CelFunctionBinding.from("double_to_int64", Double.class, Operators::toInt),
                CelFunctionBinding.from("int64_to_int64", Long.class, whole -> whole));
        replace(
                "uint",
                CelFunctionBinding.from("double_to_uint64", Double.class, Operators::toUint),
                CelFunctionBinding.from("uint64_to_uint64", UnsignedLong.class, whole -> whole));
        // Each extension claims the name, so a list whose type was not known would be given to the one for strings.
        replace(
                "reverse",
                CelFunctionBinding.from(
                        "string_reverse",
                        String.class,
                        text -> new StringBuilder(text).reverse().toString()),
                CelFunctionBinding.from("list_reverse", List.class, list -> List.copyOf(((List<?>) list).reversed())));
    }

    static CelBuilder install(CelBuilder builder) {
        List<CelFunctionBinding> own = new Operators().bindings;
        Set<String> replaced =
                own.stream().map(CelFunctionBinding::getOverloadId).collect(Collectors.toSet());
        return Extensions.install(builder)
                .setStandardFunctions(CelStandardFunctions.newBuilder()
                        .filterFunctions((_, overload) ->
                                !replaced.contains(overload.toString().toLowerCase(Locale.ROOT)))
                        .build())
                .addFunctionBindings(own);
    }

    /** Whether two numbers of any types are the same point on the line. */
    static boolean sameNumber(Number left, Number right) {
        return ordered(left, right, sign -> sign == 0);
    }

    /** The library merges these with its own overloads only if there are several of each, or none of its own. */
    private void replace(String function, CelFunctionBinding... overloads) {
        bindings.addAll(CelFunctionBinding.fromOverloads(function, overloads));
    }

    private void replaceOrder(String function, String id, IntPredicate accepts) {
        replace(
                function,
                numbers(id + "_int64_double", Long.class, Double.class, accepts),
                numbers(id + "_double_int64", Double.class, Long.class, accepts),
                numbers(id + "_int64_uint64", Long.class, UnsignedLong.class, accepts),
                numbers(id + "_uint64_int64", UnsignedLong.class, Long.class, accepts),
                numbers(id + "_uint64_double", UnsignedLong.class, Double.class, accepts),
                numbers(id + "_double_uint64", Double.class, UnsignedLong.class, accepts),
                numbers(id + "_double", Double.class, Double.class, accepts),
                CelFunctionBinding.from(
                        id + "_string", String.class, String.class, (a, b) -> accepts.test(byCodePoint(a, b))));
    }

    private static <L extends Number, R extends Number> CelFunctionBinding numbers(
            String id, Class<L> left, Class<R> right, IntPredicate accepts) {
        return CelFunctionBinding.from(id, left, right, (a, b) -> ordered(a, b, accepts));
    }

    private static boolean ordered(Number left, Number right, IntPredicate accepts) {
        double one = left.doubleValue();
        double other = right.doubleValue();
        if (one != other) {
            return !Double.isNaN(one) && !Double.isNaN(other) && accepts.test(one < other ? -1 : 1);
        }
        if (left instanceof Double real && right instanceof Double otherReal) {
            return accepts.test(LongNumbers.compareAlike(real, otherReal));
        }
        return accepts.test(
                mayBeRounded(left) || mayBeRounded(right)
                        ? requireNonNull(LongNumbers.value(left)).compareTo(requireNonNull(LongNumbers.value(right)))
                        : 0);
    }

    /** Whether its double may stand for other numbers too. */
    static boolean mayBeRounded(Number number) {
        return Math.abs(number.doubleValue()) >= EXACT_IN_DOUBLE
                || (number instanceof Double real && LongNumbers.keptText(real) != null);
    }

    /** A total order, with NaN last. */
    static int compareNumbers(Number left, Number right) {
        if (Double.isNaN(left.doubleValue()) || Double.isNaN(right.doubleValue())) {
            return Double.compare(left.doubleValue(), right.doubleValue());
        }
        return sameNumber(left, right) ? 0 : ordered(left, right, sign -> sign < 0) ? -1 : 1;
    }

    static int byCodePoint(String left, String right) {
        for (int i = 0; i < left.length() && i < right.length(); i++) {
            if (left.charAt(i) != right.charAt(i)) {
                return Integer.compare(left.codePointAt(i), right.codePointAt(i));
            }
        }
        return Integer.compare(left.length(), right.length());
    }

    private static boolean isIn(Object sought, List<?> list) {
        return list.stream().anyMatch(element -> equal(sought, element));
    }

    static boolean equal(Object left, @Nullable Object right) {
        return switch (left) {
            case Number number -> right instanceof Number other && sameNumber(number, other);
            case List<?> list -> {
                if (!(right instanceof List<?> other) || list.size() != other.size()) {
                    yield false;
                }
                var others = other.iterator();
                yield list.stream().allMatch(element -> equal(element, others.next()));
            }
            case Map<?, ?> map ->
                right instanceof Map<?, ?> other
                        && map.size() == other.size()
                        && map.keySet().stream().allMatch(key -> sameAt(key, map, other));
            case Optional<?> optional
            when optional.isPresent() ->
                right instanceof Optional<?> other && equal(optional.get(), other.orElse(null));
            default -> left.equals(right);
        };
    }

    private static boolean sameAt(Object key, Map<?, ?> left, Map<?, ?> right) {
        Object content = at(left, key);
        return content != null && equal(content, at(right, key));
    }

    /** Numbers of one value are the same key. */
    private static @Nullable Object at(Map<?, ?> map, Object key) {
        return key instanceof Number
                ? map.keySet().stream()
                        .filter(other -> equal(key, other))
                        .findFirst()
                        .map(map::get)
                        .orElse(null)
                : map.get(key);
    }

    private static long toInt(Double number) {
        if (!Double.isFinite(number) || LongNumbers.whole(number).abs().bitLength() >= Long.SIZE) {
            throw new CelNumericOverflowException("double is out of range for int");
        }
        return LongNumbers.whole(number).longValue();
    }

    private static UnsignedLong toUint(Double number) {
        if (!Double.isFinite(number) || number < 0 || LongNumbers.whole(number).bitLength() > Long.SIZE) {
            throw new CelNumericOverflowException("double out of uint range");
        }
        return UnsignedLong.valueOf(LongNumbers.whole(number));
    }

    private static Double parse(String text) {
        if (JAVA_SUFFIX.matcher(text).find()) {
            throw new NumberFormatException("'" + text + "' is not a number");
        }
        return LongNumbers.of(text.trim(), Double.parseDouble(text));
    }
}
