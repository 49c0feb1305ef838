package dev.tidelock.cluster;

import static dev.tidelock.cluster.Backups.QUEUE;
import static dev.tidelock.cluster.Backups.adopt;
import static dev.tidelock.cluster.Backups.awaitStop;
import static dev.tidelock.cluster.Backups.put;
import static dev.tidelock.cluster.Backups.putBack;
import static dev.tidelock.cluster.Backups.recoverAll;
import static dev.tidelock.cluster.Backups.rollBack;
import static dev.tidelock.cluster.Backups.save;
import static dev.tidelock.cluster.Backups.stop;
import static dev.tidelock.cluster.Backups.take;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.rpc.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole data folders that were copied, put back, moved or mixed up. */
class AdoptTest {
    private static final String[] SERVERS = {"a1", "b1", "c1"};

    /** Long enough for a server that nothing holds back to join. */
    private static final Duration A_START = Duration.ofSeconds(6);

    @TempDir
    Path directory;

    /** Leaves the servers stopped, with a backup in which a queue holds 1. */
    private static void liveMonday(TestCluster cluster, String... servers) throws IOException {
        cluster.deploy("queue", QUEUE);
        put(cluster, "queue", 1);
        stop(cluster, servers);
        save(cluster, "monday", "", servers);
    }

    private TestCluster drill(TestCluster live, String... servers) throws IOException {
        var drill = new TestCluster(Files.createDirectory(directory.resolve("drill")), Duration.ofHours(1), SERVERS);
        TestCluster.copy(live.folder("monday"), drill.folder("monday"));
        putBack(drill, "monday", "", servers);
        return drill;
    }

    @Test
    void anAdoptionAcceptsNoLaterRollback() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.deploy("split", QUEUE, TestCluster.at("in", "a"), TestCluster.at("out", "b"));
            int reading = cluster.shardOf("split", "out").id();
            String files = "groups/shard-" + reading;
            liveMonday(cluster, SERVERS);
            putBack(cluster, "monday", "", SERVERS);
            cluster.start(SERVERS);
            adopt(cluster);
            cluster.awaitWhole();
            stop(cluster, SERVERS);
            save(cluster, "tuesday", files, SERVERS);
            cluster.start(SERVERS);
            put(cluster, "split", 1);
            assertThat(take(cluster, "split", 1)).isEqualTo("1");
            // The last needs the place of the first, so the writing half knows that the first arrived.
            for (int seq = 2; seq <= 9; seq++) {
                put(cluster, "split", seq);
            }

            stop(cluster, SERVERS);
            rollBack(cluster, "tuesday", files, SERVERS);
            cluster.start(SERVERS);

            awaitStop(cluster, reading, "a neighbouring shard knows of a later state");
            assertThat(recoverAll(cluster).connectors()).contains("split");
            cluster.awaitWhole();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void foldersThatWereAllPutBackServeOnlyOnceAdoptedAndThenRestartAsUsual(int size) throws IOException {
        String[] servers = Arrays.copyOf(new String[] {"a1", "b1", "c1", "d1", "e1"}, size);
        try (TestCluster cluster = TestCluster.start(directory, servers)) {
            String former = cluster.member("a1").directory().clusterId();
            liveMonday(cluster, servers);
            putBack(cluster, "monday", "", servers);
            cluster.start(servers);

            awaitStop(cluster, 0, "`adopt`");
            assertThatThrownBy(() -> cluster.admin().adopt(new Membership.Adopt(false)))
                    .hasMessageContaining("is given up");
            assertThat(cluster.status().unavailable()).isEqualTo(size + 1);
            Membership.Adopted adopted =
                    cluster.member(servers[size - 1]).admin().adopt(new Membership.Adopt(true));

            assertThat(adopted.servers()).containsExactly(servers);
            put(cluster, "queue", 2);
            cluster.crash(servers);
            cluster.start(servers);
            cluster.awaitWhole();
            assertThat(cluster.member("a1").directory().clusterId())
                    .isEqualTo(adopted.cluster())
                    .isNotEqualTo(former);
            assertThat(take(cluster, "queue", 1) + take(cluster, "queue", 2)).isEqualTo("12");
            assertThatThrownBy(() -> cluster.admin().adopt(new Membership.Adopt(true)))
                    .hasMessageContaining("nothing to adopt");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"copied", "cloned", "one empty"})
    void aDrillDoesNotReachTheClusterThatItWasCopiedFrom(String way) throws IOException {
        try (TestCluster live = TestCluster.start(directory, SERVERS)) {
            liveMonday(live, SERVERS);
            live.start(SERVERS);
            put(live, "queue", 2);
            live.awaitWhole();
            try (TestCluster drill = drill(live, SERVERS)) {
                live.stop("b1");
                if (way.equals("cloned")) {
                    rollBack(drill, "monday", "", SERVERS);
                } else if (way.equals("one empty")) {
                    drill.wipe("b1");
                }
                drill.start(SERVERS);
                Waiting.sleep(A_START);
                if (!way.equals("cloned")) {
                    adopt(drill);
                }

                assertThat(take(drill, "queue", 1)).isEqualTo("1");
                drill.awaitWhole();
                assertThat(live.status().servers())
                        .extracting(Status.ServerStatus::up)
                        .containsExactly(true, false, true);
            }
            assertThat(live.status()
                            .connectors()
                            .getFirst()
                            .buffers()
                            .getFirst()
                            .fill())
                    .isEqualTo(2);
        }
    }

    @Test
    void aDrillNeedsMostCopiesOfEachShard() throws IOException {
        try (TestCluster live = TestCluster.start(directory, SERVERS)) {
            liveMonday(live, SERVERS);
            live.start(SERVERS);
            try (TestCluster drill = drill(live, "a1", "b1")) {
                drill.start("a1");
                assertThatThrownBy(() -> adopt(drill)).hasMessageContaining("Start b1, c1");
                drill.start("b1");

                assertThat(adopt(drill).missing()).containsExactly("c1");
                awaitStop(drill, 0, "`recover --all`");
                TestCluster.await(() -> recoverAll(drill), _ -> true);

                assertThat(take(drill, "queue", 1)).isEqualTo("1");
            }
        }
    }

    @Test
    void foldersMoveToNewDisksOneAtATimeWithoutACommand() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.deploy("queue", QUEUE);
            put(cluster, "queue", 1);
            for (String server : SERVERS) {
                cluster.stop(server);
                save(cluster, "disk", "", server);
                putBack(cluster, "disk", "", server);
                cluster.start(server);
                TestCluster.await(cluster.member(server)::health, Health::ready);
            }
            cluster.awaitWhole();
            cluster.crash(SERVERS);
            cluster.start(SERVERS);

            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneFolderOfAnotherClusterCostsNothingAndNeedsNoCommand(boolean copied) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.deploy("staging", QUEUE);
            stop(cluster, SERVERS);
            save(cluster, "staging", "", "b1");
            for (String server : SERVERS) {
                cluster.wipe(server);
            }
            cluster.start(SERVERS);
            cluster.awaitWhole();
            liveMonday(cluster, SERVERS);
            if (copied) {
                putBack(cluster, "staging", "", "b1");
            } else {
                rollBack(cluster, "staging", "", "b1");
            }
            cluster.start(SERVERS);

            cluster.awaitWhole();
            assertThat(cluster.member("b1").directory().connectors()).containsExactly("queue");
            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    @Test
    void theHistoryThatWasGivenUpChangesNothingAndItsOwnServersCannotJoin() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            liveMonday(cluster, SERVERS);
            cluster.start("a1", "b1", "c1", "d1");
            cluster.awaitWhole();
            cluster.admin().undeploy(new Undeploy("queue", true));
            stop(cluster, "a1", "b1", "c1", "d1");
            save(cluster, "tuesday", "", "c1");
            putBack(cluster, "monday", "", SERVERS);
            cluster.start(SERVERS);
            adopt(cluster);
            put(cluster, "queue", 2);

            cluster.stop("c1");
            putBack(cluster, "tuesday", "", "c1");
            cluster.start("c1");
            cluster.awaitWhole();
            cluster.start("d1");
            Waiting.sleep(A_START);

            assertThat(cluster.status().servers()).hasSize(3);
            assertThat(take(cluster, "queue", 1) + take(cluster, "queue", 2)).isEqualTo("12");
        }
    }

    @Test
    void twoOldFoldersAreNotAdoptedBesideALaterOne() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            liveMonday(cluster, SERVERS);
            putBack(cluster, "monday", "", SERVERS);
            cluster.start(SERVERS);
            adopt(cluster);
            stop(cluster, "a1", "b1");
            putBack(cluster, "monday", "", "a1", "b1");
            cluster.start("a1", "b1");

            assertThatThrownBy(() -> adopt(cluster)).hasMessageContaining("c1 runs on a folder of another history");
        }
    }
}
