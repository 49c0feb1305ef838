package dev.tidelock.replication;

import static dev.tidelock.net.Await.PATIENCE;
import static dev.tidelock.net.Await.eventually;
import static dev.tidelock.net.Await.throughout;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.net.Await;
import dev.tidelock.replication.GroupStatus.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartGateTest extends ClusterTest {
    /** Several elections would fit into this. */
    private static final Duration LONG_ENOUGH = Duration.ofSeconds(2);

    /** Leaves every server stopped, 500 acknowledged records on a alone, b's disk bad and c far behind. */
    private void loseRecordsEverywhereButOnA(boolean emptyDisk) throws IOException {
        cluster.start("a", "b", "c");
        cluster.commit(10);
        cluster.assertAllAgree();
        cluster.kill("b");
        cluster.backUp("b");
        cluster.start("b");
        cluster.assertAllAgree();
        cluster.kill("c");
        cluster.commit(500);
        cluster.kill("a", "b");
        if (emptyDisk) {
            cluster.wipe("b");
        } else {
            cluster.rollBack("b");
        }
    }

    private void assertNoLeaderForAWhile() {
        throughout(LONG_ENOUGH, () -> assertThat(cluster.leaders()).isEmpty());
    }

    @ParameterizedTest(name = "empty disk: {0}")
    @ValueSource(booleans = {true, false})
    void aCopyThatForgotRecordsWaitsForTheOneThatHasThem(boolean emptyDisk) throws IOException {
        loseRecordsEverywhereButOnA(emptyDisk);
        cluster.start("b", "c");
        eventually(() -> assertThat(cluster.status("b").waitingFor()).startsWith("a to say how far the log goes"));
        assertNoLeaderForAWhile();
        cluster.start("a");
        cluster.assertAllAgree();
        assertThat(cluster.server("b").ledger().numbers()).hasSizeGreaterThanOrEqualTo(510);
    }

    @ParameterizedTest(name = "empty disk: {0}")
    @ValueSource(booleans = {true, false})
    void copiesThatHaveHeardOfMoreRecordsElectNobodyWithoutThem(boolean emptyDisk) throws IOException {
        loseRecordsEverywhereButOnA(emptyDisk);
        cluster.start("b", "c");
        cluster.mute("a");
        cluster.start("a");
        eventually(() -> assertThat(
                        List.of(cluster.status("b").role(), cluster.status("c").role()))
                .containsOnly(Role.CATCHING_UP));
        cluster.kill("a");
        assertNoLeaderForAWhile();
        cluster.unmute();
        cluster.start("a");
        cluster.assertAllAgree();
    }

    @Test
    void aFloorThatNamesAVanishedRecordIsLowered() throws IOException {
        cluster.start("a", "b", "c");
        cluster.commit(10);
        cluster.assertAllAgree();
        TestCluster.Server leader = cluster.leader();
        String ahead = leader.id();
        List<String> others = cluster.others(ahead);
        cluster.backUp(ahead);
        // Killing the others would make it resign at once, before it has logged anything alone.
        cluster.proxy.cut((_, _) -> true);
        cluster.offer(leader, 5, 100);
        cluster.kill("a", "b", "c");
        cluster.proxy.heal();

        cluster.mute(ahead);
        cluster.start("a", "b", "c");
        eventually(() -> assertThat(others).allMatch(id -> cluster.status(id).role() == Role.CATCHING_UP));
        cluster.kill(ahead);
        cluster.rollBack(ahead);
        cluster.unmute();
        cluster.start(ahead);
        cluster.assertAllAgree();
        assertThat(cluster.leader().ledger().numbers()).hasSize(10);
    }

    @Test
    void aWipedCopyDoesNotHelpTheLeaderCommitWhileTheThirdIsAway() throws IOException {
        cluster.start("a", "b", "c");
        cluster.commit(10);
        cluster.assertAllAgree();
        TestCluster.Server leader = cluster.leader();
        List<String> followers = cluster.others(leader.id());
        cluster.kill(followers.get(0), followers.get(1));
        cluster.wipe(followers.get(0));
        cluster.start(followers.get(0));
        cluster.offer(leader, 5, 100);
        assertThat(cluster.acknowledged).hasSize(10);
        cluster.start(followers.get(1));
        cluster.assertAllAgree();
    }

    @Test
    void aNewGroupFormsOnlyWithAllItsFounders() throws IOException {
        cluster.start("a", "b");
        assertNoLeaderForAWhile();
        cluster.start("c");
        cluster.commit(1);
    }

    @Test
    void anOldDiskFromWhenTheGroupWasOneServerDoesNotLeadAlone() throws IOException {
        cluster.start("a", List.of("a"));
        cluster.commit(10);
        cluster.backUp("a");
        cluster.start("b", List.of("a"));
        cluster.start("c", List.of("a"));
        assertThat(cluster.leader().group().changeMembers(TestCluster.ABC)).succeedsWithin(PATIENCE);
        cluster.commit(10);
        cluster.assertAllAgree();
        cluster.kill("a", "b", "c");
        cluster.rollBack("a");
        cluster.start("a");
        assertNoLeaderForAWhile();
        cluster.start("b", "c");
        cluster.assertAllAgree();
    }

    @Test
    void anOperatorCanRestartAGroupFromTwoSurvivors() throws IOException {
        cluster.start("a", "b", "c");
        cluster.assertAllAgree();
        cluster.kill("b");
        cluster.commit(50);
        cluster.kill("a", "c");
        cluster.start("b", "c");
        for (String survivor : List.of("b", "c")) {
            assertThat(cluster.server(survivor).group().forceMembers(List.of("b", "c")))
                    .succeedsWithin(PATIENCE);
        }
        cluster.commit(10);
        cluster.assertAllAgree();
        cluster.kill("b", "c");
        cluster.start("b", "c");
        cluster.assertAllAgree();
        assertThat(cluster.status("b").members()).containsExactly("b", "c");
    }

    @Test
    void anOperatorCanRestartAGroupFromOneSurvivorAndGrowItAgain() throws IOException {
        cluster.start("a", "b", "c");
        cluster.commit(50);
        cluster.assertAllAgree();
        cluster.kill("a", "b");
        assertThat(cluster.server("c").group().forceMembers(List.of("c"))).succeedsWithin(PATIENCE);
        cluster.commit(10);
        cluster.start("d", List.of("c"));
        cluster.start("e", List.of("c"));
        assertThat(cluster.leader().group().changeMembers(List.of("c", "d", "e")))
                .succeedsWithin(PATIENCE);
        cluster.assertAllAgree();
    }

    @Test
    void aPlannedRestartNeedsOnlyOneOtherCopy() throws IOException {
        cluster.start("a", "b", "c");
        cluster.commit(10);
        cluster.assertAllAgree();
        cluster.kill("c");
        for (String id : List.of("a", "b", "a")) {
            cluster.commit(10);
            cluster.stop(id);
            cluster.start(id);
        }
        cluster.commit(10);
        cluster.assertAllAgree();
    }

    @Test
    void aWitnessLetsACrashedCopyReturnWithoutTheThirdEvenOnAnEmptyDisk() throws IOException {
        pairAAndB();
        cluster.kill("b");
        cluster.wipe("b");
        cluster.start("b");
        cluster.commit(10);
        cluster.proxy.heal();
        cluster.assertAllAgree();
    }

    @Test
    void aWitnessFreesACopyWhosePartnerHasDied() throws IOException {
        pairAAndB();
        cluster.kill("b");
        cluster.proxy.heal();
        cluster.commit(10);
        cluster.assertAllAgree();
    }

    @Test
    void aCopyKeepsItsPromiseWhileNeitherHolderCanFreeIt() throws IOException {
        pairAAndB();
        cluster.proxy.cut((from, to) -> !Set.of("a", "c").containsAll(List.of(from, to)));
        eventually(() -> assertThat(cluster.leaders()).isEmpty());
        Await.throughout(
                Duration.ofSeconds(3), () -> assertThat(cluster.leaders()).isEmpty());
        cluster.proxy.heal();
        cluster.assertAllAgree();
    }

    @Test
    void aPromiseRemembersWhatOnlyTheAbsentCopyStillHas() throws IOException {
        cluster.start("a", "b", "c");
        cluster.assertAllAgree();
        String leader = cluster.leader().id();
        String behind = cluster.others(leader).getFirst();
        String absent = cluster.others(leader).getLast();
        cluster.proxy.isolate(behind);
        cluster.commit(10);
        cluster.mute(leader);
        cluster.kill(absent);
        cluster.proxy.heal();
        Await.throughout(
                Duration.ofSeconds(3),
                () -> assertThat(cluster.server(behind).ledger().numbers()).isEmpty());

        cluster.stop(leader);
        cluster.wipe(leader);
        cluster.unmute();
        cluster.start(leader);
        eventually(() -> assertThat(cluster.status(leader).role()).isEqualTo(Role.CATCHING_UP));
        Await.throughout(
                Duration.ofSeconds(2), () -> assertThat(cluster.leaders()).isEmpty());
        cluster.start(absent);
        cluster.assertAllAgree();
    }

    private void pairAAndB() throws IOException {
        cluster.startWitness("w");
        cluster.start("a", "b", "c");
        cluster.commit(10);
        cluster.assertAllAgree();
        cluster.proxy.isolate("c");
        cluster.commit(10);
        Await.throughout(Duration.ofSeconds(3), () -> cluster.commit(1));
    }
}
