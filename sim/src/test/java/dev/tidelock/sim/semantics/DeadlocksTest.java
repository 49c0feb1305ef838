package dev.tidelock.sim.semantics;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidelock.automaton.deadlock.Deadlocks;
import dev.tidelock.automaton.deadlock.Deadlocks.Report;
import dev.tidelock.automaton.deadlock.Deadlocks.Verdict;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Part;
import dev.tidelock.treo.Treo;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadlocksTest {

    static List<Part> plan(Connector connector) {
        return Planner.plan("main", 1, connector, List.of(), ShardSlot.madeUp(List.of()))
                .parts();
    }

    private static List<Part> plan(String definitions) {
        return plan(Treo.compileText("main", Treo.libraryImports() + definitions, Map.of()));
    }

    private static Report analyse(String definitions) {
        return Deadlocks.analyse(plan(definitions));
    }

    /** A search of this cascade goes as deep as it is long, and each of its decisions rests on all the earlier ones. */
    @Test
    void aDeepSearchEndsWithTheBudget() {
        List<Part> parts = plan("""
                main(in, token[1..5000], spill) {
                  fifo<10>(in, x[0])
                  for i = 1..5000 { xrouter(x[i-1], x[i], job[i]) syncdrain(job[i], free[i]) fifo1(token[i], free[i]) }
                  fifo<10>(x[5000], spill)
                }""");
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        assertThat(Deadlocks.analyse(parts, 2_000_000).verdict()).isNotEqualTo(Verdict.PROVEN);
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100 << 20);
    }

    @Test
    void noItemBecomesADeadLetterWithoutAnExpression() {
        Report report = analyse("""
                main(in, out) {
                  fifo<2>(in, head) syncdrain(in, turn) fifofull<0>(out, turn)
                  lossy(head, kept) lossy(head, stale) sync(kept, out) sync(stale, turn)
                  sync(kept, one) sync(stale, one) syncdrain(head, one)
                }""");
        assertThat(report.verdict()).isEqualTo(Verdict.NONE);
    }

    @Test
    void costlyExpressionsCountTowardsTheBudget() {
        String costly = "size(['text']" + ".map(a, a + a)".repeat(30) + ") > value";
        List<Part> parts =
                plan("main(a, b) { fifo<1000>(a, x) filter<\"" + costly + "\">(x, y) syncdrain(x, y) sync(y, b) }");
        assertThat(Deadlocks.analyse(parts, 200_000).verdict()).isEqualTo(Verdict.UNDECIDED);
    }

    @ParameterizedTest
    @CsvSource({
        "hard/bays,25",
        "hard/bays,1000",
        "hard/broadcast,1000",
        "hard/funnel,1000",
        "hard/corridor,",
        "hard/handoff,",
        "quaymark/berthing,",
        "quaymark/dispatch,",
        "quaymark/gate,",
        "quaymark/manifest,"
    })
    void theExamplesAreProvenFreeOfDeadlock(String example, String size) {
        Connector connector = Treo.compile(
                Path.of("../examples", example + ".treo"), List.of(), size == null ? Map.of() : Map.of("n", size));
        List<Part> parts = plan(connector);
        assertThat(Deadlocks.analyse(parts))
                .isEqualTo(new Report(Verdict.NONE, List.of(), false, List.of(), List.of(), List.of()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', textBlock = """
            main(p[1..300]) { sequencer(p[1..300]) }
            main(p[1..300], o) { alternator(p[1..300], o) }
            main(x[1..1000], y[1..1000]) { barrier(x[1..1000], y[1..1000]) }
            main(a, b) { variable(a, b) }
            main(a, o[1..100]) { fifo1(a, x) { filter<"value.n > " + i>(x, o[i]) | i : <1..100> } }
            main(a, b) { fifo<1000>(a, x) filter<"value.tags.exists(t, t == 'x')">(x, b) }
            main(a, b) { fifo<1000>(a, x) filter<"value.n > 4">(x, b) filter<"value.n <= 4">(x, b) }
            main(a, b) { filter<"value.kind == 'ship' && value.n > 3">(a, b1) syncdrain(a, b1) sync(b1, b) }
            main(a, r, b, o) { syncdrain(a, t) sync(a, b) fifo1(t, u) syncdrain(u, r) fifofull<1>(u, t) fifo<999>(r, o) }
            """)
    void commonShapesAreProvenFreeOfDeadlock(String definition) {
        Report report = analyse(definition);
        assertThat(report.verdict()).isEqualTo(Verdict.NONE);
        assertThat(report.neverFire()).isEmpty();
    }

    @Test
    void aTokenThatIsNeverReturnedGivesTheShortestWay() {
        Report report = analyse("""
                main(a, b, c) {
                  fifofull<1>(back, t) xrouter(t, u[1..2])
                  syncdrain(a, u[1]) fifo1(u[1], back)
                  syncdrain(b, u[2]) fifo1(b, c)
                }""");
        assertThat(report.verdict()).isEqualTo(Verdict.PROVEN);
        assertThat(report.shortest()).isTrue();
        assertThat(report.path()).hasSize(2);
        assertThat(report.path().getFirst()).contains("put 1 at b");
        assertThat(report.path().getLast()).contains("take at c");
    }

    @Test
    void aRingWithNoTokenIsStuckFromTheStart() {
        Report report = analyse("main(a, b) { fifo1(x, y) fifo1(y, x) syncdrain(a, x) sync(y, b) }");
        assertThat(report.verdict()).isEqualTo(Verdict.PROVEN);
        assertThat(report.path()).isEmpty();
        assertThat(report.neverFire()).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void aBufferThatNobodyCanReadFillsUp() {
        Report report = analyse("""
                main(a, b) { transformer<"value">(a, c) fifo<5000>(c, x) sync(x, b) sync(x, b) }""");
        assertThat(report.path()).singleElement().asString().endsWith("(5000 times)");
        assertThat(report.state()).containsExactly("c->x is full");
        assertThat(report.neverFire()).containsExactly("b");
    }

    @Test
    void anItemThatWedgesABufferIsNamed() {
        Report report = analyse("""
                main(a, b) { fifo1(a, x) filter<"value.n > 4">(x, y) syncdrain(x, y) sync(y, b) }""");
        assertThat(report.path()).containsExactly("put {\"n\":4} at a, write a->x");
    }

    @Test
    void aDeadlockBehindTooManyStatesIsFoundByDiving() {
        Report report = analyse("""
                main(a, b) { xrouter(a, x[1..40]) { fifo1(x[i], y) | i : <1..40> } sync(y, b) sync(y, b) }""");
        assertThat(report.verdict()).isEqualTo(Verdict.PROVEN);
        assertThat(report.shortest()).isFalse();
        assertThat(report.path()).hasSize(40);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            UNDECIDED @ main(a, b) { transformer<"{'tonnes': value.kg / 1000}">(a, x) filter<"value.weight > 20">(x, b) }
            NONE      @ main(a, b) { transformer<"{'tonnes': value.kg / 1000}">(a, x) filter<"value.tonnes > 20">(x, b) }
            NONE      @ main(a, b) { filter<"value.tags.exists(t, t == 'x') && timestamp(value.at).getHours() < 9">(a, b) }
            PROVEN    @ main(a, b) { fifo1(a, x) syncdrain(a, x) sync(x, b) syncspout(p, q) }
            UNDECIDED @ main(a) { syncspout(p, q) prioritymerger(p, a, x) }
            UNDECIDED @ main(a) { sum(a) } sum(a?) { #RBA {a} $s = *, $s' = a {a} $s != *, $s' = $s + a }
            """)
    void onlyStepsThatAreRunRuleOutADeadlock(Verdict verdict, String definition) {
        assertThat(analyse(definition).verdict()).isEqualTo(verdict);
    }

    @Test
    void whatCannotBeToldIsUndecided() {
        String hidden = """
                main(a, b) { fifo1(a, x) filter<"size(string(value)) != 77">(x, y) syncdrain(x, y) sync(y, b) }""";
        assertThat(analyse(hidden).verdict()).isEqualTo(Verdict.UNDECIDED);
        assertThat(Deadlocks.analyse(plan("main(p[1..30]) { sequencer(p[1..30]) }"), 100)
                        .verdict())
                .isEqualTo(Verdict.UNDECIDED);
    }

    @Test
    void onlyOpposedPrioritiesAreWarnedOf() {
        assertThat(analyse("main(a, b, x, y) { prioritymerger(a, b, x) prioritymerger(b, a, y) }")
                        .warnings())
                .singleElement()
                .asString()
                .contains("oppose");
        assertThat(analyse("main(a, b, c, y) { prioritymerger(a, b, x) prioritymerger(c, x, y) }")
                        .warnings())
                .isEmpty();
    }
}
