package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.api.Status;
import dev.tidelock.net.ServerLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BootTest {
    @AutoClose
    private final ServerLoop loop = ServerLoop.start();

    private static final String QUEUE = "main(in, out) { fifo<8>(in, out) }";

    @TempDir
    Path directory;

    @Test
    void nineServersEachLeadOneShardWithCopiesAtThreeSites() {
        String[] servers = {"a1", "b1", "c1", "a2", "b2", "c2", "a3", "b3", "c3"};
        try (TestCluster cluster = TestCluster.start(directory, servers)) {
            Status.Reply status = cluster.status();

            assertThat(status.shards()).extracting(Status.ShardStatus::leader).containsExactlyInAnyOrder(servers);
            assertThat(status.shards())
                    .allSatisfy(shard -> assertThat(shard.copies())
                            .extracting(server -> server.substring(0, 1))
                            .containsExactlyInAnyOrder("a", "b", "c"));
            for (String server : servers) {
                assertThat(status.shards())
                        .filteredOn(shard -> shard.copies().contains(server))
                        .hasSize(3);
                TestCluster.await(cluster.member(server)::health, Health::ready);
            }
        }
    }

    @Test
    void aClusterIsNotReadyBeforeItsExpectedServersJoin() {
        try (TestCluster cluster = new TestCluster(directory, Duration.ofHours(1), "a1", "b1", "c1", "a2")) {
            cluster.start("a1", "b1");
            assertThatThrownBy(cluster::status).hasMessageContaining("founding servers");

            cluster.start("c1");
            Status.Reply early = cluster.awaitStatus(status -> status.servers().size() == 3);
            assertThat(early.shards()).isEmpty();
            assertThat(early.unavailable()).isPositive();
            assertThat(cluster.member("a1").health().ready()).isFalse();

            cluster.start("a2");
            assertThat(cluster.awaitWhole().shards()).hasSize(4);
        }
    }

    @Test
    void everythingComesBackAfterAllCrashAndOneFounderLosesItsDisk() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            cluster.deploy("queue", QUEUE, TestCluster.at("*", "a"));
            TestClient in = new TestClient(cluster, "queue", "in");
            List.of(1, 2, 3).forEach(in::put);

            cluster.crash("a1", "b1", "c1");
            cluster.wipe("a1");
            Files.writeString(cluster.folder("b1").resolve("catalog.json.gz"), "damaged");
            cluster.start("a1", "b1", "c1");

            assertThat(cluster.awaitWhole().shards()).hasSize(3);
            TestClient out = new TestClient(cluster, "queue", "out");
            assertThat(List.of(out.take(), out.take(), out.take())).containsExactly("1", "2", "3");
        }
    }

    @Test
    void aCopyThatWaitsForTheOthersSendsNoClientToThem() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            int shard = cluster.shardLedBy("a1");
            cluster.stop("b1");
            cluster.crash("a1", "c1");
            cluster.start("b1");
            Directory alone = cluster.member("b1").directory();
            assertThat(TestCluster.await(() -> alone.leader(shard) == null, Boolean::booleanValue))
                    .isTrue();
        }
    }

    @Test
    void aServerMayComeBackAtAnotherAddressWithItsDiskOrWithout() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1", "a2", "b2")) {
            cluster.crash("a2", "b2");
            cluster.wipe("b2");
            List.of("a2", "b2").forEach(cluster::changeAddress);
            cluster.start("a2", "b2");

            assertThat(cluster.awaitWhole().shards()).hasSize(5);
        }
    }

    @Test
    void twoCopiesOfTheCatalogThatReturnAtNewAddressesFindEachOther() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            cluster.crash("b1", "c1");
            List.of("b1", "c1").forEach(cluster::changeAddress);
            cluster.start("b1", "c1");

            assertThat(cluster.awaitWhole().shards()).hasSize(3);
        }
    }

    @Test
    void aDataFolderServesOnlyItsOwnServerAndOnlyOnce() {
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            MemberConfig intruder = cluster.config("a2", cluster.folder("a1"));
            assertThatThrownBy(() -> Member.start(intruder, loop)).hasMessageContaining("another server is using");

            cluster.stop("a1");
            assertThatThrownBy(() -> Member.start(intruder, loop)).hasMessageContaining("belongs to server a1");
        }
    }
}
