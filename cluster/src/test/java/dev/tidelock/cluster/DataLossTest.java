package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Data folders with too much in them, or too little. */
class DataLossTest {
    private static final String QUEUE = "main(in, out) { fifo<8>(in, out) }";
    private static final String[] SERVERS = {"a1", "b1", "c1"};

    @TempDir
    Path directory;

    /** Returns the queue's shard. */
    private static int fill(TestCluster cluster) {
        cluster.deploy("queue", QUEUE, TestCluster.at("*", "a"));
        assertThat(new TestClient(cluster, "queue", "in").put(1)).isEqualTo(TestClient.COMPLETED);
        return cluster.shardOf("queue", "in").id();
    }

    private static Path folder(TestCluster cluster, String server, int shard) {
        return cluster.folder(server).resolve("groups/shard-" + shard);
    }

    private static void awaitWaiting(TestCluster cluster, int shard, String words) {
        cluster.awaitStatus(status -> {
            Status.ShardStatus found =
                    shard == 0 ? status.catalog() : status.shards().get(shard - 1);
            return String.valueOf(found.waitingFor()).contains(words) && status.underReplicated() == 1;
        });
    }

    @Test
    void strayFoldersAreLeftAloneAndStopNothing() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            fill(cluster);
            cluster.crash(SERVERS);
            List<Path> strays = new ArrayList<>();
            for (String server : SERVERS) {
                for (String name : List.of("backup", "shard-1-old", "shard-01", "shard-99", "lost+found")) {
                    strays.add(Files.createDirectory(cluster.folder(server).resolve("groups/" + name)));
                }
            }
            cluster.start(SERVERS);
            cluster.awaitWhole();
            TestCluster.await(() -> cluster.member("a1").health(), Health::ready);
            assertThat(new TestClient(cluster, "queue", "out").take()).isEqualTo("1");
            assertThat(strays).allMatch(Files::exists);
        }
    }

    @Test
    void aShardWithoutAnyOfItsFilesIsNotFoundedAgainEvenByServersThatForgotTheCatalog() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            int shard = fill(cluster);
            cluster.crash(SERVERS);
            for (String server : SERVERS) {
                Files.move(folder(cluster, server, shard), directory.resolve(server + "-aside"));
                Files.delete(cluster.folder(server).resolve("catalog.json.gz"));
            }
            cluster.start(SERVERS);
            awaitWaiting(cluster, shard, "an operator: the data of every copy");
            Waiting.sleep(Duration.ofSeconds(2));
            assertThat(cluster.status().unavailable()).isOne();

            cluster.crash("a1");
            Disk.LOCAL.delete(folder(cluster, "a1", shard));
            Files.move(directory.resolve("a1-aside"), folder(cluster, "a1", shard));
            cluster.start("a1");
            cluster.awaitWhole();
            assertThat(new TestClient(cluster, "queue", "out").take()).isEqualTo("1");
        }
    }

    @Test
    void aRecoveredShardIsNotHealthyWhileItLacksAConnector() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            int shard = fill(cluster);
            cluster.crash(SERVERS);
            for (String server : SERVERS) {
                Disk.LOCAL.delete(folder(cluster, server, shard));
            }
            cluster.start(SERVERS);
            awaitWaiting(cluster, shard, "an operator: the data of every copy");
            assertThatThrownBy(() -> cluster.admin().recover(new Membership.Recover(shard, "a1", false)))
                    .hasMessageContaining("may vanish");
            cluster.admin().recover(new Membership.Recover(shard, "a1", true));
            awaitWaiting(cluster, shard, "an operator to undeploy queue");

            cluster.admin().undeploy(new Undeploy("queue", false));
            cluster.awaitWhole();
            fill(cluster);
            assertThat(new TestClient(cluster, "queue", "out").take()).isEqualTo("1");
        }
    }

    @Test
    void aCatalogWithoutAnyOfItsFilesWaitsAndIsRecoveredFromTheViews() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            fill(cluster);
            for (String server : SERVERS) {
                cluster.stop(server);
                Disk.LOCAL.delete(folder(cluster, server, 0));
            }
            cluster.start(SERVERS);
            awaitWaiting(cluster, 0, "an operator: the data of every copy");
            cluster.admin().recover(new Membership.Recover(0, "a1", true));
            cluster.awaitWhole();
            assertThat(new TestClient(cluster, "queue", "out").take()).isEqualTo("1");
        }
    }

    @Test
    void aLoneServersDamagedShardCanBeRecovered() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            int shard = fill(cluster);
            cluster.stop("a1");
            Path log = folder(cluster, "a1", shard).resolve("data/log/segment-1.log");
            byte[] bytes = Files.readAllBytes(log);
            bytes[40] ^= 1;
            Files.write(log, bytes, StandardOpenOption.WRITE);
            cluster.start("a1");
            awaitWaiting(cluster, shard, "segment-1.log");
            assertThat(log).hasBinaryContent(bytes);
            cluster.admin().recover(new Membership.Recover(shard, "a1", true));
            awaitWaiting(cluster, shard, "an operator to undeploy queue");
        }
    }

    @Test
    void recoverCountsACopyThatJoinedDuringAnUnfinishedMove() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            int shard = fill(cluster);
            cluster.start("b2");
            cluster.awaitWhole();
            cluster.admin().drain(new Membership.Drain("b1", false));
            cluster.awaitWhole();
            new TestClient(cluster, "queue", "in").putAt(2, 2);
            cluster.stop("b2");
            cluster.crash(SERVERS);

            // As if the catalog's leader had died before it could record the end of the move.
            try (var files = new DataFolder(cluster.folder("b2"), "b2")) {
                var catalog = files.load();
                var edit = new Edit(catalog);
                var moved = Objects.requireNonNull(catalog.shards().get(shard));
                edit.put(moved.restingOn(List.of(SERVERS)).movingTo(moved.copies()));
                files.save(catalog.merge(edit.entry().delta()));
            }
            cluster.start("b2");
            TestCluster.await(() -> cluster.admin().recover(new Membership.Recover(0, "b2", true)), _ -> true);
            cluster.admin().recover(new Membership.Recover(shard, "b2", true));
            TestClient reader = new TestClient(cluster, "queue", "out");
            assertThat(List.of(reader.take(), reader.take())).containsExactly("1", "2");
        }
    }

    @Test
    void lostChunksDoNotKeepARestartedLeaderFromItsMajority() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            cluster.deploy("long", "main(in, out) { fifo<100>(in, out) }", TestCluster.at("*", "a"));
            cluster.deploy("small", Backups.QUEUE, TestCluster.at("*", "a"));
            int shard = cluster.shardOf("long", "in").id();
            Backups.put(cluster, "small", 1);
            cluster.stop("c1");
            var writer = new TestClient(cluster, "long", "in");
            for (int item = 0; item < 60; item++) {
                assertThat(writer.put("\"%500000d\"".formatted(item))).isEqualTo(TestClient.COMPLETED);
            }
            cluster.crash("a1", "b1");
            cluster.wipe("b1");
            Disk.LOCAL.delete(cluster.folder("a1").resolve("groups/shard-" + shard + "/data/chunks"));

            cluster.start("a1", "b1", "c1");
            assertThat(Backups.take(cluster, "small", 1)).isEqualTo("1");
        }
    }
}
