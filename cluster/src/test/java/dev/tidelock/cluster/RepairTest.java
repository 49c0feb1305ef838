package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Purge;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.cluster.rpc.Waiting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepairTest {
    private static final String QUEUE = "main(in, out) { fifo<8>(in, out) }";

    @TempDir
    Path directory;

    @Test
    void aServerThatStaysAwayIsReplacedAtItsSiteAndGetsItsShardBack() {
        try (TestCluster cluster = TestCluster.start(directory, Duration.ofSeconds(4), "a1", "b1", "c1", "a2");
                Traffic traffic = Traffic.acrossSites(cluster)) {
            Status.ShardStatus before = cluster.shardOf("flow", "in");
            assertThat(before.leader()).isEqualTo("a1");

            cluster.crash("a1");
            assertThat(cluster.status().underReplicated()).isPositive();
            traffic.awaitProgress();
            Status.Reply repaired = cluster.awaitWhole();
            assertThat(repaired.catalog().copies()).containsExactlyInAnyOrder("a2", "b1", "c1");
            assertThat(repaired.shards()).noneMatch(shard -> shard.copies().contains("a1"));
            TestCluster.await(() -> cluster.shardOf("flow", "in"), shard -> "a2".equals(shard.leader()));
            traffic.awaitProgress();

            cluster.start("a1");
            TestCluster.await(() -> cluster.shardOf("flow", "in"), shard -> "a1".equals(shard.leader()));
            cluster.awaitWhole();
            traffic.awaitProgress();
        }
    }

    @Test
    void electionsOfTheCatalogDoNotRestartTheWaitForAReplacement() {
        try (TestCluster cluster = TestCluster.start(directory, Duration.ofSeconds(8), "a1", "b1", "c1", "a2")) {
            cluster.crash("a2");
            // No term lasts as long as the wait.
            for (int term = 1; !isAwayAfter(cluster, "a2", Duration.ofSeconds(6)); term++) {
                assertThat(term).as("terms without a replacement").isLessThan(5);
                String leader = TestCluster.await(
                                () -> Optional.ofNullable(
                                        cluster.status().catalog().leader()),
                                Optional::isPresent)
                        .orElseThrow();
                cluster.stop(leader);
                cluster.start(leader);
            }
            assertThat(cluster.awaitWhole().shards())
                    .noneMatch(shard -> shard.copies().contains("a2"));
        }
    }

    private static boolean isAwayAfter(TestCluster cluster, String server, Duration wait) {
        Waiting.sleep(wait);
        return cluster.status().servers().stream()
                .anyMatch(each -> each.id().equals(server) && each.state().equals("away"));
    }

    @Test
    void aCrowdedMachinesReserveHoldsNothingUntilItsWorkingServerStaysAway() {
        try (TestCluster cluster = TestCluster.start(
                        directory, Duration.ofSeconds(4), "a-0", "b-0", "c-0", "a-1", "b-1", "c-1", "a-2");
                Traffic traffic = Traffic.acrossSites(cluster)) {
            assertThat(cluster.status().shards())
                    .hasSize(3)
                    .allSatisfy(shard -> assertThat(shard.copies()).containsExactlyInAnyOrder("a-1", "b-1", "c-1"));
            assertThat(cluster.member("a-2").health().ready()).isTrue();

            cluster.crash("a-1");
            traffic.awaitProgress();
            assertThat(cluster.awaitWhole().shards())
                    .hasSize(3)
                    .allSatisfy(shard -> assertThat(shard.copies())
                            .hasSize(3)
                            .contains("b-1", "c-1")
                            .doesNotContain("a-1"));
            traffic.awaitProgress();
        }
    }

    @Test
    void aShardWhoseCopyDiesBeforeItFormsStartsWithoutIt() {
        try (TestCluster cluster = new TestCluster(directory, Duration.ofSeconds(4), "a1", "b1", "c1", "a2", "b2")) {
            cluster.start("a1", "b1", "c1", "a2");
            cluster.awaitStatus(status -> status.servers().size() == 4);
            // It still counts as present when the last expected server arrives, and the shards are made.
            cluster.crash("a2");
            cluster.start("b2");

            assertThat(cluster.awaitWhole().shards())
                    .hasSize(5)
                    .allSatisfy(shard -> assertThat(shard.copies()).hasSize(3).doesNotContain("a2"));
        }
    }

    @Test
    void aRollingRestartLosesNothingAndLeadersReturn() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1");
                Traffic traffic = Traffic.acrossSites(cluster)) {
            for (String server : List.of("a1", "b1", "c1")) {
                cluster.stop(server);
                traffic.awaitProgress();
                cluster.start(server);
                cluster.awaitWhole();
            }
            cluster.awaitStatus(status -> status.shards().stream()
                    .allMatch(shard -> shard.copies().getFirst().equals(shard.leader())));
            traffic.awaitProgress();
        }
    }

    @Test
    void serversAreAddedDrainedAndRemovedUnderLoad() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1");
                Traffic traffic = Traffic.acrossSites(cluster)) {
            assertThatThrownBy(() -> cluster.admin().drain(new Membership.Drain("b1", false)))
                    .hasMessageContaining("add a server first");

            cluster.start("b2");
            cluster.awaitWhole();
            cluster.admin().drain(new Membership.Drain("b1", false));
            Status.Reply drained = cluster.awaitWhole();
            assertThat(drained.shards())
                    .allSatisfy(shard -> assertThat(shard.copies()).containsExactlyInAnyOrder("a1", "b2", "c1"));
            assertThat(drained.catalog().copies()).doesNotContain("b1");
            traffic.awaitProgress();

            cluster.admin().remove(new Membership.Remove("b1"));
            assertThat(cluster.member("b1").stopped())
                    .succeedsWithin(TestCluster.PATIENCE)
                    .asString()
                    .contains("removed");
            cluster.stop("b1");

            // A newcomer at the site takes over the shard that was left there.
            cluster.start("b3");
            Status.Reply last = cluster.awaitStatus(
                    status -> status.shards().stream().anyMatch(shard -> "b3".equals(shard.leader())));
            assertThat(last.shards()).hasSize(4);
            assertThat(last.servers()).extracting(Status.ServerStatus::id).containsExactly("a1", "b2", "b3", "c1");
            traffic.awaitProgress();
        }
    }

    @Test
    void anOperatorRecoversTheCatalogAndAShardFromTheirLastCopies() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            cluster.deploy("queue", QUEUE, TestCluster.at("*", "a"));
            new TestClient(cluster, "queue", "in").put(1);
            int shard = cluster.shardOf("queue", "in").id();
            assertThatThrownBy(() -> cluster.admin().recover(new Membership.Recover(shard, "a1", true)))
                    .hasMessageContaining("has a leader");

            cluster.crash("b1", "c1");
            Status.Reply down = cluster.awaitStatus(status -> status.unavailable() == 4);
            assertThat(down.catalog().waitingFor()).contains("server b1, which does not answer");
            assertThatThrownBy(() -> cluster.admin().recover(new Membership.Recover(0, "a1", false)))
                    .hasMessageContaining("may vanish");
            var held = new AdminCall("held", "of an earlier outage");
            assertThatThrownBy(() -> cluster.admin().during(held).recover(new Membership.Recover(0, "a1", true)))
                    .isInstanceOf(StaleVersionException.class);

            cluster.admin().recover(new Membership.Recover(0, "a1", true));
            for (Status.ShardStatus each : down.shards()) {
                cluster.admin().recover(new Membership.Recover(each.id(), "a1", true));
            }
            assertThat(new TestClient(cluster, "queue", "out").take()).isEqualTo("1");

            cluster.admin().remove(new Membership.Remove("b1"));
            cluster.admin().remove(new Membership.Remove("c1"));
            cluster.start("b2", "c2");
            assertThat(cluster.awaitWhole().shards())
                    .allMatch(each -> each.copies().size() == 3);
            assertThat(cluster.deploy("next", QUEUE).applied()).isTrue();
        }
    }

    @Test
    void aSiteThatItsLastServerHasLeftTakesNoConnector() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            cluster.deploy("early", QUEUE, TestCluster.at("*", "c"));
            assertThat(cluster.awaitWhole().connectors().getFirst().problems()).isEmpty();
            cluster.stop("c1");
            cluster.sites.put("c1", "d");
            cluster.start("c1");
            cluster.awaitStatus(status -> status.shards().size() == 4);
            Status.Reply whole = cluster.awaitWhole();

            Throwable refusal = catchThrowable(
                    () -> cluster.deploy("queue", "main(in, out) { fifo<8>(in, out) }", TestCluster.at("*", "c")));

            assertThat(refusal).hasMessageContaining("site");
            assertThat(whole.connectors().getFirst().problems())
                    .singleElement()
                    .asString()
                    .startsWith("early is placed at site c, but is on");
            assertThat(cluster.admin().why(new Why("early/in")).causes())
                    .extracting(Why.Cause::kind)
                    .containsExactly(Why.OUTSIDE_SITE);

            assertThat(new TestClient(cluster, "early", "in").put(1)).isEqualTo(TestClient.COMPLETED);
            assertThat(cluster.admin().purge(new Purge("early", "in->out")).dropped())
                    .isOne();
            assertThat(cluster.status().connectors().getFirst().problems()).hasSize(1);
        }
    }
}
