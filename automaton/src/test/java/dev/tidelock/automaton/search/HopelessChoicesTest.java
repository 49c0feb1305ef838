package dev.tidelock.automaton.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Primitive;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gang of 12 tasks has 11 workers, which no search can rule out within its limit. */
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
    void anExplanationNamesTheLimit() {
        addGang("in");

        assertThat(staff().request("in").explain("in")).contains("w12", "the search for a step ran past its limit");
    }

    private void addGang(String node) {
        for (int task = 0; task < TASKS; task++) {
            rig.add(new Primitive.Router(), node, workers(TASKS));
        }
    }

    private Rig staff() {
        return rig.ports("in", "spare " + workers(TASKS)).request(workers(TASKS - 1));
    }

    private static String workers(int count) {
        return IntStream.rangeClosed(1, count).mapToObj(number -> "w" + number).collect(Collectors.joining(" "));
    }
}
