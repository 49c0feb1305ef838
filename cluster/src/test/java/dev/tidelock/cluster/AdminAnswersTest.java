package dev.tidelock.cluster;

import static dev.tidelock.cluster.Operator.catalog;
import static dev.tidelock.cluster.Operator.watch;
import static dev.tidelock.cluster.TestCluster.at;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Purge;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.rpc.Waiting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator is told is what happened. */
class AdminAnswersTest {
    private static final String QUEUE = "main(in, out) { fifo<8>(in, out) }";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aNewLeaderCountsTheLettersThatTheOldOneDropped(int writes) {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            String leader = requireNonNull(cluster.awaitWhole().catalog().leader());
            String other = leader.equals("b1") ? "c1" : "b1";
            ClusterAdmin admin = cluster.member(other).admin();
            cluster.deploy(
                    "picky",
                    "import reo.filter; main(in, out) { fifo<8>(in, x) filter<\"value.ok\">(x, out) }",
                    at("*", other.substring(0, 1)));
            List.of(1, 2, 3).forEach(new TestClient(cluster, "picky", "in")::put);
            Supplier<List<String>> letters =
                    () -> admin.listDead(new Dead.Listing("picky", null, false)).letters().stream()
                            .map(Dead.Letter::id)
                            .toList();
            List<String> ids = TestCluster.await(letters, found -> found.size() == 3);
            long version = catalog(cluster, leader).version();

            var answer = aside(() -> admin.dropDead(new Dead.Choice("picky", ids)));
            watch(cluster, leader, answer, catalog -> catalog.version() >= version + writes);
            cluster.crash(leader);

            assertThat(answer).succeedsWithin(TestCluster.PATIENCE).isEqualTo(new Dead.Outcome(3, 0, List.of()));
            assertThat(letters.get()).isEmpty();
        }
    }

    @Test
    void anUndeployThatIsRefusedForAKeptTakeLeavesTheConnectorRunning() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            String leader = requireNonNull(cluster.awaitWhole().catalog().leader());
            cluster.deploy(
                    "two",
                    "main(in, out, x, y) { fifo<8>(in, out) sync(x, y) }",
                    at("in", "a"),
                    at("out", "a"),
                    at("x", "b"),
                    at("y", "b"));
            TestClient in = new TestClient(cluster, "two", "in");
            // The first look at the ports is answered at site a, and then waits for site b.
            var release = new CompletableFuture<Void>();
            requireNonNull(cluster.member("b1")
                            .leadership(cluster.shardOf("two", "x").id()))
                    .submit(0, _ -> release.join());
            long version = catalog(cluster, leader).version();
            var answer = aside(() -> cluster.admin().undeploy(new Undeploy("two", false, true)));
            try {
                watch(cluster, leader, answer, catalog -> catalog.version() > version);
                Waiting.sleep(Duration.ofMillis(300));
                in.put(1);
                assertThat(new TestClient(cluster, "two", "out").takeAt(1)).isEqualTo("1");
            } finally {
                release.complete(null);
            }

            assertThat(answer)
                    .failsWithin(TestCluster.PATIENCE)
                    .withThrowableThat()
                    .withMessageContaining("--force");
            assertThat(catalog(cluster, leader).requireDeployed("two").isRunning())
                    .isTrue();
            assertThat(in.put(2)).isEqualTo(TestClient.COMPLETED);
        }
    }

    @Test
    void aKeptTakeOfAPortThatHasTurnedStopsNoChange() {
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            cluster.deploy("queue", QUEUE);
            new TestClient(cluster, "queue", "in").put(1);
            assertThat(new TestClient(cluster, "queue", "out").takeAt(1)).isEqualTo("1");
            cluster.admin().undeploy(new Undeploy("queue", false));
            cluster.deploy("queue", "main(in, out) { fifo<8>(out, in) }");

            assertThat(cluster.deploy("queue", "main(in, out) { fifo<9>(out, in) }")
                            .applied())
                    .isTrue();
        }
    }

    @Test
    void aConnectorStaysWithItsServerThoughThatIsDownDuringAChange() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1", "a2")) {
            cluster.deploy("queue", QUEUE);
            cluster.admin().move(new Move("queue", "a2", false));
            int shard = cluster.shardOf("queue", "in").id();
            cluster.stop("a2");
            cluster.awaitStatus(status -> status.unavailable() == 0);
            // Until the catalog counts it as absent.
            Waiting.sleep(Duration.ofSeconds(6));

            cluster.admin().purge(new Purge("queue", "in->out"));

            String leader = requireNonNull(cluster.status().catalog().leader());
            var layout = catalog(cluster, leader).requireDeployed("queue").layout();
            assertThat(layout.keptAt()).isEqualTo("a2");
            assertThat(layout.shards()).containsExactly(shard);
        }
    }

    private static <T> CompletableFuture<T> aside(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, Thread::startVirtualThread);
    }
}
