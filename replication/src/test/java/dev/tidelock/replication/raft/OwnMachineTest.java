package dev.tidelock.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader a and its follower b are alone, since c is dead. Their machines can be witnesses. */
class OwnMachineTest {
    private final Stage stage = new Stage();

    @BeforeEach
    void lose() {
        stage.play("group a b c; witness a b c; start a b c; deliver; tick a; deliver; crash c; propose a; deliver");
    }

    private void runFor(int heartbeats, String servers) {
        for (int beat = 0; beat < heartbeats; beat++) {
            stage.play("pass 100; deliver " + servers + "; drop");
        }
    }

    private boolean serves(String copies, String witnesses) {
        runFor(30, (copies + " " + witnesses).strip());
        return stage.play("state " + copies).stream().anyMatch(state -> state.contains("leader"));
    }

    @Test
    void aCopyWhoseProcessCrashesStartsWithoutTheThird() {
        runFor(20, "a b");
        stage.play("wipe b; start b");
        assertThat(serves("a b", "")).isTrue();
        stage.play("crash a; start a");
        assertThat(serves("a b", "")).isTrue();
    }

    @Test
    void oneWhoseMachineHasForgottenWaits() {
        runFor(20, "a b");
        stage.play("crash b; witness b; start b");
        assertThat(serves("a b", "")).isFalse();
    }

    @Test
    void aCopyFreesItselfAndThenCannotStartOnThatPromise() {
        runFor(20, "a b");
        stage.play("start c; deliver a c; deliver b c; deliver a c; deliver b c; suspect a b; suspect a c");
        assertThat(serves("b c", "")).isTrue();

        stage.play("wipe b; start b");
        runFor(30, "a b");

        assertThat(stage.actor("b").raft().hasPassedGate()).isFalse();
    }

    @Test
    void theMachineStandsInForAWitnessThatIsSilent() {
        stage.play("witness w");
        runFor(30, "a b");
        stage.play("crash b; start b");
        assertThat(serves("a b", "")).isTrue();
    }

    @Test
    void andMakesWayForItOnceItAnswers() {
        stage.play("witness w");
        runFor(30, "a b");
        runFor(5, "a b w");
        stage.play("crash b; witness b; start b");
        assertThat(serves("a b", "w")).isTrue();
    }
}
