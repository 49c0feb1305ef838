package dev.tidelock.treo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiagnosticsTest {
    private static String error(String text) {
        return String.valueOf(catchThrowableOfType(TreoException.class, () -> Sources.compile(text))
                .getMessage());
    }

    @Test
    void showsThePlaceTheTextANearNameAndTheWayThere() {
        assertThat(error("t(a, b) { inner(a, b) }\ninner(a, b) { snyc(a, b) }")).isEqualTo("""
            t.treo:3:15: 'snyc' is not defined; did you mean 'sync'?
              3 | inner(a, b) { snyc(a, b) }
                |               ^^^^
              in the instance at t.treo:2:11""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
        t(a, b) { sync(a, b); }                    @ 2:23: unexpected '}'
        t(a, b) { sync(a, b)                       @ 2:21: unexpected end of file
        t(a, b) { sync(_a, b) }                    @ 2:16: unexpected character '_'
        t(a, b) { filter<"value>(a, b) }           @ 2:18: this string is never closed
        t(a, b) { /* sync(a, b) }                  @ 2:11: this comment is never closed
        t(a, b) { sync(a) }                        @ 2:11: 'sync' takes (a, b), but is given 1 port
        t(a, b) { barrier(a, b, c) }               @ 2:11: 'barrier' takes (x[1..n], y[1..n]), but is given 3 ports
        t(a, b) { fifo<"2">(a, b) }                @ 2:11: the parameter 'k' has the type int, but is given a string
        t(a, b) { fifo<0>(a, b) }                  @ 2:11: a fifo needs at least one place
        t(a, b) { fifo<1/0>(a, b) }                @ 2:16: division by zero
        t(a, b) { fifo<2^64>(a, b) }               @ 2:16: the result does not fit
        t(a, b) { filter<"value >">(a, b) }        @ 2:11: "value >" is not a valid CEL expression
        t(a, b) { binop<"Ops.add">(a, a, b) }      @ 2:11: "Ops.add" looks like a Java method
        t(a, b) { if m = 0 sync(a, b) }            @ 2:14: 'm' is not defined
        t(a?int, b!String) { sync(a, b) }          @ 2:22: the node 'a' is given two types
        t(a, a) { }                                @ 2:6: 'a' is in the signature twice
        t<n:int>(a) { }                            @ 2:3: 'n' has no value; give it one with --param n=VALUE
        t(a?, b!) { #PR Sync[1](a;b) }             @ 2:13: a #PR body cannot be run; write its behaviour as #RBA
        t(a, b!) { #RBA {a} true }                 @ 2:3: a port of an atomic component needs ?
        t(in?) { #RBA {inn} true }                 @ 2:16: 'inn' is neither a port nor a parameter; did you mean 'in'?
        t(a?, b!) { #RBA b + 1 = a }               @ 2:18: cannot work out b
        t(a?, b!) { #RBA b = frob(a) }             @ 2:22: 'frob' is not a CEL function
        main(a) { }                                @ 2:1: the file must define a component named like itself, 't'
        t = u u = t                                @ is defined as itself
        t() { } t() { }                            @ 2:9: 't' is already defined in line 2
        import reo.fifoo; t() { }                  @ did you mean 'reo.fifo'?
        t() { f(a, b) } f(x[1..m], y[1..n]) { }    @ only one bound can be worked out
        """)
    void namesTheCause(String text, String cause) {
        assertThat(error(text)).contains(cause);
    }

    @Test
    void offersTheMissingImport() {
        assertThatThrownBy(() -> Treo.compileText("t", "t(a, b) { sync(a, b) }", Map.of()))
                .hasMessageContaining("add 'import reo.sync;'");
    }

    @Test
    void refusesWrongParameters() {
        assertThatThrownBy(() -> Treo.compileText("t", "t<size:int>() {}", Map.of("size", "big")))
                .hasMessageContaining("'size' has the type int, but is given 'big'");
        assertThatThrownBy(() -> Treo.compileText("t", "t<size:int>() {}", Map.of("size", "1", "sise", "2")))
                .hasMessageContaining("no parameter 'sise'; did you mean 'size'?");
    }

    @ParameterizedTest
    @Timeout(60)
    @CsvSource(delimiter = '@', textBlock = """
        t(a) { t(a) }                                              @ levels of nesting
        t(a) { sync(a, x[1..10^12]) }                              @ members in a list
        t(a) { sync(a, x[1..9999][1..9999]) }                      @ names from one variable
        t(a) { for i = 1..9999 for j = 1..9999 sync(a, a) }        @ channels in a connector
        t(a) { for i = 1..99999 for j = 1..99999 { } }             @ steps to expand
        t(a) { | i : <1..9999>, j : <1..9999> }                    @ assignments from one predicate
        t(a) { f<60>(a) } f<n:int>(a) { if n > 0 { f<n-1>(a) f<n-1>(a) } } @ steps to expand
        t(a) { f<"x">(a) } f<s:string>(a) { f<s + s>(a) }          @ characters in a string
        t(a) { fifo<1000000001>(a, b) }                            @ places in a fifo
        """)
    void refusesRunawaysAgainstALimit(String text, String limit) {
        assertThat(error(text)).contains("over the limit of", limit);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "for i = 1..9999 for j = 1..9999 sync(x[i][j], x[i][j + 1])",
                "{ { sync(x[i], y[j]) | j : <1..9999> } | i : <1..9999> }"
            })
    void aLoopThatMustMakeTooManyChannelsIsRefusedAfterOneRound(String loop) {
        assertThat(error("t(a) {\n" + loop + " }")).contains(":3:1:", "channels in a connector");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "for i = 1..9999 if i = 1 { for j = 1..99 sync(a, a) }",
                "for i = 1..9999 for j = i * 99..197 sync(a, a)",
                "for i = 1..9999 each(x[i * 99..197])",
                "for i = 1..9999 { each(x[i * 99..197]) | k : <1..1> }"
            })
    void aLoopWhoseFirstRoundIsItsLargestIsNot(String loop) {
        assertThat(Sources.compile("t(a) { " + loop + " } each(p[1..n]) { for k = 1..n sync(p[k], p[k]) }")
                        .channels())
                .hasSize(99);
    }

    @Test
    void sourceThatMakesNothingGetsTheSmallestAllowance() {
        assertThat(error("t(a) { for i = 1..99999 for j = 1..99999 { } }")).contains("limit of 4,000,000 steps");
    }

    @ParameterizedTest
    @Timeout(60)
    @ValueSource(strings = {"(", "-", "<", "1+", "2^", "x[", "/* "})
    void survivesEndlessNesting(String piece) {
        assertThat(error("t(a) { fifo<" + piece.repeat(50_000) + "1>(a, b) }"))
                .containsAnyOf("over the limit", "never closed");
    }

    @Test
    void refusesARuleThatDoublesItself() {
        String doubling = IntStream.range(0, 60)
                .mapToObj(i -> "$c%d' = $c%d' + $c%d'".formatted(i + 1, i, i))
                .collect(Collectors.joining(", "));

        assertThat(error("t(a?) { #RBA $c0' = a, " + doubling + " }")).contains("over the limit");
    }
}
