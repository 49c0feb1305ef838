package dev.tidelock.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Term 1 is of a release that only counted its terms, and 40000000 is a {@linkplain Terms date}. */
class UndatedLogTest {
    private static final String DATED = " 1 1 40000000";

    private final Stage stage = new Stage();

    @Test
    void aLogFromBeforeTheUpgradeIsGivenUpThoughItSeemsToMatch() {
        stage.play("group a b c; disk a" + DATED + "; disk b" + DATED + "; disk c 1 1");

        assertThatThrownBy(() -> stage.play("start a b c; deliver")).hasMessage("c has committed other entries than a");
    }

    @ParameterizedTest(name = "the third log has the terms {0}")
    @ValueSource(strings = {"1 1", "1"})
    void noLogIsGivenUpWhileOnlyTheLeadersIsDated(String third) {
        stage.play("group a b c; disk a" + DATED + "; disk b 1 1; disk c " + third);

        stage.play("start a b c; deliver; campaign a; deliver");

        assertAllEndAt(new Position(40_000_001, 4));
    }

    @Test
    void theUpgradeItselfKeepsEveryLog() {
        stage.play("group a b c; disk a 1 1 1; disk b 1 1; disk c 1");
        stage.actor("a").vote = new Write.Vote(40_000_000, "");

        stage.play("start a b c; deliver; campaign a; deliver");

        assertAllEndAt(new Position(40_000_001, 4));
    }

    @Test
    void anEmptyCopyTakesTheUndatedEntriesOneMessageAfterAnother() {
        stage.play("group a b c; disk a 1; start a b c; deliver; campaign a; deliver");
        stage.play("propose a large; propose a large; deliver; crash a b c; wipe c");
        stage.actor("a").vote = new Write.Vote(40_000_000, "");
        stage.play("start a b c; deliver; campaign a; deliver; wipe c");

        stage.play("start c; deliver; tick a; deliver");

        assertAllEndAt(new Position(40_000_001, 5));
    }

    @Test
    void theLogsAreKeptIfTheOnlyDatedOneVanishesBeforeItLeads() {
        stage.play("group a b c; disk a" + DATED + "; disk b 1 1; disk c 1 1; start a b c; deliver");

        stage.play("wipe a; start a; deliver; tick b c; deliver; campaign b; deliver");

        assertAllEndAt(new Position(40_000_001, 3));
    }

    private void assertAllEndAt(Position last) {
        for (String id : new String[] {"a", "b", "c"}) {
            assertThat(stage.actor(id).raft().lastPosition()).as(id).isEqualTo(last);
        }
    }
}
