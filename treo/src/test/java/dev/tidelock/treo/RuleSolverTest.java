package dev.tidelock.treo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Guard;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Rule.Assignment;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.List;
import org.junit.jupiter.api.Test;

class RuleSolverTest {
    private static final Term A = new Term.Input(0);
    private static final Term CELL = new Term.Memory(0);
    private static final Term EMPTY = new Term.Empty();

    private static Primitive.Rules automaton(String body) {
        String text =
                "t(a, b, c) { r<7, \"value > 1\">(a, b, c) } r<k:int, P:string>(a?, b!, c!) { #RBA " + body + " }";
        return (Primitive.Rules) Sources.compile(text).channels().getFirst().primitive();
    }

    private static Rule only(String rule) {
        List<Rule> rules = automaton(rule).rules();
        assertThat(rules).hasSize(1);
        return rules.getFirst();
    }

    @Test
    void equationsAreSymmetricAndSolvedInAnyOrder() {
        assertThat(only("{a, b, c} c = $m', $m' = b, a = b"))
                .isEqualTo(new Rule(
                        List.of(0),
                        List.of(new Assignment(0, A), new Assignment(1, A)),
                        List.of(),
                        List.of(new Assignment(0, A))));
    }

    @Test
    void bothStylesOfFiringMeanTheSame() {
        Rule take = new Rule(
                List.of(),
                List.of(new Assignment(0, CELL)),
                List.of(new Guard.Not(List.of(new Guard.Equal(CELL, EMPTY)))),
                List.of(new Assignment(0, EMPTY)));

        assertThat(only("{~a, b} $m != null, b = $m, $m' = null")).isEqualTo(take);
        assertThat(only("a = *, !(b = *), $m != *, $m = b, $m' = *")).isEqualTo(take);
    }

    @Test
    void aCellThatAnEquationOnlyReadsKeepsItsContent() {
        assertThat(only("{a, b} b = $m'")).isEqualTo(only("{a, b} b = $m"));
        assertThat(only("{a, b} $m' = b").updates()).containsExactly(new Assignment(0, new Term.Constant(Value.NULL)));
    }

    @Test
    void soDoTwoSuchCellsInEitherOrder() {
        assertThat(only("{a, b} b = $m', b = $n'")).isEqualTo(only("{a, b} b = $m, b = $n"));
        assertThat(only("{a, b} b = $n', b = $m'")).isEqualTo(only("{a, b} b = $n, b = $m"));
    }

    @Test
    void aSecondEquationForAnOutputIsAGuard() {
        assertThat(only("{a, b} b = a, b = k").guards())
                .containsExactly(new Guard.Equal(A, new Term.Constant(Value.json("7"))));
    }

    @Test
    void timesAndBytesDoNotPassThroughJsonBetweenOperations() {
        Term hour = new Term.Constant(Value.json("\"1h\""));
        assertThat(only("{a, b} b = timestamp(a) + duration(\"1h\")")
                        .outputs()
                        .getFirst()
                        .term())
                .isEqualTo(new Term.Cel("timestamp(x1) + duration(x2)", List.of("x1", "x2"), List.of(A, hour)));
        assertThat(only("{a, b} b = P(-(size(bytes(a)) + a))")
                        .outputs()
                        .getFirst()
                        .term())
                .isEqualTo(new Term.Cel(
                        "[(-(size(bytes(x1)) + x2))].map(value, (value > 1))[0]", List.of("x1", "x2"), List.of(A, A)));
    }

    @Test
    void arithmeticHasOrdinaryPrecedence() {
        Term two = new Term.Constant(Value.json("2"));
        Term product = new Term.Cel("a * b", List.of("a", "b"), List.of(CELL, two));

        assertThat(only("b = a + $m * 2").outputs())
                .containsExactly(new Assignment(0, new Term.Cel("a + b", List.of("a", "b"), List.of(A, product))));
    }

    @Test
    void aStringParameterIsARelation() {
        Term test = new Term.Cel("value > 1", List.of("value"), List.of(A));

        assertThat(only("{a} !P(a)").guards())
                .containsExactly(new Guard.Not(List.of(new Guard.Equal(test, new Term.Constant(Value.json("true"))))));
    }

    @Test
    void anOutputWithoutAValueCarriesNull() {
        Term nothing = new Term.Constant(Value.NULL);

        assertThat(only("{b, c} b = c").outputs())
                .containsExactly(new Assignment(0, nothing), new Assignment(1, nothing));
    }

    @Test
    void impossibleRulesGoAndTheRestAreOrderedByPorts() {
        List<Rule> rules =
                automaton("{a, b} b = a {a} false {a} a = * {a} true").rules();

        assertThat(rules).extracting(rule -> rule.outputs().size()).containsExactly(0, 1);
    }

    @Test
    void aRuleMayOnlyMoveItemsBetweenCells() {
        assertThat(only("{~a} $m' = *, $n' = $m").updates())
                .containsExactly(new Assignment(0, EMPTY), new Assignment(1, CELL));
    }

    @Test
    void initialValuesMayLackTheirSemicolon() {
        assertThat(automaton("$x = k + 1; $y = null; $z = k {b} b = $z").cells())
                .containsExactly(
                        new Primitive.Cell("x", Value.json("8")),
                        new Primitive.Cell("y", null),
                        new Primitive.Cell("z", Value.json("7")));
    }
}
