package dev.tidelock.cluster;

import static dev.tidelock.cluster.TestCluster.at;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.Session;
import dev.tidelock.model.PlacementRule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeUnderFaultsTest {
    private static final String QUEUE = "main(in, out) { fifo<8>(in, out) }";

    @TempDir
    Path directory;

    @Test
    void aChangeThatNeedsAShardOnADeadServerIsRefused() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "a2", "a3")) {
            cluster.deploy("queue", QUEUE);
            new TestClient(cluster, "queue", "in").put(1);
            cluster.crash("a3");
            cluster.awaitStatus(status ->
                    status.unavailable() == 0 && status.servers().stream().anyMatch(server -> !server.up()));

            ClusterException refusal = TestCluster.await(
                    () -> failure(() -> cluster.deploy("queue", QUEUE, new PlacementRule("*", "a", "site", false))),
                    failure -> failure.kind() == ClusterException.Kind.REFUSED);

            assertThat(refusal).hasMessageContaining("nothing changed");
            assertThat(new TestClient(cluster, "queue", "out").take()).isEqualTo("1");
        }
    }

    @Test
    void afterARefusalItIsEnoughThatThePresentContentsLeave() {
        String row = "main(in, out) { %s(in, a) fifo1(a, b) transformer<\"value\">(b, c) fifo1(c, d) %s(d, out) }";
        String tenfold = "transformer<\"value * 10\">";
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            cluster.deploy("feed", row.formatted("sync", tenfold));
            TestClient in = new TestClient(cluster, "feed", "in");
            TestClient out = new TestClient(cluster, "feed", "out");
            in.put(1);
            in.put(2);
            cluster.deploy("feed", row.formatted(tenfold, tenfold));
            assertThat(out.take()).isEqualTo("10");
            in.put(3);

            assertThat(failure(() -> cluster.deploy("feed", row.formatted(tenfold, "sync"))))
                    .hasMessageContaining("from before a change");
            assertThat(out.take()).isEqualTo("20");
            in.put(4);
            cluster.deploy("feed", row.formatted(tenfold, "sync"));

            assertThat(List.of(out.take(), out.take())).containsExactly("30", "40");
        }
    }

    /** The change is refused, so it never gets as far as closing the old ports. */
    @Test
    void aChangeThatAddsALossySavesTakesFromItsStart() {
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            cluster.deploy("tap", "main(in, out, a, b) { sync(in, out) fifo1(a, b) }");
            new TestClient(cluster, "tap", "a").put(1);
            CompletableFuture<Long> receipt = new CompletableFuture<>();
            var reader = new TestClient.Listener() {
                @Override
                public void savedThrough(long seq) {
                    if (seq > 0) {
                        receipt.complete(seq);
                    }
                }
            };
            leader(cluster, cluster.shardOf("tap", "out").id())
                    .submit(
                            0,
                            engine -> engine.open("tap", "out", "reader", false, reader)
                                    .take(1, Session.NO_TIMEOUT));

            assertThat(failure(() -> cluster.deploy("tap", "import reo.lossy; main(in, out) { lossy(in, out) }"))
                            .kind())
                    .isEqualTo(ClusterException.Kind.REFUSED);

            assertThat(receipt).succeedsWithin(TestCluster.PATIENCE).isEqualTo(1L);
        }
    }

    @Test
    void noPartFiresUntilAllAreInstalled() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            int ready = cluster.shardLedBy("a1");
            CompletableFuture<Void> release = new CompletableFuture<>();
            leader(cluster, cluster.shardLedBy("b1")).submit(0, _ -> release.join());
            CompletableFuture<Void> deploy;
            try {
                deploy = CompletableFuture.runAsync(
                        () -> cluster.deploy("queue", QUEUE, at("in", "a"), at("out", "b")),
                        Thread::startVirtualThread);
                List<PartReport> parts = TestCluster.await(() -> parts(cluster, ready), found -> !found.isEmpty());

                assertThat(parts).allMatch(PartReport::frozen);
            } finally {
                release.complete(null);
            }
            assertThat(deploy).succeedsWithin(TestCluster.PATIENCE);
            assertThat(new TestClient(cluster, "queue", "in").put(1)).isEqualTo(TestClient.COMPLETED);
        }
    }

    @Test
    void forceDropsWhatIsOnItsWayToAPartThatIsLost() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            cluster.deploy("queue", QUEUE, at("in", "b"), at("out", "a"));
            int shard = cluster.shardOf("queue", "out").id();
            TestCluster.await(() -> parts(cluster, shard), found -> {
                found.forEach(part -> leader(cluster, shard)
                        .submit(0, engine -> engine.admin().remove(part.deployment(), () -> {})));
                return found.isEmpty();
            });
            TestClient in = new TestClient(cluster, "queue", "in");
            assertThat(in.put(1)).isEqualTo(TestClient.COMPLETED);

            Backups.recover(cluster, shard, "a1");
            assertThat(cluster.admin().undeploy(new Undeploy("queue", true)).dropped())
                    .isEqualTo(1);

            cluster.deploy("queue", QUEUE);
            in.put(2);
            assertThat(new TestClient(cluster, "queue", "out").take()).isEqualTo("2");
        }
    }

    @Test
    void forceEndsAConnectorThatCannotDrain() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            cluster.deploy("queue", QUEUE, at("in", "b"), at("out", "a"));
            TestClient in = new TestClient(cluster, "queue", "in");
            assertThat(in.put(1)).isEqualTo(TestClient.COMPLETED);
            assertThat(new TestClient(cluster, "queue", "out").take()).isEqualTo("1");
            // A discarded part is deaf to its neighbours, like one that does not fit its heap.
            int shard = cluster.shardOf("queue", "out").id();
            CompletableFuture<Void> deaf = new CompletableFuture<>();
            long deployment = parts(cluster, shard).getFirst().deployment();
            leader(cluster, shard)
                    .submit(0, engine -> engine.admin().conclude(deployment, List.of(), () -> deaf.complete(null)));
            assertThat(deaf).succeedsWithin(TestCluster.PATIENCE);
            assertThat(in.put(2)).isEqualTo(TestClient.COMPLETED);

            Backups.recover(cluster, shard, "a1");
            assertThat(cluster.admin().undeploy(new Undeploy("queue", true)).dropped())
                    .isEqualTo(1);

            cluster.deploy("queue", QUEUE);
            assertThat(in.put(3)).isEqualTo(TestClient.COMPLETED);
        }
    }

    private static ClusterException failure(Runnable request) {
        try {
            request.run();
        } catch (ClusterException e) {
            return e;
        }
        throw new AssertionError("it was accepted");
    }

    private static List<PartReport> parts(TestCluster cluster, int shard) {
        CompletableFuture<List<PartReport>> parts = new CompletableFuture<>();
        leader(cluster, shard).submit(0, engine -> parts.complete(engine.admin().report()));
        if (!Waiting.done(parts, Duration.ofSeconds(1))) {
            throw Waiting.unavailable("shard " + shard + " did not answer");
        }
        return parts.join();
    }

    private static Leadership leader(TestCluster cluster, int shard) {
        return TestCluster.await(
                        () -> cluster.members().stream()
                                .map(member -> member.leadership(shard))
                                .filter(Objects::nonNull)
                                .findAny(),
                        Optional::isPresent)
                .orElseThrow();
    }
}
