package dev.tidelock.automaton.cel;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.sun.management.ThreadMXBean;
import dev.cel.checker.CelStandardDeclarations.StandardFunction;
import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelOverloadDecl;
import dev.cel.common.types.CelType;
import dev.cel.extensions.CelExtensions;
import dev.tidelock.automaton.Effort;
import dev.tidelock.automaton.Patience;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Calls every overload that the library declares on awkward operands, and holds what it takes against what it is charged. */
class PricesTest {
    /** A server sets aside 128 MiB for the largest evaluation. */
    private static final long HEAP_BYTES_PER_UNIT = (128 << 20) / Meter.MAX_COST;

    private static final long SPARE_HEAP_BYTES = 2 << 20;

    /** These count garbage too. */
    private static final long BYTES_PER_UNIT = 500;

    private static final long NANOS_PER_UNIT = 3_000;

    /** For loading classes, and for code that is not compiled yet. */
    private static final long SPARE_BYTES = 16 << 20;

    private static final long SPARE_NANOS = 500_000_000;

    private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final Map<String, Object> ITEMS = new HashMap<>();

    private static final List<String> TEXTS = List.of(
            "letters", "nearly", "digits", "spans", "escapes", "clauses", "''", "'a'", "'%s'", "'%x'", "'%d'", "'%f'");
    private static final List<String> LISTS =
            List.of("numbers", "huge", "words", "[letters]", "[digits]", "[huge]", "deepList", "[deepMap, deepMap]");
    private static final List<String> MAPS = List.of("fields", "deepMap", "{deepList: 1}");

    /** How the functions are written that are neither methods nor plain calls. */
    private static final Map<String, String> SPELLINGS = Map.of(
            "@in", "_ in _",
            "__not_strictly_false__", "numbers.all(x, _)",
            "@not_strictly_false", "numbers.all(x, _)",
            "_?._", "_.?a",
            "_in_", "_ in _",
            "math.@max", "math.greatest",
            "math.@min", "math.least",
            "@sortByAssociatedKeys", "_.sortBy(x, x)");

    @BeforeAll
    static void parseItems() throws IOException {
        String words = many(i -> "\"€" + "a".repeat(20) + i * 7919 % 10_007 + '"');
        Map<String, String> texts = Map.ofEntries(
                Map.entry("letters", "\"€" + "a".repeat(200_000) + '"'),
                Map.entry("nearly", '"' + "a".repeat(500) + "b\""),
                Map.entry("digits", '"' + "7".repeat(200_000) + '"'),
                Map.entry("spans", '"' + "1s".repeat(5_000) + '"'),
                Map.entry("escapes", '"' + "\\n🚢".repeat(50_000) + '"'),
                Map.entry("clauses", '"' + "%f".repeat(2_000) + '"'),
                Map.entry("numbers", "[" + many(i -> "" + i * 7919 % 10_007) + "]"),
                Map.entry("huge", "[" + many(i -> 1 + i * 7919 % 7 + (i % 2 == 0 ? "e307" : "e-307")) + "]"),
                Map.entry("words", "[" + words + "]"),
                Map.entry("fields", "{" + many(i -> "\"" + i + "\":1") + "}"),
                Map.entry("deepList", "[".repeat(900) + words + "]".repeat(900)),
                Map.entry("deepMap", "{\"a\":".repeat(900) + "[" + words + "]" + "}".repeat(900)));
        for (var item : texts.entrySet()) {
            ITEMS.put(item.getKey(), Items.tree(Value.json(item.getValue())).root());
        }
    }

    private static String many(IntFunction<String> element) {
        return IntStream.range(0, 9_000).mapToObj(element).collect(joining(","));
    }

    static Stream<Named<CelFunctionDecl>> functions() {
        return Stream.of(
                        Stream.of(StandardFunction.values())
                                .map(StandardFunction::functionDecl)
                                .toList(),
                        CelExtensions.strings().functions(),
                        CelExtensions.math().functions(),
                        CelExtensions.lists().functions(),
                        CelExtensions.optional().functions())
                .flatMap(Collection::stream)
                .map(function -> Named.of(function.name(), function));
    }

    @ParameterizedTest
    @MethodSource("functions")
    void aCallTakesNoMoreThanItPaysFor(CelFunctionDecl function) {
        List<String> calls = function.overloads().stream()
                .flatMap(overload ->
                        Lists.cartesianProduct(Lists.transform(overload.parameterTypes(), PricesTest::operands))
                                .stream()
                                .map(operands -> call(function.name(), overload, operands)))
                .distinct()
                .filter(call -> Expressions.problem(call, variables(call)).isEmpty())
                .toList();
        assertThat(calls).isNotEmpty();

        List<String> excesses = new ArrayList<>();
        calls.forEach(call -> excesses.addAll(LargeStack.call(RuntimeException.class, () -> excess(call))));
        assertThat(excesses).isEmpty();
    }

    private static List<String> operands(CelType type) {
        return switch (type.kind()) {
            case BOOL -> List.of("true");
            case INT -> List.of("-1", "1", "1000", "9223372036854775807");
            case UINT -> List.of("18446744073709551615u");
            case DOUBLE -> List.of("1e308");
            case TIMESTAMP -> List.of("timestamp(0)");
            case DURATION -> List.of("duration('1s')");
            case BYTES -> List.of("bytes(letters)");
            case STRING -> TEXTS;
            case LIST -> LISTS;
            case MAP -> MAPS;
            case OPAQUE -> List.of("optional.of(deepList)", "optional.of(deepMap)", "optional.none()");
            default -> List.of("1e308", "letters", "huge", "fields", "deepList", "deepMap");
        };
    }

    private static String call(String function, CelOverloadDecl overload, List<String> operands) {
        String spelling = SPELLINGS.getOrDefault(function, function);
        if (spelling.contains("_")) {
            return spelling.replace("%", "%%").replace("_", "(%s)").formatted(operands.toArray());
        }
        return overload.isInstanceFunction()
                ? "(%s).%s(%s)"
                        .formatted(
                                operands.getFirst(), spelling, String.join(", ", operands.subList(1, operands.size())))
                : spelling + "(" + String.join(", ", operands) + ")";
    }

    private static List<String> variables(String call) {
        return ITEMS.keySet().stream().filter(call::contains).toList();
    }

    /** A call that is refused is not charged its price, and so must not have begun. */
    private static List<String> excess(String call) {
        Expression expression = Expressions.compile(call, variables(call));
        var bill = new Bill();
        Effort effort = new Effort();
        effort.begin(bill);
        long bytes = -THREAD.getCurrentThreadAllocatedBytes();
        long nanos = -THREAD.getCurrentThreadCpuTime();
        Object result = "";
        try {
            result = expression.evaluate(effort, ITEMS);
            var _ = Items.encode(result);
        } catch (ExpressionException | IOException _) {
            // A failure is held to its price too.
        }
        bytes += THREAD.getCurrentThreadAllocatedBytes();
        nanos += THREAD.getCurrentThreadCpuTime();
        // A result is charged only once it is in memory.
        long paidBefore = Math.max(0, bill.units - Meter.units(result, Meter.MAX_COST));
        return Math.min(bytes, heapBytes(result)) <= SPARE_HEAP_BYTES + paidBefore * HEAP_BYTES_PER_UNIT
                        && bytes <= SPARE_BYTES + bill.units * BYTES_PER_UNIT
                        && nanos <= SPARE_NANOS + bill.units * NANOS_PER_UNIT
                ? List.of()
                : List.of("%s: %d bytes and %d ns for %d units".formatted(call, bytes, nanos, bill.units));
    }

    private static long heapBytes(Object value) {
        return switch (value) {
            case String text -> 48 + 2L * text.length();
            case Collection<?> list ->
                48 + list.stream().mapToLong(PricesTest::heapBytes).sum();
            case Map<?, ?> map -> heapBytes(map.keySet()) + heapBytes(map.values());
            default -> 28;
        };
    }

    private static final class Bill implements Patience {
        long units;

        @Override
        public boolean runsOut(long aheadNanos) {
            units += aheadNanos / Effort.NANOS_PER_UNIT;
            return false;
        }
    }
}
