package dev.tidelock.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader a and its follower b have promised to deal only with each other, since c is dead. */
class PairingTest {
    private final Stage stage = new Stage();

    @BeforeEach
    void pair() {
        stage.play("group a b c; witness w; start a b c; deliver; tick a; deliver; crash c; propose a; deliver");
        runFor(20, "a b");
    }

    private void runFor(int heartbeats, String servers) {
        for (int beat = 0; beat < heartbeats; beat++) {
            stage.play("pass 100; deliver " + servers + " w; drop");
        }
    }

    private void assertServes(String servers) {
        runFor(30, servers);
        assertThat(stage.play("state " + servers)).anyMatch(state -> state.contains("leader"));
    }

    @Test
    void aPromiseServesOneStartAfterAnother() {
        for (int start = 0; start < 3; start++) {
            stage.play("wipe b; start b; deliver");
            assertThat(stage.actor("b").raft().hasPassedGate()).isTrue();
        }
        assertServes("a b");
    }

    @Test
    void aPromiseOutlastsAStartThatIsCutShort() {
        stage.play("crash b; start b; step b a; crash b; drop; start b; deliver");
        assertThat(stage.actor("b").raft().hasPassedGate()).isTrue();
    }

    @Test
    void aPairThatOneHasJustRejoinedPromisesAgainAtOnce() {
        stage.play("crash b");
        runFor(20, "a");
        stage.play("start b; deliver");
        for (int beat = 0; beat < 30 && stage.play("state a b").stream().noneMatch(s -> s.contains("leader")); beat++) {
            runFor(1, "a b");
        }
        runFor(3, "a b");

        stage.play("crash a; drop; start a");

        assertServes("a b");
    }

    @Test
    void aHandoverBetweenThePairLeavesTheirPromisesStanding() {
        stage.play("handover a b; deliver a b w");
        runFor(1, "a b");
        assertThat(stage.play("state b")).allMatch(state -> state.contains("leader"));

        stage.play("crash b; drop; start b");

        assertServes("a b");
    }

    @Test
    void aWitnessMakesWayForABetterOneThatAnswers() {
        stage.play("witness v");
        runFor(20, "a b");
        runFor(3, "a b v");
        stage.play("crash b; witness w; start b");
        runFor(30, "a b v");
        assertThat(stage.actor("b").raft().hasPassedGate()).isTrue();
    }

    @Test
    void aSilentWitnessIsPassedOverAtOnce() {
        stage.play("start c; witness u v");
        runFor(20, "a b c");
        stage.play("crash c");
        runFor(12, "a b");
        stage.play("crash b; start b");
        assertServes("a b");
    }

    @Test
    void aCopyThatStartedOnAPromiseIsBoundByIt() {
        stage.play("crash b; start b; deliver; start c; deliver a b c; crash a");
        for (int beat = 0; beat < 30; beat++) {
            stage.play("pass 100; deliver b c; drop");
        }
        assertThat(stage.play("state b c")).noneMatch(state -> state.contains("leader"));
        assertServes("b c");
    }

    @Test
    void aCopyThatCannotGetFreeSaysWhomItWaitsFor() {
        stage.play("crash a; start c");
        for (int beat = 0; beat < 30; beat++) {
            stage.play("pass 100; deliver b c; drop");
        }
        assertThat(stage.actor("b").raft().status(false, 0, 0).waitingFor()).startsWith("a or w to free this copy");
    }

    @Test
    void aPromiseStandsWhileANewcomerCatchesUp() {
        stage.play("start d; deliver; members a b d");
        for (int beat = 0; beat < 20; beat++) {
            stage.play("pass 100; deliver losing 1");
        }
        assertThat(stage.actor("a").raft().members().all()).containsExactly("a", "b", "c");
        stage.play("crash a; drop; start a");
        assertServes("a b d");
    }

    @Test
    void aPromiseStandsWhileTheMembersChange() {
        stage.play("start d; deliver; members a b d; pass 100; deliver a d" + "; step a b".repeat(9));
        assertThat(stage.actor("b").raft().members().isJoint()).isTrue();
        stage.play("deliver a d w; crash a; drop; start a");
        assertServes("a b d");
    }

    @Test
    void theNewcomerCountsOnceTheMembersHaveChanged() {
        stage.play("start d; deliver; members a b d");
        runFor(3, "a b d");
        assertThat(stage.play("settled a")).containsExactly("yes");
        stage.play("crash b");
        assertServes("a d");
    }
}
