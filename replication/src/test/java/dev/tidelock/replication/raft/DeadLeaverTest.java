package dev.tidelock.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Server d replaces c, and the leader a fails before most members have logged the end of that. */
class DeadLeaverTest {
    private final Stage stage = new Stage();

    @BeforeEach
    void onlyTheLeaderLogsTheEndOfTheChange() {
        stage.play("group a b c; start a b c; deliver; tick a; deliver; start d; deliver");
        stage.play("members a b d; tick a; deliver losing 3; drop; group a b d");
        assertThat(stage.play("state"))
                .satisfiesExactly(
                        a -> assertThat(a).contains("of abd,"),
                        b -> assertThat(b).contains("of abd+abc"),
                        c -> assertThat(c).contains("of abd+abc"),
                        d -> assertThat(d).contains("of abd+abc"));
    }

    /** To b and d, two of the three old members are down, and those may be serving without them. */
    @Test
    void theOtherTwoWaitUntilOneOfThoseReturns() {
        assertNoneElected(stage.play("crash a c; campaign b; deliver; campaign d; deliver"));

        assertElected(stage.play("start a; start c; deliver; campaign a; deliver; campaign a; deliver"));
    }

    /** Its disk may be an old one, and the last test shows what c could do with a vote that it has forgotten. */
    @Test
    void theLeaderThatRestartsWaitsForTheLeaver() {
        assertNoneElected(stage.play("crash a c; start a; deliver; campaign a; deliver; campaign a; deliver"));

        assertElected(stage.play("start c; deliver; tick a; deliver; campaign a; deliver; campaign a; deliver"));
    }

    @Test
    void anOperatorEndsTheWait() {
        assertElected(stage.play("crash a c; survivors b d; survivors d b; deliver; campaign b; deliver"));
    }

    /** The stage fails if a term has two leaders. */
    @Test
    void aLeaverThatOnlySeemsDeadCanWinWithAForgottenVote() {
        stage.play("campaign c; step c b; step b c; step c d; step d c; step c d; step d c; delay c b; drop");
        stage.play("wipe d; start d; deliver a b d; tick a; deliver a d; drop");

        assertElected(stage.play("release; deliver b c"));
    }

    private static void assertNoneElected(List<String> told) {
        assertThat(told).noneMatch(line -> line.contains(" leads in term "));
    }

    private static void assertElected(List<String> told) {
        assertThat(told).anyMatch(line -> line.contains(" leads in term "));
    }
}
