package dev.tidelock.automaton.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.End;
import dev.tidelock.model.Primitive;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gang of 12 tasks has 11 workers, which backtracking cannot rule out within its limit. If they are in two teams, nor can a matching. */
class HopelessChoicesTest {
    private static final int TASKS = 12;

    private final Rig rig = new Rig();

    @Test
    void aStepBehindThemFires() {
        rig.add(new Primitive.Router(), "in", "a rest").add(new Primitive.Router(), "rest", "b spare");
        addGang("a");
        addGang("b");

        assertThat(staff().request("spare in").fire()).isEqualTo("in spare=in");
    }

    @Test
    void alsoThroughARouterThatHasNotBeenAskedYet() {
        rig.add(new Primitive.Router(), "in", "a b")
                .add(new Primitive.Transformer("value"), "b", "rest")
                .add(new Primitive.Router(), "rest", "spare w12");
        addGang("a");

        assertThat(staff().request("spare in").fire()).isEqualTo("in spare=in");
    }

    @Test
    void soDoesThatOfTheNextWriter() {
        rig.add(new Primitive.Filter("value == 1"), "in", "a").add(new Primitive.Filter("value == 2"), "in", "spare");
        addGang("a");

        assertThat(staff().request("spare").put("in", "1").put("in", "2").fire())
                .isEqualTo("in spare=2");
    }

    @Test
    void soDoesOneBehindTwentyInARow() {
        rig.ports("in0", "in20");
        for (int gang = 0; gang < 20; gang++) {
            String own = "g" + gang + "w";
            rig.add(new Primitive.Router(), "in" + gang, "a%d b%d".formatted(gang, gang))
                    .add(new Primitive.Transformer("value"), "b" + gang, "in" + (gang + 1))
                    .ports("", workers(TASKS).replace("w", own));
            for (int task = 0; task < TASKS; task++) {
                rig.add(new Primitive.Router(), "a" + gang, workers(TASKS).replace("w", own));
            }
        }
        IntStream.range(0, 20).forEach(gang -> rig.request(workers(TASKS - 1).replace("w", "g" + gang + "w")));

        assertThat(rig.request("in20 in0").fire()).isEqualTo("in0 in20=in0");
    }

    @Test
    void aGangWaitsForItsLastWorker() {
        addGang("in");

        assertThat(staff().request("in").fire()).isEqualTo("idle");
        assertThat(rig.request("w12").fire()).contains("w12=in");
    }

    @Test
    void aPutThatStaysUndecidedIsRefusedWithTheLimit() {
        assertThat(staffTeams("in").request("in").fire()).isEqualTo("in");
        assertThat(rig.step.refusal()).contains("limit of 250000 dead ends");
    }

    @Test
    void soIsOneWhoseRivalDoes() {
        rig.ends(End.Kind.POP, "high").add(new Primitive.PriorityMerger(), "high in", "spare");
        assertThat(staffTeams("high").request("spare in high").fire()).isEqualTo("in");
        assertThat(rig.step.refusal()).isEqualTo(Search.PAST_LIMIT);
    }

    @Test
    void anExplanationNamesTheLimit() {
        assertThat(staffTeams("in").request("in").explain("in")).contains("w12", Search.PAST_LIMIT);
    }

    private void addGang(String node) {
        for (int task = 0; task < TASKS; task++) {
            rig.add(new Primitive.Router(), node, workers(TASKS));
        }
    }

    /** Eight more workers wait, for twenty tasks. */
    private Rig staffTeams(String node) {
        for (int task = 0; task < 20; task++) {
            rig.add(new Primitive.Router(), node, "p%d q%d".formatted(task, task))
                    .add(new Primitive.Filter("true"), "p" + task, "x" + task)
                    .add(new Primitive.Filter("true"), "q" + task, "y" + task)
                    .add(new Primitive.Router(), "x" + task, "w1 w2 w3 w4 w5 w6 e1 e2 e3 e4")
                    .add(new Primitive.Router(), "y" + task, "w7 w8 w9 w10 w11 w12 e5 e6 e7 e8");
        }
        String extras = workers(8).replace('w', 'e');
        rig.ports("", extras);
        return staff().request(extras);
    }

    private Rig staff() {
        return rig.ports("in", "spare " + workers(TASKS)).request(workers(TASKS - 1));
    }

    private static String workers(int count) {
        return IntStream.rangeClosed(1, count).mapToObj(number -> "w" + number).collect(Collectors.joining(" "));
    }
}
