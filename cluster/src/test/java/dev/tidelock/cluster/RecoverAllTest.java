package dev.tidelock.cluster;

import static dev.tidelock.cluster.Backups.QUEUE;
import static dev.tidelock.cluster.Backups.awaitStop;
import static dev.tidelock.cluster.Backups.put;
import static dev.tidelock.cluster.Backups.putBack;
import static dev.tidelock.cluster.Backups.recoverAll;
import static dev.tidelock.cluster.Backups.save;
import static dev.tidelock.cluster.Backups.stop;
import static dev.tidelock.cluster.Backups.take;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One command brings back every shard that cannot go on, and every connector on them. */
class RecoverAllTest {
    private static final String[] SERVERS = {"a1", "b1", "c1"};

    @TempDir
    Path directory;

    @Test
    void twoSitesAreLost() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1", "a2", "a3")) {
            cluster.deploy("kept", QUEUE, TestCluster.at("*", "c"));
            cluster.deploy("yard", QUEUE, new PlacementRule("*", "a", "site", false));
            put(cluster, "kept", 1);
            assertThat(recoverAll(cluster).shards()).isEmpty();
            cluster.member("c1").admin().status(new Status(null));
            cluster.crash("a1", "a2", "a3", "b1");
            cluster.awaitStatus(
                    status -> status.unavailable() == status.shards().size() + 1);
            awaitStop(cluster, 0, "`recover --all`");
            assertThatThrownBy(() -> cluster.admin().recover(new Membership.Recover(null, null, true, false, null)))
                    .hasMessageContainingAll("the catalog gives up", "It starts empty");

            assertThat(recoverAll(cluster).connectors()).containsExactly("kept", "yard");

            cluster.awaitStatus(status -> status.unavailable() == 0);
            put(cluster, "yard", 1);
            assertThat(take(cluster, "kept", 1) + take(cluster, "yard", 1)).isEqualTo("11");
        }
    }

    @Test
    void anUndeployedConnectorIsNamedIfItKeptOutcomes() {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.deploy("used", QUEUE);
            put(cluster, "used", 1);
            cluster.admin().undeploy(new Undeploy("used", true));
            cluster.member("c1").admin().status(new Status(null));
            cluster.crash("a1", "b1");
            awaitStop(cluster, 0, "`recover --all`");

            assertThat(recoverAll(cluster).connectors()).containsExactly("used");
        }
    }

    @Test
    void noServerOfTheCatalogIsLeft() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1", "d1", "d2")) {
            cluster.deploy("kept", QUEUE, TestCluster.at("*", "d"));
            put(cluster, "kept", 1);
            cluster.member("d1").admin().status(new Status(null));
            cluster.crash(SERVERS);
            cluster.awaitStatus(
                    status -> status.unavailable() == status.shards().size() + 1);

            recoverAll(cluster);

            cluster.awaitStatus(status -> status.unavailable() == 0);
            assertThat(take(cluster, "kept", 1)).isEqualTo("1");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShardThatIsPutBackToBeforeAConnectorCameNeedsNoForce(boolean moves) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            int shard = cluster.shardLedBy("b1");
            cluster.deploy("queue", QUEUE);
            cluster.admin().move(new Move("queue", "a1", false));
            stop(cluster, SERVERS);
            save(cluster, "backup", "groups/shard-" + shard, SERVERS);
            cluster.start(SERVERS);
            cluster.awaitWhole();
            if (moves) {
                cluster.admin().move(new Move("queue", "b1", false));
            } else {
                cluster.deploy("queue", QUEUE, TestCluster.at("in", "a"), TestCluster.at("out", "b"));
            }
            stop(cluster, SERVERS);
            putBack(cluster, "backup", "groups/shard-" + shard, SERVERS);
            cluster.start(SERVERS);
            awaitStop(cluster, shard, "`recover`");
            cluster.awaitStatus(status -> status.unavailable() == 1);

            assertThat(recoverAll(cluster).shards()).containsExactly(shard);

            cluster.awaitWhole();
            put(cluster, "queue", 1);
            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    @Test
    void aViewOfAHistoryThatNoShardHasSeenUndeploysNothing() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.deploy("queue", QUEUE, TestCluster.at("*", "a"));
            put(cluster, "queue", 1);
            stop(cluster, SERVERS);
            save(cluster, "monday", "", SERVERS);
            cluster.start("a1", "b1", "c1", "d1");
            cluster.awaitWhole();
            cluster.member("d1").admin().undeploy(new Undeploy("queue", true));
            stop(cluster, "a1", "b1", "c1", "d1");
            Backups.rollBack(cluster, "monday", "", SERVERS);
            Disk.LOCAL.delete(cluster.folder("d1").resolve("groups"));
            cluster.start(SERVERS);
            cluster.awaitWhole();
            cluster.start("d1");
            awaitStop(cluster, 0, "server d1 has seen changes");

            recoverAll(cluster);

            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    @Test
    void aRepeatNamesAndMendsWhatAnEarlierCallLeft() {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1", "d1", "d2", "d3")) {
            cluster.deploy("yard", QUEUE, new PlacementRule("*", "d", "site", false));
            int shard = cluster.shardOf("yard", "in").id();
            cluster.crash("d1", "d2", "d3");
            Backups.recover(cluster, shard, "a1");

            assertThat(recoverAll(cluster).connectors()).containsExactly("yard");
            put(cluster, "yard", 1);

            // A call that had waited for the shard may write the row before the operator has had an answer.
            cluster.admin().undeploy(new Undeploy("yard", true, false));
            cluster.deploy("yard", QUEUE);
            assertThat(recoverAll(cluster).connectors()).containsExactly("yard");
        }
    }
}
