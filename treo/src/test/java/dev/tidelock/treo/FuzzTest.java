package dev.tidelock.treo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Mutates valid programs token by token. {@code -Dfuzz.cases=N} runs more. */
class FuzzTest {
    private static final Pattern TOKEN = Pattern.compile("\"[^\"]*\"|#?\\w+|\\.\\.|[<>!]=|&&|\\|\\||->|\\S");
    private static final List<String> PROGRAMS = List.of(
            "t(a, b[1..3]) { { sync(a, x[i]) fifo<2^i>(x[i], b[i]) | i : <1..n>, n = 4-1 && i != 0 } }",
            "t(a, b) { f<3, sync>(a, b) } f<n:int, c(?,!)>(a, b) { if n <= 0 c(a, b) else { c(a, m); f<n-1, c>(m, b) } }",
            "t(a?int, b!) { #RBA $m = 1.5; {a, ~b} $m != null, $m' = -a + $m * 2 b = size($m), a = *, !($m = \"x\", true) }",
            "s = sync t = (a, b) { for i = 1..2 g[i](a, b) w(b) | g[1..k] = <s, sync>, w(p?) { #JAVA \"W.w\" } }",
            "t(p[1..2][1..2]) { xrouter(p[1..2][1..2]) filter<\"value > \" + i>(+a, b) | i : <1, 2> || i = 3, !(i > 5) }",
            "t(a) { | \"op\" { (p) { sync(p, q) }(a) } | (forall j : <1..2> j > 0 -> true), struct S { x:int } }",
            "t(a?, b!$T*(U^V)) { #WA q* -> r : {a}, x == 1, {} #RBA {a, b} b = [0.5 : a, 1 : null] }");
    private static final List<String> ODD_TOKENS = List.of(
            "\"", "/*", "//", "\n", "é", "\uD83D\uDEA2", "\0", "9223372036854775807", "99", "0", "section", "import");

    @Test
    @Timeout(600)
    void everyInputCompilesOrGetsADiagnostic() {
        List<List<String>> programs = PROGRAMS.stream()
                .map(text ->
                        TOKEN.matcher(text).results().map(MatchResult::group).toList())
                .toList();
        List<String> tokens = Stream.concat(programs.stream().flatMap(List::stream), ODD_TOKENS.stream())
                .toList();
        int cases = Integer.getInteger("fuzz.cases", 10_000);
        int compiled = 0;
        for (int seed = 0; seed < cases; seed++) {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            String text = "import reo.sync; import reo.fifo; import reo.xrouter; import reo.filter; "
                    + mutate(programs.get(random.nextInt(programs.size())), tokens, random);
            try {
                Treo.compileText("t", text, Map.of());
                compiled++;
            } catch (TreoException e) {
                assertThat(e.getMessage()).as("seed %d: %s", seed, text).containsPattern("^t\\.treo:\\d+:\\d+: ");
            } catch (RuntimeException | StackOverflowError e) {
                throw new AssertionError("seed " + seed + ": " + text, e);
            }
        }
        assertThat(compiled).as("mutants that reach the end of the compiler").isGreaterThan(cases / 100);
    }

    private static String mutate(List<String> program, List<String> tokens, Random random) {
        List<String> mutant = new ArrayList<>(program);
        for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
            int at = random.nextInt(mutant.size());
            int end = Math.min(mutant.size(), at + 1 + random.nextInt(6));
            String token = tokens.get(random.nextInt(tokens.size()));
            switch (random.nextInt(6)) {
                case 0 -> mutant.add(at, token);
                case 1 -> mutant.set(at, token);
                case 2 -> mutant.subList(at, end).clear();
                case 3 -> mutant.addAll(at, List.copyOf(mutant.subList(at, end)));
                // A word for a word keeps the syntax, so the mutant gets past the parser.
                default -> swapWords(mutant, random);
            }
        }
        return String.join(" ", mutant);
    }

    private static void swapWords(List<String> mutant, Random random) {
        int[] words = IntStream.range(0, mutant.size())
                .filter(index -> mutant.get(index).matches("\\w+|\".*\""))
                .toArray();
        mutant.set(words[random.nextInt(words.length)], mutant.get(words[random.nextInt(words.length)]));
    }
}
