package dev.tidelock.automaton.cel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.tidelock.automaton.Effort;
import dev.tidelock.model.Value;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ExpressionsTest {
    private static final List<String> VALUE = List.of("value");
    private static final String CONSTANTS = "0 4 -4 4.0 4.5 0.0 -0.0 9007199254740993 9007199254740992.0 \"x\" \"\"";
    private static final String CONTENTS = CONSTANTS + " 3 5 true false null [4] {} 1e400 99999999999999999999";

    private static String apply(String expression, String item) throws ExpressionException {
        return Expressions.compile(expression, VALUE)
                .apply(new Effort(), Value.json(item))
                .toString();
    }

    @Test
    void jsonGoesInAndComesOut() throws ExpressionException {
        assertThat(apply("{'n': value.n * 2, 'half': value.x / 2.0, 'rest': [value.none, value.s + 'é']}", """
                {"n": 2, "x": 4.0, "none": null, "s": "\\""}"""))
                .isEqualTo("""
                {"n":4,"half":2.0,"rest":[null,"\\"é"]}""");
        assertThat(apply(
                        "[value[0] == 1.0, value[1] > 2, value[2] == null, type(value[3]) == double]",
                        "[1, 2.5, null, 99999999999999999999]"))
                .isEqualTo("[true,true,true,true]");
        assertThat(apply(
                        "[timestamp(value) + duration('1h'), duration('1500ms'), b'ab', 3u]",
                        "\"2020-01-01T00:00:00Z\""))
                .isEqualTo("[\"2020-01-01T01:00:00Z\",\"1.5s\",\"YWI=\",3]");
        assertThatThrownBy(() -> apply("value / 0.0", "1.0")).hasMessageContaining("JSON cannot hold");
        assertThatThrownBy(() -> Expressions.compile("value", VALUE).holds(new Effort(), Value.NULL))
                .hasMessageContaining("neither true nor false");
    }

    @Test
    void costIsBounded() throws ExpressionException {
        String numbers = "[" + "1,".repeat(4_999) + "1]";
        assertThat(apply("size(value.map(n, n + 1))", numbers)).isEqualTo("5000");
        assertThat(apply("value.contains('y')", '"' + "x".repeat(1 << 20) + '"'))
                .isEqualTo("false");
        assertThatThrownBy(() -> apply("value.all(a, value.all(b, a == b))", numbers))
                .hasMessageContaining("teration");
        String texts = "[\"%s\", \"%sy\"]".formatted("x".repeat(600_000), "x".repeat(300_000));
        assertThat(apply("value[1].matches('^x+y$')", texts)).isEqualTo("true");
        for (String search : List.of("value[0].contains(value[1])", "value[0].matches('x{400}y')")) {
            assertThatThrownBy(() -> apply(search, texts)).hasMessageContaining(Meter.EXCEEDED);
        }
        for (String doubling : List.of(".map(a, a + a)", ".map(a, [a, a])")) {
            assertThatThrownBy(() -> apply("size([value]" + doubling.repeat(40) + ") > 0 || true", "\"text\""))
                    .hasMessageContaining(Meter.EXCEEDED);
        }
        assertThatThrownBy(() -> apply("value.all(a, value == value)", numbers)).hasMessageContaining(Meter.EXCEEDED);
        assertThatThrownBy(() -> apply("value + value", '"' + "x".repeat(1 << 20) + '"'))
                .hasMessageContaining("bytes");
        assertThatThrownBy(() -> apply("value", "[".repeat(100_000) + "]".repeat(100_000)))
                .hasMessageContaining("depth");
    }

    @Test
    void aRegularExpressionCannotFillTheHeap() throws ExpressionException {
        String nested = "((a{1000}){1000}){1000}";
        assertThat(Expressions.problem("value.matches('" + nested + "')", VALUE))
                .contains(Regexes.TOO_LARGE);
        for (String search : List.of("'a'.matches(value)", "matches(value, value + '')")) {
            assertThatThrownBy(() -> apply(search, '"' + nested + '"')).hasMessageContaining(Meter.EXCEEDED);
        }
        assertThat(apply("value.matches('^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$')", "\"x\""))
                .isEqualTo("false");
    }

    @Test
    void aPatternCannotOverflowTheStackOrHangTheCompiler() throws ExpressionException {
        String deep = "(".repeat(100_000) + ")".repeat(100_000);
        for (String pattern : List.of(deep, "(?i)\\u1c80", "(?si:[a-\\\\x{02000}])", "(?i)[а-日]")) {
            assertThatThrownBy(() -> apply("'a'.matches(value)", '"' + pattern + '"'))
                    .hasMessageContaining(Meter.EXCEEDED);
        }
        assertThatThrownBy(() -> apply("'a'.matches(value)", '"' + "(".repeat(2048) + ")".repeat(2048) + '"'))
                .hasMessageContaining("program size");
        assertThat(Expressions.problem("value.matches('(?i)\\u1c88')", VALUE)).contains(Regexes.NO_CASE);
        assertThat(apply("value.matches('(?i)^[а-я一-龥]+$')", "\"Да日\"")).isEqualTo("true");
    }

    @Test
    void workThatTheLibraryDoesNotReportIsBounded() throws ExpressionException {
        String fields =
                IntStream.range(0, 50_000).mapToObj("\"%d\":1"::formatted).collect(Collectors.joining(","));
        String item = "{\"some\":%s,\"list\":%s,\"map\":{%s}}".formatted(list(2_000, "1"), list(100_000, "1"), fields);
        assertThat(apply("value.some.all(i, value.some[i] == 1)", item)).isEqualTo("true");
        for (String test : List.of("value.list[i] == 2", "size(value.map) == 2", "value.list.field == 2")) {
            assertThatThrownBy(() -> apply("value.some.exists(i, " + test + ")", item))
                    .hasMessageContaining(Meter.EXCEEDED);
        }
        assertThatThrownBy(() -> apply("duration(value)", '"' + "1s".repeat(100_000) + '"'))
                .hasMessageContaining(Meter.EXCEEDED);
        String patterns = list(200, '"' + "a{1000}".repeat(70) + '"');
        assertThatThrownBy(() -> apply("value.exists(p, 'a'.matches(p))", patterns))
                .hasMessageContaining(Meter.EXCEEDED);
    }

    private static String list(int size, String element) {
        return Collections.nCopies(size, element).toString();
    }

    @Test
    void arithmeticNeitherWrapsNorMixesTypes() throws ExpressionException {
        assertThatThrownBy(() -> apply("value + 1", "9223372036854775807")).hasMessageContaining("overflow");
        assertThatThrownBy(() -> apply("value * 1.5", "10")).hasMessageContaining("overload");
        assertThat(apply("double(value) * 1.5", "10")).isEqualTo("15.0");
    }

    @Test
    void anErrorKeepsItsCauseHoweverOftenItRecurs() {
        assertThat(errors("1 / (value - 1)")).singleElement().asString().endsWith("by zero");
        assertThat(errors("value + 9223372036854775807"))
                .singleElement()
                .asString()
                .endsWith("overflow");
    }

    private static Set<String> errors(String text) {
        Expression expression = Expressions.compile(text, VALUE);
        Set<String> errors = new HashSet<>();
        for (int run = 0; run < 200_000; run++) {
            try {
                var _ = expression.apply(new Effort(), Value.json(run % 10 == 0 ? "1" : "0"));
            } catch (ExpressionException e) {
                errors.add(e.getMessage());
            }
        }
        return errors;
    }

    @Test
    void aResultNeverRepeatsAKey() throws ExpressionException {
        assertThat(apply("{1: value, '2': value}", "0")).isEqualTo("{\"1\":0,\"2\":0}");
        assertThatThrownBy(() -> apply("{1: value, '1': value}", "0")).hasMessageContaining("two keys");
    }

    @Test
    void anItemsNegativeZeroIsZero() throws ExpressionException {
        assertThat(apply("[value == 0, value < 0, value >= 0]", "-0.0")).isEqualTo("[true,false,true]");
    }

    @Test
    void numbersOfAllTypesLieOnOneLine() throws ExpressionException {
        for (String zero : List.of("0", "0u", "0.0")) {
            assertThat(apply(
                            "[-value >= Z, -value < Z, Z > -value, -value == Z, [-value] != [Z], -value in [Z]]"
                                    .replace("Z", zero),
                            "0.0"))
                    .isEqualTo("[true,false,false,true,false,true]");
            assertThat(apply(
                            "[value / 0.0].map(n, [n > Z, n >= Z, Z < n, Z <= n, n < Z, n == Z, n != Z])[0]"
                                    .replace("Z", zero),
                            "0.0"))
                    .isEqualTo("[false,false,false,false,false,false,true]");
        }
        assertThat(apply(
                        "[value[0] == value[1], value[0] > value[1], value[1] < uint(value[0]), value[0] < 1.0 / 0.0]",
                        "[9007199254740993, 9007199254740992.0]"))
                .isEqualTo("[false,true,true,true]");
        assertThat(apply(
                        "[{1: value} == dyn({1u: 2.0}), {'a': 1} == {'b': 1}, value == null, 2 in {2: 0}, type(value) == int]",
                        "2"))
                .isEqualTo("[true,false,false,true,true]");
    }

    @Test
    void textsAreOrderedByCodePointAndAreNotJavaLiterals() throws ExpressionException {
        assertThat(apply("[value[0] < value[1], value[0] >= value[1], 'a' < 'ab']", "[\"\\uff21\", \"😀\"]"))
                .isEqualTo("[true,false,true]");
        assertThat(apply("double(value)", "\"1.5e1\"")).isEqualTo("15.0");
        assertThatThrownBy(() -> apply("double(value)", "\"1d\"")).hasMessageContaining("1d");
    }

    @Test
    void typesDoNotGrowWithEachMacro() {
        assertThat(Expressions.problem("size([1]" + ".map(x,{x:x})".repeat(50) + ") > 0", VALUE))
                .isEmpty();
        assertThat(Expressions.problem("[1].map(x, {x: y})", VALUE).orElseThrow())
                .contains("'y'");
    }

    @Test
    void theShortCutAgreesWithTheLibrary() {
        Random random = new Random(1);
        int answered = 0;
        for (int i = 0; i < 500; i++) {
            Expression expression = Expressions.compile(condition(random, 2), VALUE);
            Comparisons.Test shortCut = Comparisons.of(expression.syntax());
            for (int j = 0; j < 40; j++) {
                String json = random.nextInt(20) == 0
                        ? pick(random, CONTENTS)
                        : "{\"a\":%s,\"%s\":%s}"
                                .formatted(pick(random, CONTENTS), pick(random, "a b b b c"), pick(random, CONTENTS));
                Value item = Value.json(json);
                assertThat(outcome(() -> expression.holds(new Effort(), item)))
                        .as("%s on %s", expression.text(), json)
                        .isEqualTo(outcome(() -> expression.evaluate(new Effort(), Value.json(json))));
                answered +=
                        (shortCut != null && outcome(() -> shortCut.apply(item)).isPresent()) ? 1 : 0;
            }
        }
        assertThat(answered).isGreaterThan(2_000);
    }

    @Test
    void aLeadingComparisonAnswersOnlyWhereItDecides() throws Exception {
        Comparisons.Test both = Comparisons.leading(
                Expressions.compile("value.a > 1 && value.b.size() > 1", VALUE).syntax());
        Comparisons.Test either = Comparisons.leading(
                Expressions.compile("value.a > 1 || value.b.size() > 1", VALUE).syntax());

        assertThat(both.apply(Value.json("{\"a\":0}"))).isFalse();
        assertThat(both.apply(Value.json("{\"a\":2}"))).isNull();
        assertThat(either.apply(Value.json("{\"a\":0}"))).isNull();
        assertThat(either.apply(Value.json("{\"a\":2}"))).isTrue();
        assertThat(either.apply(Value.json("{}"))).isNull();
    }

    private static Optional<Boolean> outcome(Callable<@Nullable Object> evaluation) {
        try {
            return evaluation.call() instanceof Boolean truth ? Optional.of(truth) : Optional.empty();
        } catch (Exception e) {
            assertThat(e).isInstanceOf(ExpressionException.class);
            return Optional.empty();
        }
    }

    private static String condition(Random random, int depth) {
        String field = "value." + pick(random, "a b");
        return switch (random.nextInt(depth == 0 ? 5 : 8)) {
            case 0 -> field;
            case 5 -> "!(" + condition(random, depth - 1) + ")";
            case 6, 7 ->
                "(" + condition(random, depth - 1) + pick(random, "&& ||") + condition(random, depth - 1) + ")";
            default -> field + pick(random, "< <= > >= == !=") + pick(random, CONSTANTS);
        };
    }

    private static String pick(Random random, String words) {
        List<String> options = Splitter.on(' ').splitToList(words);
        return options.get(random.nextInt(options.size()));
    }

    @Test
    void namesWhatIsWrongWithAnExpression() {
        assertThat(Expressions.problem("value.tonnes > 4 && value.tags.all(t, t != 'x')", VALUE))
                .isEmpty();
        assertThat(Expressions.problem("valeu > 4", VALUE).orElseThrow()).contains("valeu");
        assertThat(Expressions.problem("value >", VALUE)).isPresent();
        assertThat(Expressions.problem("1 + ".repeat(2000) + "1", VALUE).orElseThrow())
                .contains("4096");
    }
}
