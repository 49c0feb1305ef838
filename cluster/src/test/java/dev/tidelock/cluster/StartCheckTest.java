package dev.tidelock.cluster;

import static dev.tidelock.cluster.Backups.QUEUE;
import static dev.tidelock.cluster.Backups.awaitStop;
import static dev.tidelock.cluster.Backups.put;
import static dev.tidelock.cluster.Backups.recover;
import static dev.tidelock.cluster.Backups.rollBack;
import static dev.tidelock.cluster.Backups.save;
import static dev.tidelock.cluster.Backups.stop;
import static dev.tidelock.cluster.Backups.take;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.model.PlacementRule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard on three servers, and the catalog on three other servers. */
class StartCheckTest {
    private static final String[] SEEDS = {"a1", "b1", "c1"};
    private static final String[] ALL = {"a1", "b1", "c1", "a2", "b2", "c2", "a3", "b3", "c3"};

    private String[] own = {};

    @TempDir
    Path directory;

    /** Returns the shard, whose queue holds 1. */
    private int deployApart(TestCluster cluster) {
        Status.ShardStatus shard = cluster.status().shards().stream()
                .filter(each -> Collections.disjoint(each.copies(), List.of(SEEDS)))
                .findFirst()
                .orElseThrow();
        own = shard.copies().toArray(String[]::new);
        cluster.deploy("queue", QUEUE);
        cluster.admin().move(new Move("queue", own[0], false));
        put(cluster, "queue", 1);
        cluster.members().forEach(member -> member.admin().status(new Status(null)));
        return shard.id();
    }

    private static String awaitWholeShard(TestCluster cluster) {
        return Objects.requireNonNull(TestCluster.await(
                        () -> cluster.shardOf("queue", "in"),
                        shard -> shard.leader() != null && shard.waitingFor() == null)
                .leader());
    }

    @Test
    void disksThatWereRolledBackWaitForTheCatalogHoweverLongAndThenStop() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, ALL)) {
            int shard = deployApart(cluster);
            stop(cluster, own);
            save(cluster, "backup", "", own);
            cluster.start(own);
            cluster.awaitWhole();
            cluster.admin().move(new Move("queue", "a1", false));
            stop(cluster, own);
            stop(cluster, SEEDS);
            rollBack(cluster, "backup", "", own);

            cluster.start(own);
            awaitStop(cluster, shard, "the catalog's servers");
            Waiting.sleep(Duration.ofSeconds(7));
            assertThat(cluster.members()).allMatch(member -> member.leadership(shard) == null);

            cluster.start(SEEDS);
            awaitStop(cluster, shard, "a later state of queue");
            recover(cluster, shard, own[0]);
            cluster.awaitWhole();
            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void mostOfTheCatalogsServersOrAnOperatorEndTheWait(boolean operator) {
        try (TestCluster cluster = TestCluster.start(directory, ALL)) {
            int shard = deployApart(cluster);
            cluster.crash(SEEDS);
            stop(cluster, own);
            cluster.start("a1");
            cluster.start(own);
            awaitStop(cluster, shard, "the catalog's servers");

            if (operator) {
                cluster.admin().recover(new Membership.Recover(shard, own[0], true));
            } else {
                cluster.start("b1");
            }

            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    @Test
    void copiesThatRestartInTurnAndThenFailOverNeedNoCatalog() {
        try (TestCluster cluster = TestCluster.start(directory, ALL)) {
            int shard = deployApart(cluster);
            cluster.crash(SEEDS);
            for (String server : own) {
                cluster.stop(server);
                cluster.start(server);
                TestCluster.await(() -> cluster.member(server).isCleared(shard), cleared -> cleared);
                awaitWholeShard(cluster);
            }

            cluster.crash(awaitWholeShard(cluster));

            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    @Test
    void aShardThatStaysAtItsSiteRestartsWithoutTheCatalog() {
        String[] site = {"d1", "d2", "d3"};
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1", "d1", "d2", "d3")) {
            cluster.deploy("queue", QUEUE, new PlacementRule("*", "d", "site", true));
            put(cluster, "queue", 1);
            List.of(site).forEach(server -> cluster.member(server).admin().status(new Status(null)));
            cluster.crash(SEEDS);
            stop(cluster, site);
            cluster.start(site);

            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }
}
