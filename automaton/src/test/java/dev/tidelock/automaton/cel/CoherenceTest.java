package dev.tidelock.automaton.cel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.automaton.Effort;
import dev.tidelock.model.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every way to ask whether two numbers are equal, or which is less, gives the exact answer. */
class CoherenceTest {
    /** Each is an int or exactly a double. */
    private static final List<String> NUMBERS = List.of(
            "0",
            "-0.0",
            "1",
            "1.0",
            "1.5",
            "-1",
            "-1e0",
            "4294967297",
            "9007199254740992",
            "9007199254740992.0",
            "9007199254740993",
            "-9007199254740993",
            "-9007199254740992.0",
            "9223372036854775807",
            "9223372036854775808",
            "-9223372036854775808",
            "-9223372036854775808.0",
            "18446744073709551616",
            "-18446744073709551616");

    private static final List<String> LONG = List.of(
            "9007199254740993.0",
            "9223372036854775809",
            "18446744073709551615",
            "1180591620717411303424",
            "1180591620717411303425",
            "1.180591620717411303425e21",
            "-1180591620717411303425",
            "1e30",
            "1000000000000000000000000000000",
            "0.1",
            "0.10000000000000000001",
            "0.100000000000000000010",
            "0.99999999999999999999",
            "1e999",
            "2e999");
    private static final List<String> ALL =
            Stream.concat(NUMBERS.stream(), LONG.stream()).toList();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a == b",
                "!(a != b)",
                "a <= b && a >= b",
                "a in [b]",
                "[[a]] == [[b]]",
                "{'n': a} == {'n': b}",
                "optional.of(a) == optional.of(b)",
                "size([a, b].distinct()) == 1",
                "size([{'n': [a]}, {'n': [b]}].distinct()) == 1",
                "size([optional.of(a), optional.of(b)].distinct()) == 1",
                "type(b) != int ? a == b : a in {b: 1}",
                "type(b) != int || b < 0 ? a == b : size([a, uint(b)].distinct()) == 1",
                "b != 0 ? a == b : !optional.ofNonZeroValue(a).hasValue()"
            })
    void equality(String text) {
        assertThat(wrongPairs((a, b) -> holds(text, a, b), sign -> sign == 0)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a < b",
                "b > a",
                "!(a >= b)",
                "[b, a].sort()[0] != b",
                "[b, a].sortBy(x, x)[0] != b",
                "math.greatest(a, b) != a",
                "math.greatest([b, a]) != a",
                "math.least(b, a) != b",
                "math.least(a, b, b) != b",
                "type(b) != int || b < 0 ? a < b : a < uint(b)",
                "type(b) != int || b < 0 ? a < b : math.greatest(a, uint(b)) != a"
            })
    void order(String text) {
        assertThat(wrongPairs((a, b) -> holds(text, a, b), sign -> sign < 0)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                // CEL converts no double to the least int.
                "type(b) != int || b < -9223372036854775807 ? a == b : {b: 1}[?a].hasValue()",
                "type(b) != int || b < 0 ? a == b : dyn({uint(b): 1})[?a].hasValue()"
            })
    void indexing(String text) {
        assertThat(wrongPairs(NUMBERS, (a, b) -> holds(text, a, b), sign -> sign == 0))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{b: 'a'}[?a].hasValue()",
                "{b: true}[a]",
                "dyn({1: true})[[a][0]]",
                "dyn({1: true})[{'n': a}.n]",
                "dyn({1: true})[b == 1 ? a : b]",
                "dyn({1: true})[0.99999999999999999999]",
                "[false, true][a]",
                "[a].all(x, {b: true}[x])",
                "{a: true}[b]",
                "{a: 'a'}[?b].hasValue()"
            })
    void anIndexKeepsEveryDigit(String text) {
        Expression expression = Expressions.compile(text, List.of("a", "b"));
        assertThatThrownBy(() -> expression.apply(new Effort(), Value.json("0.99999999999999999999"), Value.json("1")))
                .isInstanceOf(ExpressionException.class)
                .hasMessageContaining("more digits than a double keeps");
    }

    @Test
    void literals() {
        assertThat(wrongPairs(
                        (a, b) -> holds(
                                "'\uD83D\uDE00' != '' && a < " + b
                                        + (b.toString().matches("-?\\d+") ? ".0" : ""),
                                a,
                                b),
                        sign -> sign < 0))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "value",
                "[value].map(x, {'n': x})[0].n",
                "type(value) == int ? value : double(string(value))",
                "value > 1e15 && value < 18446744073709551616.0 ? uint(value) : value",
                "value > 1e15 && value < 1e18 ? int(value) : value"
            })
    void resultsKeepEveryDigit(String text) throws ExpressionException {
        for (String number : ALL) {
            Value result = Expressions.compile(text, List.of("value")).apply(new Effort(), Value.json(number));
            assertThat(new BigDecimal(result.toString())).isEqualByComparingTo(number);
        }
    }

    @Test
    void guardsAndKeys() {
        Keys keys = new Keys("value");
        assertThat(wrongPairs((a, b) -> Items.same(a, b, new Effort()), sign -> sign == 0))
                .isEmpty();
        assertThat(wrongPairs((a, b) -> keys.of(a).equals(keys.of(b)), sign -> sign == 0))
                .isEmpty();
    }

    private static Object holds(String text, Value a, Value b) {
        try {
            return Expressions.compile(text, List.of("a", "b")).evaluate(new Effort(), a, b);
        } catch (ExpressionException e) {
            return e.description();
        }
    }

    private static List<String> wrongPairs(BiFunction<Value, Value, Object> question, IntPredicate truth) {
        return wrongPairs(ALL, question, truth);
    }

    private static List<String> wrongPairs(
            List<String> numbers, BiFunction<Value, Value, Object> question, IntPredicate truth) {
        List<String> wrong = new ArrayList<>();
        for (String a : numbers) {
            for (String b : numbers) {
                Object answer = question.apply(Value.json(a), Value.json(b));
                if (!answer.equals(truth.test(new BigDecimal(a).compareTo(new BigDecimal(b))))) {
                    wrong.add(a + " and " + b + ": " + answer);
                }
            }
        }
        return wrong;
    }
}
