package dev.tidelock.verify.meaning;

import com.google.common.primitives.UnsignedLong;
import dev.cel.bundle.CelBuilder;
import dev.cel.common.ast.CelExpr;
import dev.cel.compiler.CelCompilerLibrary;
import dev.cel.extensions.CelExtensions;
import dev.cel.parser.CelMacro;
import dev.cel.parser.CelParserBuilder;
import dev.cel.parser.CelStandardMacro;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelStandardFunctions;
import dev.tidelock.model.Decimal;
import dev.tidelock.model.LongNumbers;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** What CEL's standard says, where the library says otherwise: numbers lie on one line, and texts are code points. */
@SuppressWarnings("Immutable") // The sets that the operators close over are unmodifiable.
final class Standard implements CelCompilerLibrary {
    /** Of a number beyond every one that can be written. */
    private static final BigInteger INFINITE_EXPONENT = BigInteger.TEN.pow(2000);

    private final Set<String> replaced = new HashSet<>();
    private final List<CelFunctionBinding> bindings = new ArrayList<>();

    private Standard() {
        order("_<_", "less", Set.of(-1));
        order("_<=_", "less_equals", Set.of(-1, 0));
        order("_>_", "greater", Set.of(1));
        order("_>=_", "greater_equals", Set.of(0, 1));
        replace("_==_", List.of(CelFunctionBinding.from("equals", Object.class, Object.class, Standard::equal)));
        replace(
                "_!=_",
                List.of(CelFunctionBinding.from("not_equals", Object.class, Object.class, (a, b) -> !equal(a, b))));
        replace(
                "@in",
                List.of(
                        CelFunctionBinding.from("in_list", Object.class, List.class, Standard::isIn),
                        CelFunctionBinding.from("in_map", Object.class, Map.class, Standard::isKey)));
        replace(
                "double",
                List.of(
                        CelFunctionBinding.from("string_to_double", String.class, Standard::number),
                        CelFunctionBinding.from("double_to_double", Double.class, real -> real)));
        convert("string", "string", String.class, LongNumbers::text);
        // No double becomes the least int.
        convert(
                "int",
                "int64",
                Long.class,
                real -> (real < 0 ? -1 : 1) * LongNumbers.whole(real).abs().longValueExact());
        convert(
                "uint",
                "uint64",
                UnsignedLong.class,
                real -> UnsignedLong.valueOf(real < 0 ? BigInteger.ONE.negate() : LongNumbers.whole(real)));
    }

    private <T> void convert(String function, String id, Class<T> type, Function<Double, T> fromDouble) {
        replace(
                function,
                List.of(
                        CelFunctionBinding.from("double_to_" + id, Double.class, fromDouble::apply),
                        CelFunctionBinding.from(id + "_to_" + id, type, same -> same)));
    }

    static CelBuilder applyTo(CelBuilder builder) {
        Standard standard = new Standard();
        return StandardExtensions.applyTo(builder)
                .addCompilerLibraries(
                        CelExtensions.strings(),
                        CelExtensions.math(),
                        CelExtensions.lists(),
                        CelExtensions.optional(),
                        standard)
                .addFunctionBindings(standard.bindings)
                .setStandardFunctions(CelStandardFunctions.newBuilder()
                        .filterFunctions((_, overload) ->
                                !standard.replaced.contains(overload.toString().toLowerCase(Locale.ROOT)))
                        .build());
    }

    @Override
    public void setParserOptions(CelParserBuilder parser) {
        CelStandardMacro.STANDARD_MACROS.forEach(macro -> parser.addMacros(overAnyRange(macro.getDefinition())));
        CelExtensions.lists().macros().forEach(macro -> parser.addMacros(overAnyRange(macro)));
        CelExtensions.optional().macros().forEach(macro -> parser.addMacros(overAnyOptional(macro)));
    }

    /** Its range becomes {@code true ? range : optional.of(dyn(0))}. */
    private static CelMacro overAnyOptional(CelMacro macro) {
        return CelMacro.newReceiverMacro(macro.getFunction(), macro.getArgumentCount(), (nodes, range, rest) -> {
            CelExpr other = nodes.newGlobalCall("optional.of", nodes.newGlobalCall("dyn", nodes.newIntLiteral(0)));
            return macro.getExpander()
                    .expandMacro(nodes, nodes.newGlobalCall("_?_:_", nodes.newBoolLiteral(true), range, other), rest);
        });
    }

    /** With typed variables, the type check can take exponential time. */
    private static CelMacro overAnyRange(CelMacro macro) {
        if (!macro.isReceiverStyle()) {
            return macro;
        }
        return CelMacro.newReceiverMacro(
                macro.getFunction(),
                macro.getArgumentCount(),
                (nodes, range, rest) ->
                        macro.getExpander().expandMacro(nodes, nodes.newGlobalCall("dyn", range), rest));
    }

    private void replace(String function, List<CelFunctionBinding> overloads) {
        overloads.forEach(overload -> replaced.add(overload.getOverloadId()));
        bindings.addAll(CelFunctionBinding.fromOverloads(function, overloads));
    }

    private void order(String function, String id, Set<Integer> signs) {
        replace(
                function,
                List.of(
                        mixed(id + "_int64_double", Long.class, Double.class, signs),
                        mixed(id + "_double_int64", Double.class, Long.class, signs),
                        mixed(id + "_int64_uint64", Long.class, UnsignedLong.class, signs),
                        mixed(id + "_uint64_int64", UnsignedLong.class, Long.class, signs),
                        mixed(id + "_uint64_double", UnsignedLong.class, Double.class, signs),
                        mixed(id + "_double_uint64", Double.class, UnsignedLong.class, signs),
                        mixed(id + "_double", Double.class, Double.class, signs),
                        CelFunctionBinding.from(
                                id + "_string",
                                String.class,
                                String.class,
                                (a, b) -> signs.contains(Integer.signum(Arrays.compare(
                                        a.codePoints().toArray(), b.codePoints().toArray()))))));
    }

    private static CelFunctionBinding mixed(String id, Class<?> left, Class<?> right, Set<Integer> signs) {
        return CelFunctionBinding.from(
                id,
                left,
                right,
                (a, b) -> canonical(a) instanceof Decimal one
                        && canonical(b) instanceof Decimal other
                        && signs.contains(one.compareTo(other)));
    }

    private static boolean isIn(Object sought, Collection<?> all) {
        Object form = canonical(sought);
        return all.stream().map(Standard::canonical).anyMatch(form::equals);
    }

    private static boolean isKey(Object sought, Map<?, ?> map) {
        return isIn(sought, map.keySet());
    }

    static boolean equal(Object left, Object right) {
        return canonical(left).equals(canonical(right));
    }

    /** A form in which Java's equality is CEL's. NaN equals nothing. */
    static Object canonical(Object value) {
        return switch (value) {
            case Double real when real.isNaN() -> new Object();
            case Number number ->
                Objects.requireNonNullElseGet(
                        LongNumbers.value(number),
                        () -> new Decimal(number.doubleValue() > 0 ? 1 : -1, "1", INFINITE_EXPONENT));
            case List<?> list -> list.stream().map(Standard::canonical).toList();
            case Optional<?> optional -> optional.map(Standard::canonical);
            case Map<?, ?> map -> {
                Map<Object, Object> form = new HashMap<>();
                map.forEach((key, content) -> form.put(canonical(key), canonical(content)));
                yield form;
            }
            default -> value;
        };
    }

    private static Double number(String text) {
        String lower = text.trim().toLowerCase(Locale.ROOT);
        if (lower.endsWith("d") || lower.endsWith("f")) {
            throw new NumberFormatException(text + " is not a number");
        }
        return LongNumbers.of(text.trim(), Double.parseDouble(text));
    }
}
