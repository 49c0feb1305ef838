package dev.tidelock.verify.meaning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.model.Value;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ExpressionTest {
    @Test
    void numbersCompareAcrossTypes() throws ExpressionFailure {
        assertThat(Expression.overItem("value > 2").holds(Value.json("2.5"))).isTrue();
        assertThat(Expression.overItem("value < 0").holds(Value.json("-0.0"))).isFalse();
        assertThat(Expression.overItem("value == 2").holds(Value.json("2.0"))).isTrue();
        assertThat(Values.same(Value.json("{\"a\":1, \"b\":[20]}"), Value.json("{\"b\":[2e1],\"a\":1.0}")))
                .isTrue();
        assertThat(Values.same(Value.json("{\"a\":1,\"b\":2}"), Value.json("{\"a\":2,\"b\":1}")))
                .isFalse();
        assertThat(Values.same(Value.json("1"), Value.json("\"1\""))).isFalse();
    }

    @Test
    void guardsCompareEveryDigit() {
        assertThat(Values.same(Value.json("0.12345678901234567890123"), Value.json("0.12345678901234568")))
                .isFalse();
        assertThat(Values.same(Value.json("100000000000000000001"), Value.json("1e20")))
                .isFalse();
        assertThat(Values.same(Value.json("9007199254740993"), Value.json("9007199254740992.0")))
                .isFalse();
    }

    @Test
    void computedNumbersAndTextsCompareAsTheStandardSays() throws ExpressionFailure {
        for (String truth : List.of(
                "-value >= 0 && -value == 0 && !(0u > -value) && -value in [0] && [-value] == [0] && value in {0: 1}",
                "!(value / 0.0 > 1) && !(1 <= value / 0.0) && dyn(value / 0.0) != 1 && 1 < 1.0 / value",
                "9007199254740993 > value + 9007199254740992.0 && 9007199254740993 != dyn(9007199254740992.0)",
                "'\\uff21' < '😀' && double('1.5') == 1.5 && double(dyn(1)) == 1.0",
                "{'a': 'x'}.?a.optMap(a, a + a).value().split('') == ['x', 'x'] && math.abs(value) in lists.range(1)",
                "optional.of(value) == optional.of(dyn(0)) && ''.indexOf('x') == -1 && ['😀', '\\uff21'].sort()[1] == '😀'",
                "math.trunc(2e19) == 2e19 && math.round(value - 2.5) == -3.0 && [value, 0].distinct().join() == '0.0'",
                "math.greatest(value + 9007199254740992.0, 9007199254740993) == 9007199254740993 && [1, 2].sortBy(x, -x)[0] == 2",
                "size([]" + ".map(x,{x:x})".repeat(50) + ") == 0")) {
            assertThat(Expression.overItem(truth).holds(Value.json("0.0")))
                    .as(truth)
                    .isTrue();
        }
        assertThatThrownBy(() -> Expression.overItem("double(value) > 0").holds(Value.json("\"1d\"")))
                .isInstanceOf(ExpressionFailure.class);
    }

    @Test
    void everyJsonTypeSurvivesATransformer() throws ExpressionFailure {
        Value item = Value.json("{\"a\":[1,2.5,null,true,\"x\"],\"b\":null}");
        assertThat(Expression.overItem("value").apply(List.of(item))).isEqualTo(item);
        assertThat(Expression.overItem("value == null").holds(Value.NULL)).isTrue();
        assertThat(Expression.overItem("null").apply(List.of(item))).isEqualTo(Value.NULL);
    }

    @Test
    void bytesAndTimesBecomeStringsAndOpaqueItemsFail() throws ExpressionFailure {
        Expression strings = Expression.overItem("[b'ab', timestamp(value), duration('-1500ms'), duration('10s')]");
        assertThat(strings.apply(List.of(Value.json("\"2020-01-01T01:00:00+01:00\""))))
                .isEqualTo(Value.json("[\"YWI=\",\"2020-01-01T00:00:00Z\",\"-1.5s\",\"10s\"]"));
        assertThatThrownBy(() -> Expression.overItem("true").holds(new Value(Value.NULL.bytes(), true)))
                .isInstanceOf(ExpressionFailure.class);
    }

    @Test
    void missingFieldsAndWrongTypesFail() {
        assertThatThrownBy(() -> Expression.overItem("value.a > 1").holds(Value.json("{}")))
                .isInstanceOf(ExpressionFailure.class);
        assertThatThrownBy(() -> Expression.overItem("value").holds(Value.json("1")))
                .isInstanceOf(ExpressionFailure.class);
    }

    @Test
    void knowsWhichFieldsMatter() {
        assertThat(Expression.overItem("value.a.b > 1 && has(value.c)").fields())
                .contains(Set.of("a", "c"));
        assertThat(Expression.overItem("size(value) > 1").fields()).isEmpty();
    }

    @Test
    void aLongKeyKeepsItsDigits() throws ExpressionFailure {
        assertThat(Expression.overItem("value").key(Value.json("9007199254740993.0")))
                .hasToString("9007199254740993");
    }
}
