package dev.tidelock.replication;

import static dev.tidelock.net.Await.PATIENCE;
import static dev.tidelock.net.Await.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.net.Await;
import dev.tidelock.net.NoBugs;
import dev.tidelock.replication.GroupStatus.Copy;
import dev.tidelock.replication.GroupStatus.Role;
import dev.tidelock.replication.TestCluster.Server;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class GroupTest extends ClusterTest {
    @Test
    void recordsOfAnySizeCompleteInOrderAndReachEveryCopy() throws IOException {
        cluster.start("a", "b", "c");
        Server leader = cluster.leader();
        List<Integer> completed = new CopyOnWriteArrayList<>();
        for (int i = 0; i < 3000; i++) {
            int number = i;
            byte[] record = i % 3 == 0 ? new byte[0] : Ledger.record(i, i == 1000 ? 20 << 20 : 100);
            leader.group().append(leader.ledger().leadingTerm(), record, done -> completed.add(done ? number : -1));
        }
        eventually(() ->
                assertThat(completed).isEqualTo(IntStream.range(0, 3000).boxed().toList()));
        cluster.assertAllAgree();
        assertThat(leader.ledger().numbers()).hasSize(2000);
        eventually(() -> assertThat(leader.group().status().copies())
                .containsExactly(
                        new Copy("a", 0, true, false), new Copy("b", 0, true, false), new Copy("c", 0, true, false)));
    }

    @Test
    void aFollowerThatWasSlowToApplyLearnsOfTheLastCommitInAnIdleGroup() throws IOException {
        cluster.start("a", "b", "c");
        cluster.commit(1);
        cluster.assertAllAgree();
        Server leader = cluster.leader();
        synchronized (cluster.server(cluster.others(leader.id()).getFirst()).ledger()) {
            long term = leader.ledger().leadingTerm();
            for (int number = 1; number < 2500; number++) {
                assertThat(leader.append(term, Ledger.record(number, 8))).succeedsWithin(PATIENCE);
            }
            Await.throughout(
                    Duration.ofMillis(500),
                    () -> assertThat(leader.ledger().leadingTerm()).isEqualTo(term));
        }
        cluster.assertAllAgree();
    }

    @Test
    void anIdleGroupKeepsItsLeaderAndStillNoticesAWipedFollower() throws IOException {
        Server leader = leaderThatLastsThroughARest(Duration.ofSeconds(2));
        String follower = cluster.others(leader.id()).getFirst();
        cluster.kill(follower);
        cluster.wipe(follower);
        cluster.start(follower);
        cluster.assertAllAgree();
    }

    @Test
    void aGroupThatHasLongBeenIdleKeepsItsLeaderAndStillReplacesASilentOne() throws IOException {
        Server leader = leaderThatLastsThroughARest(Duration.ofSeconds(13));

        cluster.mute(leader.id());
        eventually(() -> assertThat(cluster.leader().id()).isNotEqualTo(leader.id()));
        cluster.unmute();
        cluster.commit(10);
        cluster.assertAllAgree();
    }

    @Test
    void aRecordForAnotherTermOrAtAFollowerIsRefused() throws IOException {
        cluster.start("a", "b", "c");
        Server leader = cluster.leader();
        long term = leader.ledger().leadingTerm();
        Server follower = cluster.server(cluster.others(leader.id()).getFirst());
        assertThat(leader.append(term - 1, Ledger.record(7, 8)))
                .succeedsWithin(PATIENCE)
                .isEqualTo(false);
        assertThat(follower.append(term, Ledger.record(8, 8)))
                .succeedsWithin(PATIENCE)
                .isEqualTo(false);
        cluster.commit(1);
        assertThat(leader.ledger().numbers()).containsExactly(0L);
    }

    @Test
    void aGroupOfOneServesAndSurvivesARestart() throws IOException {
        cluster.start("a", List.of("a"));
        cluster.commit(50, 64 << 10);
        cluster.kill("a");
        cluster.start("a", List.of("a"));
        assertThat(cluster.leader().ledger().numbers()).isEqualTo(cluster.acknowledged);
    }

    @Test
    void aNewLeaderHasAppliedEverythingThatTheKilledOneAcknowledged() throws IOException {
        cluster.start("a", "b", "c");
        for (int round = 0; round < 3; round++) {
            cluster.commit(200);
            String killed = cluster.leader().id();
            cluster.kill(killed);
            assertThat(cluster.leader().ledger().numbers()).containsAll(cluster.acknowledged);
            cluster.start(killed);
            cluster.assertAllAgree();
        }
    }

    @Test
    void aLeaderThatIsCutOffAcknowledgesNothingAndItsRecordsAreReplaced() throws IOException {
        cluster.start("a", "b", "c");
        cluster.commit(10);
        cluster.assertAllAgree();
        Server old = cluster.leader();
        cluster.proxy.isolate(old.id());
        cluster.offer(old, 300, 100);
        assertThat(cluster.acknowledged).hasSize(10);
        cluster.commit(10);
        cluster.proxy.heal();
        cluster.assertAllAgree();
        assertThat(old.ledger().numbers()).isEqualTo(cluster.acknowledged);
    }

    @Test
    void aLeaderThatCanSendButNotReceiveIsReplaced() throws IOException {
        cluster.start("a", "b", "c");
        cluster.assertAllAgree();
        Server deaf = cluster.leader();
        cluster.proxy.cut((_, to) -> to.equals(deaf.id()));
        eventually(() -> assertThat(cluster.leader()).isNotSameAs(deaf));
        assertThat(deaf.ledger().successors()).containsExactlyInAnyOrderElementsOf(cluster.others(deaf.id()));
        cluster.commit(10);
        cluster.proxy.heal();
        cluster.assertAllAgree();
    }

    @Test
    void aFollowerThatLosesSightOfTheLeaderDoesNotUnseatIt() throws IOException {
        cluster.start("a", "b", "c");
        cluster.assertAllAgree();
        Server leader = cluster.leader();
        long term = leader.ledger().leadingTerm();
        String follower = cluster.others(leader.id()).getFirst();
        cluster.mute(leader.id(), follower);
        cluster.commit(1);
        eventually(() -> assertThat(cluster.status(follower).waitingFor()).startsWith("a leader"));
        eventually(() -> assertThat(leader.group().status().copies()).anyMatch(copy -> !copy.caughtUp()));
        cluster.unmute();
        cluster.assertAllAgree();
        assertThat(leader.ledger().leadingTerm()).isEqualTo(term);
    }

    @Test
    void norDoesOneWhoseLinkFromTheLeaderIsCut() throws IOException {
        cluster.start("a", "b", "c");
        cluster.assertAllAgree();
        Server leader = cluster.leader();
        long term = leader.ledger().leadingTerm();
        String follower = cluster.others(leader.id()).getFirst();
        cluster.proxy.cut((from, to) -> from.equals(leader.id()) && to.equals(follower));
        cluster.commit(1);
        cluster.assertAllAgree();
        cluster.proxy.heal();
        cluster.commit(1);
        cluster.assertAllAgree();
        assertThat(leader.ledger().leadingTerm()).isEqualTo(term);
    }

    @Test
    void theLogStaysLevelAndACopyLeftBehindGetsASnapshot() throws IOException {
        cluster.start("a", "b", "c");
        cluster.assertAllAgree();
        cluster.kill("c");
        for (int round = 0; round < 200; round++) {
            cluster.commit(2, 64 << 10);
        }
        assertThat(cluster.leader().group().status().logBytes()).isLessThan(10 << 20);
        cluster.start("c");
        cluster.assertAllAgree();
        assertThat(cluster.server("c").ledger().restores()).isPositive();
        cluster.kill("a", "b", "c");
        cluster.start("a", "b", "c");
        cluster.assertAllAgree();
    }

    @Test
    void aSnapshotOfSeveralChunksArrivesWhole() throws IOException {
        Server first = cluster.start("a", List.of("a"));
        first.ledger().pad(9 << 20);
        eventually(() -> {
            cluster.commit(1, 1 << 20);
            assertThat(first.group().status().logBytes()).isLessThan((long) cluster.acknowledged.size() << 20);
        });
        Server second = cluster.start("b", List.of("a"));
        assertThat(first.group().changeMembers(List.of("a", "b"))).succeedsWithin(PATIENCE);
        cluster.assertAllAgree();
        assertThat(second.ledger().restores()).isPositive();
    }

    @Test
    void leadershipMovesToTheNamedCopy() throws IOException {
        cluster.start("a", "b", "c");
        for (String target : List.of("b", "c", "a")) {
            cluster.commit(100);
            cluster.assertAllAgree();
            assertThat(cluster.leader().group().transferLeadership(target)).succeedsWithin(PATIENCE);
            assertThat(cluster.leader().id()).isEqualTo(target);
        }
        cluster.assertAllAgree();
    }

    @Test
    void aFailedHandoverNeverResumesTheSameTerm() throws IOException {
        cluster.start("a", "b", "c");
        cluster.assertAllAgree();
        Server leader = cluster.leader();
        eventually(() -> assertThat(leader.group().status().copies()).allMatch(Copy::caughtUp));
        String target = cluster.others(leader.id()).getFirst();
        cluster.proxy.isolate(target);
        assertThat(leader.group().transferLeadership(target))
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .withMessageContaining(target);
        cluster.commit(10);
        assertThat(leader.ledger().termsLed()).doesNotHaveDuplicates();
    }

    @Test
    void aRollingRestartLosesNothing() throws IOException {
        cluster.start("a", "b", "c");
        for (String id : TestCluster.ABC) {
            cluster.commit(100);
            cluster.assertAllAgree();
            cluster.stop(id);
            cluster.commit(100);
            cluster.start(id);
        }
        cluster.assertAllAgree();
    }

    @Test
    void aLeaderWithoutFollowersFailsItsRecords() throws IOException {
        cluster.start("a", "b", "c");
        Server leader = cluster.leader();
        cluster.proxy.isolate(leader.id());
        CompletableFuture<Boolean> outcome = leader.append(leader.ledger().leadingTerm(), Ledger.record(1, 4 << 20));
        assertThat(outcome).succeedsWithin(PATIENCE).isEqualTo(false);
    }

    @Test
    @Tag(NoBugs.PLANTS_ONE)
    void aStateMachineThatThrowsStopsItsCopy() throws IOException {
        Server only = cluster.start("a", List.of("a"));
        long term = cluster.leader().ledger().leadingTerm();
        assertThat(only.append(term, Ledger.record(-1, 8)))
                .succeedsWithin(PATIENCE)
                .isEqualTo(false);
        eventually(() -> assertThat(only.group().status().role()).isEqualTo(Role.STOPPED));
        assertThat(only.group().status().waitingFor()).contains("a negative number");
        assertThat(only.ledger().leadingTerm()).isZero();
    }

    @Test
    void destroyingAGroupDeletesItsFiles() throws IOException {
        Replication replication = cluster.start("a", List.of("a")).replication();
        cluster.commit(1);
        assertThat(replication.storedGroups()).containsExactly(TestCluster.GROUP);
        replication.destroyGroup(TestCluster.GROUP);
        assertThat(replication.storedGroups()).isEmpty();
    }

    private Server leaderThatLastsThroughARest(Duration rest) throws IOException {
        cluster.start("a", "b", "c");
        cluster.commit(10);
        cluster.assertAllAgree();
        Server leader = cluster.leader();
        long term = leader.ledger().leadingTerm();
        Await.throughout(rest, () -> assertThat(leader.ledger().leadingTerm()).isEqualTo(term));
        eventually(() -> assertThat(leader.group().status().copies()).allMatch(Copy::caughtUp));
        return leader;
    }
}
