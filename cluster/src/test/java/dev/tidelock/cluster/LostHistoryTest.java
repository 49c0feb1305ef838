package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.PlacementRule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients and neighbours remember the step ids and terms of a history that a shard has lost. */
class LostHistoryTest {
    private static final String[] FAR = {"d1", "d2", "d3"};
    private static final String WIRE = "main(in, out) { sync(in, out) }";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"", "groups/shard-1"})
    void historiesFromOneBackupShareNoStepId(String path) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            cluster.deploy("queue", Backups.QUEUE);
            cluster.stop("a1");
            Backups.save(cluster, "backup", path, "a1");
            List<Long> steps = new ArrayList<>();
            for (int history = 0; history < 3; history++) {
                cluster.start("a1");
                if (history > 0) {
                    var _ = path.isEmpty() ? Backups.adopt(cluster) : Backups.recover(cluster, 1, "a1");
                }
                var writer = new TestClient(cluster, "queue", "in");
                assertThat(writer.put(history)).isEqualTo(TestClient.COMPLETED);
                steps.add(writer.step);
                cluster.stop("a1");
                Backups.putBack(cluster, "backup", path, "a1");
            }
            assertThat(steps).doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCutStepsAgainAfterTheTermsOfOneSideHaveGoneBack(boolean writer) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1", "d1", "d2", "d3")) {
            String far = writer ? "in" : "out";
            cluster.deploy(
                    "wire",
                    WIRE,
                    new PlacementRule(far, "d", "site", false),
                    TestCluster.at(writer ? "out" : "in", "a"));
            int shard = cluster.shardOf("wire", far).id();
            // Each recovery skips as many terms, so they rise, come again, and fall.
            List<String> backups = List.of("first", "second", "second", "first");
            for (int round = 0; round < backups.size(); round++) {
                String backup = backups.get(round);
                cluster.awaitWhole();
                Backups.stop(cluster, FAR);
                if (backups.indexOf(backup) == round) {
                    Backups.save(cluster, backup, "groups/shard-" + shard, FAR);
                }
                Backups.putBack(cluster, backup, "groups/shard-" + shard, FAR);
                cluster.start(FAR);
                Backups.recover(cluster, shard, "d1");
                int farSeq = backups.indexOf(backup) + 1;
                meet(cluster, writer ? farSeq : round + 1, writer ? round + 1 : farSeq);
            }
        }
    }

    private static void meet(TestCluster cluster, int putSeq, int takeSeq) {
        var take =
                CompletableFuture.supplyAsync(() -> Backups.take(cluster, "wire", takeSeq), Thread::startVirtualThread);
        Backups.put(cluster, "wire", putSeq);
        assertThat(take.join()).isEqualTo(Integer.toString(putSeq));
    }
}
