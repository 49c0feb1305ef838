package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.rpc.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that began with one seed must never get a rival, whatever becomes of that seed's disk. */
class LoneSeedTest {
    private static final String QUEUE = "main(in, out) { fifo<8>(in, out) }";
    private static final Duration LONGER_THAN_A_START = Duration.ofSeconds(4);

    @TempDir
    Path directory;

    @Test
    void aLoneServerGainsCopiesOnlyOnceItsSeedsNameOthers() {
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            cluster.deploy("queue", QUEUE);
            assertThat(new TestClient(cluster, "queue", "in").put(7)).isEqualTo(TestClient.COMPLETED);

            cluster.start("b1", "c1");
            Waiting.sleep(LONGER_THAN_A_START);
            assertThat(cluster.status().servers()).hasSize(1);

            cluster.stop("a1");
            cluster.reconfigure(0, "a1", "b1", "c1");
            cluster.start("a1");
            Status.Reply status = cluster.awaitWhole();
            assertThat(status.catalog().copies()).hasSize(3);
            assertThat(status.shards())
                    .hasSize(3)
                    .allMatch(shard -> shard.copies().size() == 3);

            cluster.crash("a1");
            assertThat(new TestClient(cluster, "queue", "out").take()).isEqualTo("7");
        }
    }

    @Test
    void aLoneSeedFoundsNothingAfterLosingItsDiskHoweverManyCallOnIt() throws IOException {
        try (TestCluster cluster = stoppedWithOneSeed()) {
            cluster.wipe("a1");

            cluster.start("a1", "d1", "e1");
            Waiting.sleep(LONGER_THAN_A_START);
            assertThat(cluster.folder("a1").resolve("catalog.json.gz")).doesNotExist();
            assertThatThrownBy(() -> cluster.deploy("other", QUEUE)).isInstanceOf(ClusterException.class);

            cluster.start("b1", "c1");
            cluster.awaitWhole();
            assertThat(new TestClient(cluster, "queue", "out").take()).isEqualTo("7");
        }
    }

    @Test
    void aClusterWithOneSeedStillStarts() {
        try (TestCluster cluster = stoppedWithOneSeed()) {
            cluster.start("a1", "b1", "c1");

            cluster.awaitWhole();
            assertThat(new TestClient(cluster, "queue", "out").take()).isEqualTo("7");
        }
    }

    @Test
    void oneSeedThatIsNamedTwiceFoundsNothingEither() {
        try (TestCluster cluster = new TestCluster(directory, Duration.ofHours(1), "a1")) {
            cluster.reconfigure(0, "a1", "a1");
            cluster.start("a1", "b1");

            Waiting.sleep(LONGER_THAN_A_START);
            assertThat(cluster.folder("a1").resolve("catalog.json.gz")).doesNotExist();
        }
    }

    @Test
    void aDiskFromWhenTheServerWasAloneServesNothingUntilTheSeedsAnswer() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            cluster.deploy("queue", QUEUE);
            cluster.stop("a1");
            Path backup = directory.resolve("backup");
            TestCluster.copy(cluster.folder("a1"), backup);
            cluster.reconfigure(0, "a1", "b1", "c1");
            cluster.start("a1", "b1", "c1");
            cluster.awaitWhole();
            assertThat(new TestClient(cluster, "queue", "in").put(7)).isEqualTo(TestClient.COMPLETED);
            cluster.crash("a1", "b1", "c1");
            cluster.wipe("a1");
            TestCluster.copy(backup, cluster.folder("a1"));

            cluster.start("a1");
            Waiting.sleep(LONGER_THAN_A_START);
            assertThat(cluster.member("a1").leadership(1)).isNull();

            cluster.start("b1", "c1");
            cluster.awaitWhole();
            assertThat(new TestClient(cluster, "queue", "out").take()).isEqualTo("7");
        }
    }

    private TestCluster stoppedWithOneSeed() {
        TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1");
        cluster.deploy("queue", QUEUE);
        assertThat(new TestClient(cluster, "queue", "in").put(7)).isEqualTo(TestClient.COMPLETED);
        cluster.crash("a1", "b1", "c1");
        cluster.reconfigure(3, "a1");
        return cluster;
    }
}
