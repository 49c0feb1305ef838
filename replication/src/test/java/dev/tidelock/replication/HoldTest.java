package dev.tidelock.replication;

import static dev.tidelock.net.Await.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.net.Await;
import dev.tidelock.replication.TestCluster.Server;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HoldTest extends ClusterTest {
    @Test
    void nothingCommitsDuringAHoldAndItGivesTheStateOfThatTime() throws IOException {
        Server leader = leaderWithTwoRecords();
        Group.Hold hold = leader.group().holdCommits(PATIENCE).join();
        CompletableFuture<Boolean> later = leader.append(leader.ledger().leadingTerm(), Ledger.record(2, 8));
        Await.throughout(Duration.ofMillis(300), () -> assertThat(later).isNotDone());
        assertThat(leader.group().holdCommits(PATIENCE)).completesExceptionallyWithin(PATIENCE);

        var bytes = new ByteArrayOutputStream();
        hold.release().join().writeTo(bytes);

        assertThat(later).succeedsWithin(PATIENCE).isEqualTo(true);
        var restored = new Ledger();
        restored.restore(new ByteArrayInputStream(bytes.toByteArray()));
        assertThat(restored.numbers()).containsExactly(0L, 1L);
    }

    @Test
    void aHoldEndsByItselfAndThenGivesNoState() throws IOException {
        Server leader = leaderWithTwoRecords();
        Group.Hold hold = leader.group().holdCommits(Duration.ofMillis(100)).join();
        cluster.commit(1);
        assertThat(leader.group().holdCommits(PATIENCE)).succeedsWithin(PATIENCE);

        assertThat(hold.release()).completesExceptionallyWithin(PATIENCE);
    }

    @Test
    void aLeaderThatIsCutOffGivesNoState() throws IOException {
        Server leader = leaderWithTwoRecords();
        Group.Hold hold = leader.group().holdCommits(PATIENCE).join();
        cluster.mute(leader.id());

        assertThat(hold.release()).completesExceptionallyWithin(PATIENCE);
    }

    private Server leaderWithTwoRecords() throws IOException {
        cluster.start("a", "b", "c");
        cluster.commit(2);
        return cluster.leader();
    }
}
