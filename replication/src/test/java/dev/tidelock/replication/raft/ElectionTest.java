package dev.tidelock.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElectionTest {
    @Test
    void aCopyThatKeptRunningCampaignsBeforeARestartedOneThatIsListedFirst() {
        var stage = new Stage();
        stage.play("group a b c; start a b c; deliver; tick a b c; deliver; campaign c; deliver");
        assertThat(stage.actor("c").raft().leading()).isNotNull();
        stage.play("crash a c; suspect b c");
        for (int tries = 0; tries < 30; tries++) {
            stage.play("tick b; drop");
        }

        stage.play("start a c; deliver");

        assertThat(stage.play("state a").getFirst()).startsWith("a follower");
        assertThat(stage.actor("a").raft().dueNanos())
                .isGreaterThan(stage.actor("b").raft().dueNanos());
        assertThat(stage.actor("a").raft().dueNanos()).isGreaterThan(stage.nowNanos());
    }

    @Test
    void theNearCopiesLeaveTheElectionToADistantHeir() {
        var stage = new Stage();
        stage.play("group a b c; start a b c; deliver; tick a; deliver; handover a c");
        for (int wait = 0; wait < 6; wait++) {
            stage.play("pass 50; deliver a b");
        }
        assertThat(stage.play("quietly deliver")).containsExactly("c leads in term 2");
    }

    @Test
    void aLeaderDoesNotWaitForAnHeirThatHasDied() {
        var stage = new Stage();
        stage.play("group a b c; start a b c; deliver; tick a; deliver; handover a c; crash c");
        assertThat(stage.play("pass 1; quietly deliver")).containsExactly("a leads in term 2");
    }
}
