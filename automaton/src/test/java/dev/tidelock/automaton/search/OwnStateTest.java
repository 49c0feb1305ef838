package dev.tidelock.automaton.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Guard;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Rule.Assignment;
import dev.tidelock.model.Term;
import dev.tidelock.model.Value;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Expressions that read a running total. */
class OwnStateTest {
    private static final Term TOTAL = new Term.Memory(0);
    private static final Term SUM = new Term.Cel("a + b", List.of("a", "b"), List.of(TOTAL, new Term.Input(0)));
    private static final Term SHARE = new Term.Cel("6 / a", List.of("a"), List.of(TOTAL));
    private static final Primitive ADDER = new Primitive.Rules(
            List.of(new Primitive.Cell("total", Value.json("0"))),
            List.of(
                    new Rule(List.of(0), List.of(), List.of(), List.of(new Assignment(0, SUM))),
                    new Rule(List.of(), List.of(new Assignment(0, SHARE)), List.of(), List.of())));

    @Test
    void aFailureOnTheTotalAloneWaitsAndIsExplained() {
        Rig rig = new Rig().add(ADDER, "in", "out").ports("in", "out");

        assertThat(rig.request("out").fire()).isEqualTo("idle");
        assertThat(rig.explain("out")).anyMatch(cause -> cause.matches("no item is at fault.*by zero"));

        assertThat(rig.put("in", "2").fire()).isEqualTo("in total=2");
        assertThat(rig.fire()).isEqualTo("out=3 total=2");
    }

    @Test
    void anItemIsNoOwnStateBehindAnotherCell() {
        Term second = new Term.Memory(1);
        Rule add = new Rule(List.of(0), List.of(), List.of(), List.of(new Assignment(0, SUM)));
        Rule set = new Rule(List.of(0), List.of(), List.of(), List.of(new Assignment(0, new Term.Input(0))));
        Rule start = new Rule(List.of(0), List.of(), List.of(new Guard.Equal(TOTAL, new Term.Empty())), set.updates());
        Rule shift = new Rule(List.of(), List.of(), List.of(), List.of(new Assignment(1, TOTAL)));
        Rule back = new Rule(List.of(), List.of(), List.of(), List.of(new Assignment(0, second)));

        assertThat(holdItems(set, shift)).containsExactly(true, true);
        assertThat(holdItems(start, add)).containsExactly(false, false);
        assertThat(holdItems(set, add, shift)).containsExactly(false, false);
        assertThat(holdItems(set, shift, back)).containsExactly(false, false);
    }

    private static List<Boolean> holdItems(Rule... rules) {
        var table = new RuleTable(new Primitive.Rules(List.of(), List.of(rules)), 1, 0, new int[] {0, 1});
        return List.of(table.holdsItems(0), table.holdsItems(1));
    }

    @Test
    void aRivalMayAddAnUnseenItemToAnUnknownTotal() {
        Rule add = new Rule(List.of(0), List.of(new Assignment(0, SUM)), List.of(), List.of(new Assignment(0, SUM)));
        Rig rig = new Rig()
                .add(
                        new Primitive.Rules(List.of(new Primitive.Cell("total", Value.json("0"))), List.of(add)),
                        "far",
                        "high")
                .add(new Primitive.PriorityMerger(), "high low", "out")
                .ports("low", "out")
                .cut("far", false, 1);

        assertThat(rig.setCertain("total", false).request("low out").fire()).isEqualTo("idle");
        assertThat(rig.explain("low")).contains("shard 1");
    }
}
