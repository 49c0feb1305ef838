package dev.tidelock.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.common.base.Splitter;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import dev.tidelock.treo.Treo;
import dev.tidelock.verify.Violation.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class HistoryCheckerTest {
    private static final String SLOT = "\nslot(a?, b!) { #RBA {a, ~b} $m = *, $m' = a {~a, b} b = $m, $m' = * }";
    private static final String DEEPEST = "[".repeat(1000) + "]".repeat(1000);
    private static final Map<String, String> CONNECTORS = Map.ofEntries(
            Map.entry("sync", "(a, x) { sync(a, x) }"),
            Map.entry("halve", "(a, x) { slot(a, m) transformer<\"2 / value\">(m, x) }" + SLOT),
            Map.entry(
                    "relay",
                    "(a, x) { slot(a, m) transformer<\"value - 1\">(m, n) over(n, x) }" + SLOT
                            + "\nover(a?, b!) { #RBA {a, b} b = 2 / a }"),
            Map.entry(
                    "share",
                    "(a, b, x) { slot(a, m) slot(b, n) over(m, n, x) }" + SLOT
                            + "\nover(a?, b?, c!) { #RBA {a, b, c} c = a / b }"),
            Map.entry(
                    "mixed",
                    "(a, b, x) { slot(a, m) over(b, m, x) }" + SLOT
                            + "\nover(a?, b?, c!) { #RBA {a, b, c} c = a / b }"),
            Map.entry(
                    "own",
                    "(a, x) { own(a, x) }"
                            + "\nown(a?, b!) { #RBA {a, ~b} $m = *, $m' = a {~a, b} $m != 0, b = 2 / $m, $m' = * }"),
            Map.entry(
                    "divide",
                    "(a, x) { fifo1(a, m) over(m, n) transformer<\"2 / (value - 1)\">(n, x) }"
                            + "\nover(a?, b!) { #RBA {a, b} a != 0, b = 4 / a }"),
            Map.entry(
                    "sum",
                    "(a, x) { fifo1(a, m) sum(m, x) }"
                            + "\nsum(a?, b!) { #RBA $s = 0; {a, b} b = 6 / ($s + a), $s' = $s + a }"),
            Map.entry(
                    "ratio",
                    "(a, b, x) { fifo1(a, m) over(m, b, x) }" + "\nover(a?, b?, c!) { #RBA {a, b, c} c = a / b }"),
            Map.entry("pool", "(a, b, x) { fifo<2>(a, m) binop<\"a + b\">(m, b, x) }"),
            Map.entry("fork", "(a, x, y) { sync(a, x) sync(a, y) }"),
            Map.entry(
                    "total",
                    "(a, x, y) { readwrite<\"a + b\">(m, a) xrouter(m, n, y) transformer<\"2 * value\">(n, x) }"),
            Map.entry("apart", "(a, b, x, y) { sync(a, x) sync(b, y) }"),
            Map.entry("queue", "(a, x) { fifo<2>(a, x) }"),
            Map.entry("chain", "(a, x) { fifo1(a, m) fifo1(m, x) }"),
            Map.entry("merge", "(a, b, x) { sync(a, m) sync(b, m) fifo<2>(m, x) }"),
            Map.entry("lossy", "(a, x) { lossy(a, x) }"),
            Map.entry("shed", "(a, x) { lossy(a, m) fifo1(m, x) }"),
            Map.entry("rival", "(a, b, x) { lossy(a, x) sync(b, x) }"),
            Map.entry("crossed", "(a, b, x, y) { sync(a, x) lossy(a, y) sync(b, y) lossy(b, x) }"),
            Map.entry("prefer", "(a, b, x) { prioritymerger(a, b, x) }"),
            Map.entry("double", "(a, x) { fifo1(a, m) transformer<\"2 * value\">(m, x) }"),
            Map.entry("latest", "(a, x) { variable(a, x) }"),
            Map.entry(
                    "turns",
                    "(a, x, y) { xrouter(a, p, q) sync(p, x) sync(q, y) syncdrain(p, s) syncdrain(q, t) fifo1(s, t) fifofull<0>(t, s) }"));

    @TempDir
    Path folder;

    private static HistoryChecker checker(String name) {
        Connector connector =
                Treo.compileText("main", Treo.libraryImports() + "\nmain" + CONNECTORS.get(name), Map.of());
        return new HistoryChecker(Map.of("c", connector, "d", connector)).arrivalBound(Duration.ofNanos(10));
    }

    /**
     * Each call is {@code PORT VALUE SENT ANSWERED STEP}. Ports a and b are put ports, and each port has one client, whose
     * seq counts up unless the port ends in an apostrophe, for a repeat. The step - is a refusal, and ? no answer.
     */
    private static Findings check(HistoryChecker checker, String history) {
        Map<String, Long> seqs = new HashMap<>();
        for (String call : Splitter.on(';').trimResults().split(history)) {
            List<String> words = Splitter.on(' ').splitToList(call);
            String port = words.getFirst().replace("'", "");
            String step = words.get(4);
            Outcome outcome =
                    step.equals("-") ? Outcome.REFUSED : step.equals("?") ? Outcome.UNKNOWN : Outcome.COMPLETED;
            checker.add(new Call(
                    port.endsWith("a") || port.endsWith("b") ? Operation.PUT : Operation.TAKE,
                    port.contains("/") ? port : "c/" + port,
                    "client",
                    seqs.merge(port, words.getFirst().endsWith("'") ? 0L : 1L, Long::sum),
                    words.get(1).equals("_") ? null : Value.json(words.get(1)),
                    Long.parseLong(words.get(2)),
                    Long.parseLong(words.get(3)),
                    outcome,
                    outcome == Outcome.COMPLETED ? step : null));
        }
        return checker.check();
    }

    @ParameterizedTest(name = "{0}: {1} {2}")
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            sync   |                       | a 1 0 9 s; x 1 5 7 s; a' 1 20 30 s
            sync   |                       | a 1 0 9 ?; x 1 5 7 s
            sync   |                       | a 1 0 9 s; x _ 5 7 ?
            pool   |                       | a null 0 9 s; a 1 10 19 t; b 2 20 29 u; x 3 20 29 u
            pool   | NOT_ALLOWED           | a "x" 0 9 s; a 1 10 19 t; b 2 20 29 u; x 3 20 29 u
            sync   | ANSWERS_DIFFER        | a 1 0 9 s; x 1 5 7 s; a' 1 20 30 -
            sync   | ANSWERS_DIFFER        | a 1 0 9 s; x 1 5 7 s; x' 2 20 30 s
            sync   | REFUSED_BUT_DELIVERED | a 1 0 9 -; x 1 5 7 s
            sync   | LOST                  | a 1 0 9 s; x _ 5 7 -
            sync   | INVENTED              | a 1 0 9 s; x 2 5 7 s
            sync   | SHARED_STEP           | a 1 0 4 s; x 1 5 7 s
            sync   | SHARED_STEP           | a 1 0 9 s; x 1 0 9 s; a 2 0 9 s; x 2 0 9 s
            sync   | SHARED_STEP           | a 1 0 9 s; x 1 0 9 s; d/a 2 0 9 s; d/x 2 0 9 s
            sync   | REORDERED             | a 1 10 19 s; a 2 0 9 t; x 2 0 9 t; x 1 10 19 s
            sync   | NOT_ALLOWED           | a 1 0 9 s; a 1 0 9 t; x 1 0 9 t; x 1 0 9 s
            apart  | SHARED_STEP           | a 1 0 9 s; x 1 0 9 s; b 2 0 9 s; y 2 0 9 s
            fork   | HALF_DELIVERED        | a 1 0 9 s; x 1 0 9 s; y _ 0 9 -
            fork   | HALF_DELIVERED        | a 1 0 9 s; x 1 0 9 s; y 1 0 9 t
            fork   | NOT_ALLOWED           | a 1 0 9 ?; x 1 0 9 s; y 1 0 9 t
            queue  |                       | a 1 0 9 s; a 2 0 9 t; x 1 20 29 u
            queue  |                       | a 1 0 9 s; a 2 0 9 t; x _ 10 19 ?; x 2 20 29 u
            queue  | LOST                  | a 1 0 9 s; a 2 0 9 t; x 2 20 29 u
            queue  | DOUBLED               | a 1 0 9 s; x 1 20 29 t; x 1 30 39 u
            queue  | REORDERED             | a 1 0 9 s; a 2 0 9 t; x 2 20 29 u; x 1 20 29 v
            queue  | OVERFULL              | a 1 0 9 s; a 2 0 9 t; a 3 0 9 u; x 1 20 29 v; x 2 20 29 w; x 3 20 29 z
            queue  | NOT_ALLOWED           | a 1 10 19 s; x 1 0 9 t
            chain  |                       | a 1 0 9 s; a 1 10 19 t; x 1 20 29 u; a 1 30 39 v
            chain  | NOT_ALLOWED           | a 1 0 9 s; a 1 10 19 t; a 1 20 29 u
            merge  |                       | a 1 0 9 s; b 2 9 19 t; x 2 20 29 u; x 1 20 29 v
            merge  | NOT_ALLOWED           | a 1 0 9 s; b 2 10 19 t; x 2 20 29 u; x 1 20 29 v
            lossy  |                       | x 2 0 50 t; a 1 9 20 s; a 2 40 50 t
            lossy  | NOT_ALLOWED           | x 2 0 50 t; a 1 10 20 s; a 2 40 50 t
            lossy  |                       | x _ 0 29 -; a 1 10 20 s
            lossy  | NOT_ALLOWED           | x _ 0 30 -; a 1 10 20 s
            lossy  |                       | x _ 0 99 ?; a 1 10 20 s
            shed   |                       | a 1 0 9 s; a 2 10 19 t; x 1 0 29 u; a 3 30 39 v; x 3 30 39 w
            shed   | NOT_ALLOWED           | a 1 0 9 s; a 2 10 19 t; x 2 20 29 u
            rival  |                       | x 2 0 50 t; x _ 0 99 -; a 1 20 30 s; b 2 20 50 t
            rival  | NOT_ALLOWED           | x 2 0 50 t; x _ 0 99 -; a 1 20 30 s; b 2 40 50 t
            crossed|                       | x 1 0 50 s; y 2 0 50 t; x _ 0 99 -; y _ 0 99 -; a 1 20 30 s; b 2 20 30 t
            prefer |                       | a 1 15 50 t; b 2 20 30 s; x 2 20 30 s; x 1 40 50 t
            prefer | NOT_ALLOWED           | a 1 0 50 t; b 2 20 30 s; x 2 20 30 s; x 1 40 50 t
            double |                       | a 1 0 9 s; x 2 10 19 t; a "text" 20 29 u; a 2 30 39 v; x 4 40 49 w; dead-letter 0 50 59 z
            double | NOT_ALLOWED           | a 1 0 9 s; x 1 10 19 t
            double | NOT_ALLOWED           | a 1 0 9 s; a 2 10 19 t; x 4 20 29 u
            halve  |                       | a 0 0 9 s; dead-letter 0 10 19 z; a 1 20 29 t; x 2 30 39 u
            halve  | NOT_ALLOWED           | a 2 0 9 s; a 1 20 29 t; x 2 30 39 u
            halve  | NOT_ALLOWED           | a 2 0 9 s; dead-letter 0 10 19 z; a 1 20 29 t; x 2 30 39 u
            relay  |                       | a 1 0 9 s; a 2 20 29 t; x 2 30 39 u
            relay  | NOT_ALLOWED           | a 0 0 9 s; a 2 20 29 t; x 2 30 39 u
            share  |                       | a 4 0 9 s; b 0 0 9 t; a 6 20 29 u
            share  | NOT_ALLOWED           | a 4 0 9 s; b 2 0 9 t; a 6 20 29 u
            mixed  |                       | a 2 0 9 s; b 4 10 19 t; x 2 10 19 t; a 1 20 29 u
            mixed  |                       | a 0 0 9 s; b 4 10 19 -; a 1 20 29 u
            mixed  | NOT_ALLOWED           | a 2 0 9 s; b 4 10 19 -; a 1 20 29 u
            mixed  | NOT_ALLOWED           | a 0 0 9 s; a 1 20 29 u
            own    |                       | a "text" 0 9 s; a 1 20 29 t; x 2 30 39 u
            own    | NOT_ALLOWED           | a 2 0 9 s; a 1 20 29 t; x 2 30 39 u
            own    | NOT_ALLOWED           | a 0 0 9 s; a 1 20 29 t; x 2 30 39 u
            divide |                       | a "text" 0 9 s; a 2 20 29 t; x 2 30 39 u
            divide |                       | a 4 0 9 s; a 2 20 29 t; x 2 30 39 u
            divide | NOT_ALLOWED           | a 1 0 9 s; a 2 20 29 t; x 2 30 39 u
            divide | NOT_ALLOWED           | a 0 0 9 s; a 2 20 29 t; x 2 30 39 u
            sum    | NOT_ALLOWED           | a 1 0 9 s; x 6 10 19 t; a -1 20 29 u; a 2 30 39 v; x 2 40 49 w
            sum    | NOT_ALLOWED           | a -1 0 9 u; a 2 30 39 v; x 3 40 49 w
            ratio  |                       | a "x" 0 9 s; b 1 10 19 ?; a 6 20 29 u
            ratio  | NOT_ALLOWED           | a 4 0 9 s; b 0 10 19 ?; a 6 20 29 u
            total  | NOT_ALLOWED           | a "pq" 0 9 s; y "pq" 20 29 u; a 1 30 39 v; x 2 40 49 w
            total  | NOT_ALLOWED           | a "p" 0 9 s; a "" 10 19 t; y "p" 20 29 u; a 1 30 39 v; x 2 40 49 w
            total  |                       | a "p" 0 9 s; a "q" 10 19 t; y "pq" 20 29 u
            total  | NOT_ALLOWED           | a "p" 0 9 s; a "q" 10 19 t; y "pq" 20 29 u; a 1 30 39 v; x 2 40 49 w
            queue  | INVENTED              | dead-letter 0 50 59 z
            latest |                       | a 1 0 9 s; x 1 10 19 t; x 1 20 29 u; a 2 20 29 v; x 2 30 39 w
            latest | NOT_ALLOWED           | a 1 0 9 s; a 2 10 19 t; x 1 20 29 u
            turns  |                       | a 1 0 9 s; x 1 0 9 s; a 2 10 19 t; y 2 10 19 t
            turns  | NOT_ALLOWED           | a 1 0 9 s; x 1 0 9 s; a 2 10 19 t; x 2 10 19 t
            """)
    void judges(String connector, @Nullable Kind expected, String history) {
        Findings findings = check(checker(connector), history);
        assertThat(findings.undecided()).isEmpty();
        assertThat(findings.violations().stream().map(Violation::kind).distinct())
                .as("%s", findings)
                .containsExactlyElementsOf(Stream.ofNullable(expected).toList());
    }

    @Test
    void namesTheLossyChannelThatShouldHavePassed() {
        assertThat(check(checker("lossy"), "x _ 0 30 -; a 1 10 20 s")
                        .violations()
                        .getFirst()
                        .text())
                .contains("step s", "put of 1 at c/a", "lost an item that it could have passed");
    }

    @Test
    void theLastItemIsLostOnlyIfTheRunWasDrained() {
        String history = "a 1 0 9 s; x _ 10 99 -";
        assertThat(check(checker("queue"), history).violations()).isEmpty();
        assertThat(check(checker("queue"), history).undecided())
                .singleElement()
                .asString()
                .contains("never got");
        assertThat(check(checker("queue").drained(true), history).violations())
                .extracting(Violation::kind)
                .containsExactly(Kind.LOST);
    }

    @ParameterizedTest(name = "{0}: {1} {2}")
    @CsvSource(delimiter = '|', textBlock = """
            queue  | LOST | a 1 0 9 s; a 1 10 19 t; x 1 20 29 u; x _ 30 99 -
            queue  |      | a 1 0 9 s; a 1 10 19 t; x 1 20 29 u; x 1 30 39 v; x _ 40 99 -
            queue  |      | a 1 0 9 s; a 1 10 19 ?; x 1 20 29 u; x _ 30 99 -
            chain  | LOST | a 1 0 9 s; a 1 10 19 t; x 1 20 29 u; x _ 30 99 -
            double | LOST | a 1 0 9 s; x _ 10 99 -
            halve  | LOST | a 1 0 9 s; x _ 10 99 -
            halve  |      | a 0 0 9 s; x _ 10 99 -
            shed   | LOST | a 1 0 9 s; x _ 10 99 -
            shed   |      | a 1 0 9 s; a 2 10 19 t; x 1 20 29 u; x _ 30 99 -
            """)
    void aDrainedRunLeavesNothingThatAReaderCouldGet(String name, @Nullable Kind kind, String history) {
        Findings findings = check(checker(name).drained(true), history);
        assertThat(findings.violations())
                .extracting(Violation::kind)
                .containsExactlyElementsOf(Stream.ofNullable(kind).toList());
        assertThat(findings.undecided()).isEmpty();
        Findings withoutTheMark = check(checker(name), history);
        assertThat(withoutTheMark.violations()).isEmpty();
        assertThat(withoutTheMark.undecided()).hasSize(kind == null ? 0 : 1);
    }

    @Test
    void anEarlierRunMayHaveMovedATokenOn() {
        String history = "a 1 0 9 s; y 1 0 9 s; a 2 10 19 t; x 2 10 19 t";
        assertThat(check(checker("turns"), history).clean()).isTrue();
        assertThat(check(checker("turns").fresh(true), history).count()).isOne();
    }

    @Test
    void saysUndecidedWhenHiddenMovesNeverEnd() {
        Connector counter = Treo.compileText(
                "main",
                Treo.libraryImports()
                        + "main(x) { fifofull<0>(p, q) transformer<\"value + 1\">(q, r) fifo1(r, p) lossy(p, x) }",
                Map.of());
        Findings findings = check(new HistoryChecker(Map.of("c", counter)), "x -1 0 9 s");
        assertThat(findings.violations()).isEmpty();
        assertThat(findings.undecided()).singleElement().asString().contains("ran out", "step s");
        assertThat(check(new HistoryChecker(Map.of("c", counter)), "x 100 0 9 s")
                        .clean())
                .isTrue();
    }

    @Test
    void alsoIfEachOfThemHasManyWaysForACellToFail() {
        Connector counter = Treo.compileText("main", Treo.libraryImports() + """
                main(a, x) { fifofull<0>(p, q) transformer<"value + 1">(q, r) fifo1(r, p) lossy(p, x) odd(a, a, a, x) }
                odd(a?, b?, c?, d!) { #RBA $m = 0; {a, b, c} $m' = a {a, b, c, d} d = $m + a + b + c }""", Map.of());
        StringBuilder history = new StringBuilder("x -1 0 9 s");
        for (int put = 1; put <= 30; put++) {
            history.append("; a %1$d %1$d0 %1$d9 s%1$d".formatted(put));
        }
        assertThat(check(new HistoryChecker(Map.of("c", counter)).fresh(true), history.toString())
                        .undecided())
                .singleElement()
                .asString()
                .contains("ran out");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            pool  | "x" | true  | a "x" 0 9 s; a 1 10 19 t; b 2 20 29 u; x 3 20 29 u
            pool  | "y" | false | a "x" 0 9 s; a 1 10 19 t; b 2 20 29 u; x 3 20 29 u
            total | "x" | true  | a "x" 0 9 s; a 1 10 19 t; x 2 20 29 u
            total | "y" | false | a "x" 0 9 s; a 1 10 19 t; x 2 20 29 u
            """)
    void anyItemMayGoThatAnOperatorHasNamed(String connector, String item, boolean allowed, String history)
            throws IOException {
        HistoryChecker checker = checker(connector).fresh(true);
        checker.read(Files.writeString(
                folder.resolve("orders.jsonl"), "{\"op\":\"dead-add\",\"connector\":\"c\",\"value\":" + item + "}"));
        assertThat(check(checker, history).violations().isEmpty()).isEqualTo(allowed);
    }

    /** No take shows the time of the stamp that was set aside. */
    @Test
    void soMayAStampedOne() {
        Connector stamping = Treo.compileText(
                "main",
                Treo.libraryImports() + "\nmain(a, x) { stamp(a, s) fifo<9>(s, m) filter<\"value.value > 0\">(m, x) }",
                Map.of());
        String stamp = "{\"client\":\"client\",\"seq\":%1$d,\"at\":\"2027-01-01T00:00:0%1$d.000Z\",\"value\":%1$d}";
        HistoryChecker checker = new HistoryChecker(Map.of("c", stamping)).fresh(true);
        checker.addLetter("c", Value.json(stamp.formatted(1)));

        assertThat(check(checker, "a 1 0 9 s; a 2 10 19 t; x " + stamp.formatted(2) + " 20 29 u")
                        .violations())
                .isEmpty();
    }

    /** Items pass a buffer and then the channels, and the reader gets {@code got} and no more. */
    private Findings checkFile(String channels, List<String> put, List<String> got) throws IOException {
        List<String> lines = new ArrayList<>();
        String line = """
                {"op":"%s","port":"c/%s","client":"c","seq":%3$d,"sentNs":%3$d0,"answeredNs":%3$d9,\
                "outcome":"completed","step":"%3$d","value":%4$s}""";
        put.forEach(item -> lines.add(line.formatted("put", "a", lines.size() + 1, item)));
        got.forEach(item -> lines.add(line.formatted("take", "x", lines.size() + 1, item)));
        String text = Treo.libraryImports() + "\nmain(a, x) { fifo<9>(a, m) " + channels + " }" + SLOT
                + "\nseek<f:string>(a?, b!) { #RBA {a, b} b = f(a) }";
        HistoryChecker checker = new HistoryChecker(Map.of("c", Treo.compileText("main", text, Map.of())));
        checker.read(Files.write(folder.resolve("run.jsonl"), lines));
        return checker.drained(true).check();
    }

    private static String transformer(String expression) {
        return "transformer<\"" + expression + "\">(m, x)";
    }

    private static String text(int characters) {
        return '"' + "t".repeat(characters) + '"';
    }

    static Stream<Arguments> itemsPastALimit() {
        String search = "value.contains(value)";
        String doubling = "size([value]" + ".map(x, x + x)".repeat(40) + ") > 0";
        String filter = "filter<\"" + search + "\">";
        String seek = "seek<\"" + search + "\">";
        return Stream.of(
                arguments(transformer("value.map(x, x + 1)"), "[" + "7,".repeat(10_000) + "7]", "[7]", "[8]"),
                arguments(transformer("value + value"), text(600_000), text(9), text(18)),
                arguments(transformer("[value]"), DEEPEST, "[]", "[[]]"),
                arguments(transformer("value == '' || " + doubling), text(9), text(0), "true"),
                arguments(transformer(search), text(40_000), text(9), "true"),
                arguments(filter + "(m, x)", text(40_000), text(9), text(9)),
                arguments(seek + "(m, x)", text(40_000), text(9), "true"),
                arguments("slot(m, n) " + seek + "(n, x)", text(40_000), text(9), "true"),
                arguments("slot(m, n) " + filter + "(n, x)", text(40_000), text(9), text(9)));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("itemsPastALimit")
    void onlyAnItemPastALimitOfExpressionsMayBeSetAside(String channels, String past, String within, String result)
            throws IOException {
        assertThat(checkFile(channels, List.of(past, within), List.of(result)))
                .isEqualTo(new Findings(List.of(), List.of()));
        assertThat(checkFile(channels, List.of(within, within), List.of(result)).count())
                .isOne();
    }

    @Test
    void aGroupMayBeDeeperThanAnyPutButNoExpressionReadsIt() throws IOException {
        String join = "sync(m, i[1]) join<\"0\", \"1h\", 9>(i[1..1], o, late) syncdrain(late, late) ";
        List<String> group = List.of("{\"key\":0,\"items\":[" + DEEPEST + "]}");

        assertThat(checkFile(join + "sync(o, x)", List.of(DEEPEST), group).clean())
                .isTrue();
        assertThat(checkFile(join + "filter<\"value.key == 0\">(o, x)", List.of(DEEPEST), List.of())
                        .clean())
                .isTrue();
    }

    @Test
    void anItemNearTheLimitOfCostMayAlsoArrive() throws IOException {
        assertThat(checkFile(transformer("value.contains(value)"), List.of(text(20_000)), List.of("true"))
                        .clean())
                .isTrue();
    }

    @Test
    void valuesAreReadAsTheyWereWritten() throws IOException {
        assertThat(checkFile(transformer("value * 1.25"), List.of("1.2345678E7"), List.of("15432097.5"))
                        .clean())
                .isTrue();
        List<String> odd = List.of(DEEPEST, "1e99999999999", "\"\\ud800\"");
        assertThat(checkFile("sync(m, x)", odd, odd).clean()).isTrue();
        assertThat(checkFile(transformer("size(value)"), List.of(DEEPEST), List.of("1"))
                        .clean())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "0.12345678901234567890123, 0.12345678901234567999999, false",
        "0.12345678901234567890123, 0.12345678901234568, false",
        "1e400, 2e400, false",
        "1e-400, 0, false",
        "0.12345678901234567890123, 123456789012345678901230e-24, true",
        "-0.0, 0, true"
    })
    void everyDigitOfANumberCounts(String put, String got, boolean same) throws IOException {
        assertThat(checkFile("sync(m, x)", List.of(put), List.of(got)).clean()).isEqualTo(same);
    }

    @Test
    void readsFilesAsOtherToolsWriteThem() throws IOException {
        Path puts = Files.writeString(folder.resolve("puts.jsonl"), "\uFEFF" + """
                {"op":"put","port":"c/a","client":"é","seq":1,"value":{"a":1,"b":null},"sentNs":0,"answeredNs":null,"outcome":null}\r
                \r
                {"op":"put","port":"c/a","client":"é","seq":1,"value":{"a":1,"b":null},"sentNs":5,"answeredNs":9,"outcome":"completed","step":7,"via":"s1"}\r
                {"op":"put","port":"c/a","client":"é","seq":2,"value":null,"sentNs":5,"answeredNs":9,"outcome":"unknown"}""");
        Path takes = Files.writeString(folder.resolve("takes.jsonl"), """
                {"op":"take","port":"c/x","client":"r","seq":1,"value":{"b": null, "a": 1},"sentNs":0,"answeredNs":9,"outcome":"completed","step":"7"}
                {"op":"take","port":"c/x","client":"r","seq":2,"value":null,"sentNs":0,"answeredNs":9,"outcome":"completed","step":"8"}
                {"op":"take","port":"c/x","client":"r","seq":3,"sentNs":0}
                """);
        HistoryChecker checker = checker("sync");
        checker.read(puts);
        checker.read(takes);
        assertThat(checker.check()).isEqualTo(new Findings(List.of(), List.of()));
        assertThat(checker.calls()).isEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"op":"put","port":"c/a                                                  | not JSON
            [1]                                                                      | must be a JSON object
            {"op":"get","port":"c/x","client":"r","seq":1,"sentNs":0}                | one of [put, take], not get
            {"op":"take","port":"e/x","client":"r","seq":1,"sentNs":0}               | no connector e
            {"op":"take","port":"c/z","client":"r","seq":1,"sentNs":0}               | c has no port z
            {"op":"take","port":"c/a","client":"r","seq":1,"sentNs":0}               | c/a is not a take port
            {"op":"take","port":"c/x","client":"r","seq":"1","sentNs":0}             | "seq" must be an integer
            {"op":"put","port":"c/a","client":"r","seq":1,"sentNs":0}                | "value" is missing
            """)
    void namesTheLineOfBadInput(String line, String cause) throws IOException {
        Path file = Files.writeString(
                folder.resolve("bad.jsonl"),
                "{\"op\":\"take\",\"port\":\"c/x\",\"client\":\"r\",\"seq\":1,\"sentNs\":0}\n" + line + "\n");
        assertThatThrownBy(() -> checker("sync").read(file))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("bad.jsonl:2: ")
                .hasMessageContaining(cause);
    }
}
