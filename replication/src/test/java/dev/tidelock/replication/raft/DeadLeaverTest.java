package dev.tidelock.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

    /** Expected to fail, as the README's known issues say: when it stops throwing, keep only what is inside. */
    @Test
    void theOtherTwoElectALeader() {
        List<String> told = stage.play("crash a c; campaign b; deliver; campaign d; deliver");

        assertThatThrownBy(() -> assertElected(told)).isInstanceOf(AssertionError.class);
    }

    /** Expected to fail too. */
    @Test
    void theLeaderRestartsAndIsElected() {
        List<String> told = stage.play("crash a c; start a; deliver; campaign a; deliver; campaign a; deliver");

        assertThatThrownBy(() -> assertElected(told)).isInstanceOf(AssertionError.class);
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

    private static void assertElected(List<String> told) {
        assertThat(told).anyMatch(line -> line.contains(" leads in term "));
    }
}
