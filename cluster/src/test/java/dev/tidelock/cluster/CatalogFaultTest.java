package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Describe;
import dev.tidelock.model.PlacementRule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogFaultTest {
    @TempDir
    Path directory;

    @Test
    void stepsFailoversAndRestartsGoOnWhileTheCatalogIsDown() throws IOException {
        // The connector's copies are all at site d, where there is no founder.
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1", "d1", "d2", "d3")) {
            cluster.deploy("flow", Traffic.CONNECTOR, new PlacementRule("*", "d", "site", true));
            try (Traffic traffic = new Traffic(cluster, "flow")) {
                cluster.awaitWhole();
                cluster.crash("a1", "b1", "c1");
                traffic.awaitProgress();

                cluster.crash("d1");
                traffic.awaitProgress();
                cluster.wipe("d1");
                cluster.start("d1");
                for (String port : List.of("in", "out")) {
                    TestCluster.await(() -> cluster.shardOf("flow", port), shard -> shard.waitingFor() == null);
                }
                traffic.awaitProgress();

                assertThat(cluster.status().catalog().leader()).isNull();
                assertThatThrownBy(() -> cluster.deploy("other", Traffic.CONNECTOR))
                        .hasMessageContaining("the catalog has no leader");
            }
        }
    }

    @Test
    void aLeaderThatCannotCommitDeniesNothing() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            String id = Objects.requireNonNull(cluster.awaitWhole().catalog().leader());
            Member leader = cluster.member(id);
            TestCluster.await(() -> leader.directory().confirm().join(), sure -> sure);

            cluster.crash(Stream.of("a1", "b1", "c1")
                    .filter(other -> !other.equals(id))
                    .toArray(String[]::new));

            assertThat(leader.directory().confirm().join()).isFalse();
            assertThatThrownBy(() -> leader.admin().describe(new Describe("unheard-of")))
                    .hasMessageContaining("cannot reach the catalog");
        }
    }

    @Test
    void theNextLeaderOfTheCatalogFinishesAChangeWhoseRequestIsGone() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            String queue = "main(in, out) { fifo<8>(in, out) }";
            cluster.deploy("queue", queue, TestCluster.at("*", "a"));
            List.of(1, 2).forEach(new TestClient(cluster, "queue", "in")::put);
            String leader = Objects.requireNonNull(cluster.status().catalog().leader());
            Member asked = cluster.member(leader);

            // The new part's engine is held up, so that the change stops after the old part has been frozen.
            Member target = cluster.member(leader.equals("b1") ? "c1" : "b1");
            int shard = cluster.shardLedBy(target.self().id());
            CompletableFuture<Void> release = new CompletableFuture<>();
            beforeEachBatch(Objects.requireNonNull(target.leadership(shard)), release, () -> {
                Directory.Route route = asked.directory().port("queue", "out");
                if (route != null && route.shard() == shard) {
                    release.join();
                }
            });
            Deploy change = TestCluster.request(
                    "queue", queue, true, TestCluster.at("*", target.self().site()));
            FutureTask<Deploy.Reply> request =
                    new FutureTask<>(() -> asked.admin().deploy(change));
            Thread.startVirtualThread(request);
            TestCluster.await(
                    () -> target.directory().port("queue", "out"), route -> route != null && route.shard() == shard);
            request.cancel(true);
            cluster.crash(leader);
            release.complete(null);

            cluster.awaitStatus(status -> status.connectors().getFirst().state().equals("running"));
            TestClient out = new TestClient(cluster, "queue", "out");
            assertThat(List.of(out.take(), out.take())).containsExactly("1", "2");
        }
    }

    /** The check is always queued, so it runs before any task that is submitted from now on. */
    private static void beforeEachBatch(Leadership shard, CompletableFuture<Void> until, Runnable check) {
        shard.submit(0, _ -> {
            if (!until.isDone()) {
                beforeEachBatch(shard, until, check);
                check.run();
            }
        });
    }
}
