package dev.tidelock.cluster;

import static dev.tidelock.cluster.Backups.QUEUE;
import static dev.tidelock.cluster.Backups.awaitStop;
import static dev.tidelock.cluster.Backups.put;
import static dev.tidelock.cluster.Backups.recoverAll;
import static dev.tidelock.cluster.Backups.rollBack;
import static dev.tidelock.cluster.Backups.save;
import static dev.tidelock.cluster.Backups.take;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rollbacks that no copy of the shard can see, and that a neighbour or the catalog knows of. */
class RollbackEvidenceTest {
    private static final String[] SERVERS = {"a1", "b1", "c1"};

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoLostDisksBesideALaggingOneLetNoClientIn(boolean emptied) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.deploy("split", QUEUE, TestCluster.at("in", "a"), TestCluster.at("out", "b"));
            int shard = cluster.shardOf("split", "out").id();
            String files = "groups/shard-" + shard;
            cluster.awaitWhole();
            Backups.stop(cluster, "c1", "b1", "a1");
            save(cluster, "backup", files, "a1", "b1");
            cluster.start(SERVERS);
            cluster.awaitWhole();
            cluster.stop("c1");
            put(cluster, "split", 1);
            assertThat(take(cluster, "split", 1)).isEqualTo("1");
            // The last needs the place of the first, so the writing half knows that the first arrived.
            for (int seq = 2; seq <= 9; seq++) {
                put(cluster, "split", seq);
            }
            cluster.crash("a1", "b1");
            rollBack(cluster, "backup", files, "a1", "b1");
            if (emptied) {
                Disk.LOCAL.delete(cluster.folder("a1").resolve(files));
                Disk.LOCAL.delete(cluster.folder("b1").resolve(files));
            }

            cluster.start(SERVERS);

            var stopped = CompletableFuture.runAsync(() -> awaitStop(cluster, shard, "a neighbouring shard knows"));
            while (!stopped.isDone()) {
                assertThat(cluster.members()).allMatch(member -> member.leadership(shard) == null);
                Waiting.sleep(Duration.ofMillis(1));
            }
            stopped.join();
        }
    }

    @Test
    void theSameRollbackStopsAShardAgainAfterItWasRecovered() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.deploy("queue", QUEUE, TestCluster.at("*", "a"));
            cluster.deploy("gone", QUEUE, TestCluster.at("*", "a"));
            int shard = cluster.shardOf("queue", "in").id();
            String files = "groups/shard-" + shard;
            cluster.crash(SERVERS);
            save(cluster, "backup", files, SERVERS);
            cluster.start(SERVERS);
            cluster.awaitWhole();
            cluster.admin().undeploy(new Undeploy("gone", false));

            for (int rollback = 1; rollback <= 2; rollback++) {
                cluster.crash(SERVERS);
                rollBack(cluster, "backup", files, SERVERS);
                cluster.start(SERVERS);

                awaitStop(cluster, shard, "the catalog knows of a later state");
                recoverAll(cluster);
                put(cluster, "queue", 1);
                cluster.awaitWhole();
            }
        }
    }
}
