package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidelock.cluster.api.Inspect;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.model.PlacementRule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator is told is true, and servers that come and go leave a way on. */
class OperatorTest {
    private static final String QUEUE = "main(in, out) { fifo<8>(in, out) }";
    private static final Duration SOON = Duration.ofSeconds(4);

    @TempDir
    Path directory;

    private static Catalog view(TestCluster cluster, String server) {
        return ((CatalogDirectory) cluster.member(server).directory()).view().get();
    }

    private static CompletableFuture<Void> meanwhile(Runnable work) {
        return CompletableFuture.runAsync(work, Thread::startVirtualThread);
    }

    private static void awaitState(TestCluster cluster, String state, String... servers) {
        cluster.awaitStatus(status -> status.servers().stream()
                .filter(server -> server.state().equals(state))
                .map(server -> server.id())
                .toList()
                .containsAll(List.of(servers)));
    }

    @Test
    void aServerComesBackThoughAllThatItKnewHaveBeenReplaced() {
        try (TestCluster cluster = TestCluster.start(directory, SOON, "a1", "b1", "c1", "d1")) {
            cluster.stop("d1");
            cluster.start("a2", "b2", "c2");
            awaitState(cluster, "active", "a2", "b2", "c2");
            for (String founder : List.of("a1", "b1", "c1")) {
                cluster.member("a2").admin().remove(new Membership.Remove(founder));
                cluster.stop(founder);
            }
            awaitState(cluster, "away", "d1");
            assertThatThrownBy(() -> cluster.admin().drain(new Membership.Drain("a1", true)))
                    .hasMessageContaining("was removed");

            cluster.start("d1");
            awaitState(cluster, "active", "d1");
            TestCluster.await(() -> cluster.member("d1").health(), Health::ready);
        }
    }

    @Test
    void aShardThatHasLostAllItsServersStartsEmptyOnAnother() {
        try (TestCluster cluster = TestCluster.start(directory, SOON, "a1", "b1", "c1", "d1", "d2", "d3")) {
            cluster.deploy("queue", QUEUE, new PlacementRule("*", "d", "site", false));
            assertThat(new TestClient(cluster, "queue", "in").put(1)).isEqualTo(TestClient.COMPLETED);
            int shard = cluster.shardOf("queue", "in").id();
            cluster.awaitWhole();
            cluster.crash("d1", "d2", "d3");
            awaitState(cluster, "away", "d1", "d2", "d3");
            assertThatThrownBy(() -> cluster.admin().remove(new Membership.Remove("d1")))
                    .hasMessageContaining("`recover` it first");

            assertThatThrownBy(() ->
                            cluster.admin().recover(new Membership.Recover(shard, "a1", false, true, "another risk")))
                    .hasMessageContaining("It starts empty");
            String risk = catchThrowable(() -> cluster.admin().recover(new Membership.Recover(shard, "a1", false)))
                    .getMessage();
            cluster.admin().recover(new Membership.Recover(shard, "a1", false, true, risk));
            TestCluster.await(() -> cluster.admin().undeploy(new Undeploy("queue", true)), _ -> true);
            List.of("d1", "d2", "d3").forEach(server -> cluster.admin().remove(new Membership.Remove(server)));
            cluster.awaitWhole();
        }
    }

    @Test
    void aServerWithoutCopiesIsNotReadyWhileItHearsNoLeader() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1", "d1")) {
            cluster.admin().drain(new Membership.Drain("d1", false));
            TestCluster.await(
                    () -> cluster.member("d1"),
                    member -> !member.holdsCopies() && member.health().ready());

            cluster.crash("a1", "b1", "c1");
            TestCluster.await(() -> cluster.member("d1").health(), health -> !health.ready());
            cluster.start("a1", "b1", "c1");
            TestCluster.await(() -> cluster.member("d1").health(), Health::ready);
        }
    }

    @Test
    void twoDrainsDoNotCountOnOneSpareMachineAndAMoveKeepsNothingBeforeItEnds() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1", "d1")) {
            cluster.deploy("queue", QUEUE);
            // It stays active, but can take no copy and no connector, so neither of these ends.
            String spare = "d1";
            cluster.admin().move(new Move("queue", "a1", false));
            cluster.stop(spare);
            ClusterAdmin admin = cluster.member("a1").admin();
            var _ = meanwhile(() -> admin.move(new Move("queue", spare, false)));
            // Until it counts as silent, copies would be sent its way.
            Waiting.sleep(Duration.ofSeconds(5));
            var _ = meanwhile(() -> admin.drain(new Membership.Drain("b1", false)));
            awaitState(cluster, "draining", "b1");

            assertThat(view(cluster, "a1").requireDeployed("queue").layout().keptAt())
                    .isEqualTo("a1");
            for (String second : List.of("c1", spare)) {
                assertThat(meanwhile(() -> admin.drain(new Membership.Drain(second, false))))
                        .failsWithin(TestCluster.PATIENCE)
                        .withThrowableThat()
                        .withMessageContaining("add a server first");
            }
        }
    }

    @Test
    void whyAndInspectAreTrueDuringChangesAndMoves() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            cluster.deploy("queue", QUEUE);
            new TestClient(cluster, "queue", "in").put(1);
            CompletableFuture<Void> work = meanwhile(() -> {
                for (int round = 0; round < 12; round++) {
                    cluster.admin().move(new Move("queue", round % 2 == 0 ? "a1" : "b1", false));
                    cluster.deploy("queue", QUEUE.replace("8", Integer.toString(9 + round)));
                }
            });
            CompletableFuture<Void> asking = meanwhile(() -> {
                while (!work.isDone()) {
                    assertThat(cluster.admin().why(new Why("queue/out")).causes())
                            .noneMatch(cause -> cause.text().endsWith("is running"));
                }
            });
            while (!work.isDone()) {
                Inspect.Reply seen = cluster.admin().inspect(new Inspect("queue", 0, false));
                Inspect.BufferContent buffer = seen.buffers().getFirst();
                if (seen.unreachable().isEmpty()) {
                    assertThat(buffer.fill()).as("%s", seen).isOne();
                    assertThat(buffer.items()).as("%s", seen).hasSize(1);
                }
            }
            CompletableFuture.allOf(work, asking).join();
        }
    }
}
