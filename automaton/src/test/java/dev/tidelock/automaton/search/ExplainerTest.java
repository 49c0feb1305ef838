package dev.tidelock.automaton.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.automaton.Patience;
import dev.tidelock.model.Primitive;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExplainerTest {
    @Test
    void aCandidateIsJudgedWithTheAskedEndReady() {
        Rig rig = new Rig()
                .add(new Primitive.Sync(), "in", "out")
                .add(new Primitive.Lossy(), "in", "out")
                .ports("in", "out");
        assertThat(rig.request("in").explain("out")).isEmpty();
    }

    @Test
    void aQuestionThatFailsHarmsOnlyItsAnswer() {
        Rig rig = new Rig().add(new Primitive.Sync(), "in", "out").ports("in", "out");
        List<Obstacle> answer = rig.automaton().explain(rig.end("in"), new Rig(), Patience.ENDLESS);
        assertThat(answer)
                .singleElement()
                .extracting(Obstacle::detail)
                .asString()
                .contains("a bug");
        assertThat(rig.request("in out").fire()).isEqualTo("in out=in");
    }
}
