package dev.tidelock.cluster;

import static dev.tidelock.cluster.Backups.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.SetAside;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.rpc.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetAsideCopiesTest {
    private static final Duration SEVERAL_REVIEWS = Duration.ofSeconds(3);

    @TempDir
    Path directory;

    @Test
    void aGivenUpCopyIsReportedThroughRestartsAndWhileItsServerIsDownUntilItIsDismissed() {
        try (TestCluster cluster = givenUp()) {
            cluster.start("b1");
            SetAside copy = awaitReport(cluster, "b1");
            assertThat(cluster.status().problems())
                    .anyMatch(text ->
                            text.contains("of queue may be lost") && text.endsWith("dismiss " + copy.id() + "`"));

            cluster.crash("b1");
            awaitReport(cluster, "b1");
            cluster.stop("a1");
            cluster.start("a1", "b1");
            Waiting.sleep(SEVERAL_REVIEWS);
            assertThat(cluster.status().setAside())
                    .filteredOn(each -> each.shard() == copy.shard())
                    .map(SetAside::id)
                    .containsExactly(copy.id());

            List<String> ids =
                    cluster.status().setAside().stream().map(SetAside::id).toList();
            assertThatThrownBy(() -> cluster.admin().dismiss(new SetAside.Dismiss(List.of("nothing"))))
                    .hasMessageContaining("no copy");
            assertThat(TestCluster.await(() -> cluster.admin().dismiss(new SetAside.Dismiss(ids)), _ -> true)
                            .copies())
                    .allSatisfy(each -> assertThat(Path.of(each.folder())).isDirectory());
            cluster.stop("b1");
            cluster.start("b1");
            Waiting.sleep(SEVERAL_REVIEWS);
            assertThat(cluster.status().setAside()).isEmpty();
        }
    }

    @Test
    void aServerThatWasRemovedReportsItsCopyBeforeItStops() {
        try (TestCluster cluster = givenUp()) {
            cluster.admin().remove(new Membership.Remove("b1"));

            cluster.start("b1");
            assertThat(cluster.member("b1").stopped()).succeedsWithin(Duration.ofSeconds(60));
            cluster.stop("b1");

            awaitReport(cluster, "b1");
        }
    }

    @Test
    void aGivenUpCopyThatWasOnlyBehindIsNotReported() throws IOException {
        try (TestCluster cluster = withQueueAtA1()) {
            int shard = cluster.shardOf("queue", "in").id();
            cluster.crash("b1");
            Backups.put(cluster, "queue", 2);
            cluster.crash("c1");
            recover(cluster);

            cluster.start("b1");
            TestCluster.await(() -> cluster.shardOf("queue", "in").copies(), copies -> copies.contains("b1"));
            Waiting.sleep(SEVERAL_REVIEWS);

            assertThat(cluster.folder("b1").resolve("groups"))
                    .isDirectoryContaining("glob:**/shard-" + shard + ".before-*");
            assertThat(cluster.status().setAside()).noneMatch(copy -> copy.shard() == shard);
        }
    }

    /** The seeds' disks go back to before the first shards, and each history then makes its own. */
    @Test
    void twoHistoriesFromBeforeTheFirstShardsShareNone() throws IOException {
        String[] seeds = {"a1", "b1", "c1"};
        String[] later = {"a2", "b2", "c2"};
        try (var cluster = new TestCluster(directory, Duration.ofHours(1), seeds)) {
            cluster.reconfigure(6, seeds);
            cluster.start(seeds);
            cluster.awaitStatus(status -> status.servers().size() == 3);
            Backups.stop(cluster, seeds);
            Backups.save(cluster, "unborn", "", seeds);
            cluster.start(ObjectArrays.concat(seeds, later, String.class));
            List<Integer> older = idsOf(cluster.awaitWhole());
            Backups.stop(cluster, ObjectArrays.concat(seeds, later, String.class));

            Backups.rollBack(cluster, "unborn", "", seeds);
            cluster.reconfigure(3, seeds);
            cluster.start(seeds);

            assertThat(idsOf(cluster.awaitWhole())).hasSize(3).doesNotContainAnyElementsOf(older);
        }
    }

    private static List<Integer> idsOf(Status.Reply status) {
        return status.shards().stream().map(Status.ShardStatus::id).toList();
    }

    private TestCluster withQueueAtA1() {
        TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1");
        cluster.deploy("queue", QUEUE);
        cluster.admin().move(new Move("queue", "a1", false));
        Backups.put(cluster, "queue", 1);
        cluster.awaitWhole();
        return cluster;
    }

    /** Servers b1 and c1 acknowledge a put that a1 lacks, and `recover` gives them up. */
    private TestCluster givenUp() {
        TestCluster cluster = withQueueAtA1();
        cluster.crash("a1");
        Backups.put(cluster, "queue", 2);
        cluster.crash("b1", "c1");
        cluster.start("a1");
        recover(cluster);
        return cluster;
    }

    private static void recover(TestCluster cluster) {
        Backups.awaitStop(cluster, 0, "`recover");
        assertThat(TestCluster.await(() -> Backups.recoverAll(cluster), _ -> true)
                        .connectors())
                .containsExactly("queue");
    }

    private static SetAside awaitReport(TestCluster cluster, String server) {
        return ofQueue(cluster.awaitStatus(status -> !ofQueue(status, server).isEmpty()), server)
                .getFirst();
    }

    private static List<SetAside> ofQueue(Status.Reply status, String server) {
        return status.setAside().stream()
                .filter(copy ->
                        copy.server().equals(server) && copy.connectors().contains("queue"))
                .toList();
    }
}
