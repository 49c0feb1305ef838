package dev.tidelock.automaton.cel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.automaton.Effort;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ExtensionsTest {
    private static final Value BOX =
            Value.json("{\"id\": \"MSKU-42\", \"tonnes\": 2.5, \"bays\": [3, 1, 3], \"note\": null}");
    private static final Value LARGE = Value.json("\"" + "a".repeat(500_000) + "\"");

    private static String evaluate(String text, Value item) throws ExpressionException {
        return Expressions.compile(text, List.of("value"))
                .apply(new Effort(), item)
                .toString();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " => ", quoteCharacter = '`', textBlock = """
            value.id.split('-')[0].lowerAscii().substring(1) => "sku"
            value.id.replace('-', ' ').indexOf(' 4') => 4
            [value.id, ' x '.trim()].join('/').reverse() => "x/24-UKSM"
            '%s weighs %.2f'.format([value.id, value.tonnes]) => "MSKU-42 weighs 2.50"
            [math.greatest(value.bays), math.least(value.tonnes, 7), math.ceil(value.tonnes), math.abs(-4)] => [3,2.5,3.0,4]
            [value.bays, [value.note, 1]].map(list, list.reverse()) => [[3,1,3],[1,null]]
            value.bays.distinct().sort() => [1,3]
            value.bays.sortBy(bay, -bay).slice(1, 3).reverse() => [1,3]
            [lists.range(2), value.bays].flatten() => [0,1,3,1,3]
            [value.?owner.orValue('none'), value.?owner.name.hasValue(), value.bays[?7].orValue(0)] => ["none",false,0]
            {?'a': value.?owner, ?'b': value.?tonnes.optMap(t, t * 2.0)} => {"b":5.0}
            [value.?note.hasValue(), value.?note.orValue(1), value.bays.first().value()] => [true,null,3]
            [value.bays[?1] == optional.of(dyn(1.0)), value.?owner == value.?id] => [true,false]
            [''.indexOf('x'), ''.lastIndexOf('x'), '🚢ab'.indexOf('b', 1)] => [-1,-1,2]
            [['🚢', 'Ａ'].sort()[0] < '🚢', ['🚢', 'Ａ'].sortBy(x, string(x))[0] < '🚢'] => [true,true]
            [math.trunc(2e19) == 2e19, math.round(1e30) == 1e30, math.round(-value.tonnes)] => [true,true,-3.0]
            """)
    void extensionsWorkOnItems(String text, String result) throws ExpressionException {
        assertThat(evaluate(text, BOX)).isEqualTo(result);
    }

    static Stream<String> costly() {
        return Stream.of(
                "value.replace('a', value)",
                "value.replace('', value)",
                "value.split('').join(value)",
                "value.indexOf(value.substring(250000) + 'b')",
                "value.lastIndexOf(value.substring(250000) + 'b', 400000)",
                "value.split(value.substring(250000) + 'b')",
                "'%.999999999f'.format([1.0])",
                "lists.range(size(value) * 4000)",
                "lists.range(9000).map(i, size(lists.range(400000)))",
                "lists.range(100000).distinct()",
                "optional.of(value).optMap(x, size(x" + " + x".repeat(60) + ")).value()",
                "optional.of(value)" + ".optMap(x, [x, x, x, x])".repeat(5) + ".hasValue()");
    }

    @ParameterizedTest
    @MethodSource("costly")
    void aCostlyCallFails(String text) {
        assertThatThrownBy(() -> evaluate(text, LARGE)).hasMessageEndingWith(Meter.EXCEEDED);
    }

    @Test
    void whatIsNestedIsPricedByItsDepthAndItsDigits() {
        Value deep = Value.json("[".repeat(900) + "0,".repeat(20_000) + "0" + "]".repeat(900));
        for (String text : List.of("value.flatten(1000)", "'%s'.format([value])")) {
            assertThatThrownBy(() -> evaluate(text, deep)).hasMessageEndingWith(Meter.EXCEEDED);
        }
        Value digits = Value.json("[" + "1e308,".repeat(60_000) + "0]");
        assertThatThrownBy(() -> evaluate("size('%s'.format([value]))", digits)).hasMessageEndingWith(Meter.EXCEEDED);
    }

    @Test
    void aCostlyCallOnConstantsDoesNotCompile() {
        assertThat(Expressions.problem("lists.range(2000000000)", List.of())).contains(Meter.EXCEEDED);
    }

    @Test
    void aChainOfMacrosDoesNotDoubleWithEachLink() throws ExpressionException {
        assertThat(evaluate("value.?owner" + ".optMap(x, {x: x})".repeat(25) + ".hasValue()", BOX))
                .isEqualTo("false");
        assertThat(evaluate("value.bays" + ".sortBy(x, x)".repeat(25), BOX)).isEqualTo("[1,3,3]");
    }

    @Test
    void aNullIsNotJoined() {
        assertThatThrownBy(() -> evaluate("[value.id, value.note].join()", BOX))
                .hasMessageEndingWith("must be strings");
    }
}
