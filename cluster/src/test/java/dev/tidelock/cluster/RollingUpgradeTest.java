package dev.tidelock.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.api.Restore;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Upgrade;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogMachine;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.control.restore.Restores;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.engine.store.Format;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Release;
import dev.tidelock.net.Levels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Servers that claim a later level. faults/upgrades/rolling_upgrade.py runs some that also have other formats. */
class RollingUpgradeTest {
    private static final int NOW = Release.newestLevel();
    private static final int NEXT = NOW + 1;
    private static final Upgrade ASK = new Upgrade(false);
    private static final Upgrade FINISH = new Upgrade(true);

    @TempDir
    Path directory;

    private static void restart(TestCluster cluster, String server, int newestLevel) {
        cluster.stop(server);
        start(cluster, server, newestLevel);
        cluster.awaitWhole();
    }

    private static void start(TestCluster cluster, String server, int newestLevel) {
        cluster.newestLevels.put(server, newestLevel);
        cluster.start(server);
    }

    @Test
    void aBackupIsRestoredOnlyWhereEveryServerReadsItsLevel() {
        try (TestCluster cluster = new TestCluster(directory, Duration.ofHours(1), "a1")) {
            start(cluster, "a1", Levels.LEAST_WRITTEN);
            cluster.awaitWhole();
            restart(cluster, "a1", NOW);
            cluster.awaitWhole();
            BackupAdmin backups = cluster.admin().backups();
            assertThat(backups.capture(new Backup()).formats())
                    .as("what release 0.5.0 reads")
                    .isEqualTo(new Backup.Formats(Release.VERSION, 3, 6));
            Backup.Formats later = Restores.formatsAt(NOW);
            assertThatThrownBy(() -> backups.begin(new Restore("id", later, Map.of(), List.of())))
                    .hasMessageContaining("`upgrade --finish`");

            cluster.admin().upgrade(FINISH);
            assertThat(backups.capture(new Backup()).formats()).isEqualTo(later);
            assertThat(later).isEqualTo(new Backup.Formats(Release.VERSION, 4, 8));
        }
    }

    @Test
    void theLevelRisesOnlyOnceEveryServerHasSavedItAndThenShutsEarlierReleasesOut() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1");
                Traffic traffic = Traffic.acrossSites(cluster)) {
            assertThat(cluster.admin().upgrade(FINISH).level()).isEqualTo(NOW);

            restart(cluster, "a1", NEXT);
            restart(cluster, "b1", NEXT);
            assertThat(cluster.status().servers())
                    .map(Status.ServerStatus::newestLevel)
                    .containsExactly(NEXT, NEXT, NOW);
            assertThatThrownBy(() -> cluster.admin().upgrade(FINISH)).hasMessageContaining("server c1 is upgraded");
            restart(cluster, "c1", NEXT);
            assertThat(cluster.admin().upgrade(ASK).canFinish()).isTrue();

            cluster.crash("c1");
            assertThatThrownBy(() -> cluster.admin().upgrade(FINISH)).hasMessageContaining("server c1 answers");
            start(cluster, "c1", NEXT);
            restart(cluster, "b1", NOW);
            restart(cluster, "b1", NEXT);

            Path obstacle = Files.createDirectory(cluster.folder("c1").resolve("level-" + NEXT + ".new"));
            var finishing = CompletableFuture.supplyAsync(() -> cluster.admin().upgrade(FINISH));
            TestCluster.await(
                    () -> cluster.admin().upgrade(ASK), reply -> reply.message().contains("has begun"));
            traffic.awaitProgress();
            assertThat(cluster.status().level()).isEqualTo(NOW);
            Files.delete(obstacle);
            assertThat(finishing.join().level()).isEqualTo(NEXT);
            assertThat(cluster.status().level()).isEqualTo(NEXT);

            cluster.crash("c1");
            assertThat(cluster.admin().upgrade(FINISH).level()).isEqualTo(NEXT);
            assertThatThrownBy(() -> start(cluster, "c1", NOW)).hasMessageContaining("c1 is at level " + NEXT);
            cluster.wipe("c1");
            cluster.start("c1");
            assertThat(cluster.member("c1").stopped())
                    .failsWithin(TestCluster.PATIENCE)
                    .withThrowableThat()
                    .withMessageContaining("the cluster is at level " + NEXT);
            assertThat(cluster.member("c1").holdsCopies()).isFalse();

            restart(cluster, "c1", NEXT);
            traffic.awaitProgress();
            cluster.crash("c1");
            assertThatThrownBy(() -> start(cluster, "c1", NOW)).hasMessageContaining("c1 is at level " + NEXT);
        }
    }

    @Test
    void aClusterAtTheFirstLevelIsStoppedWholeAndGetsTheSecond() throws IOException {
        List<String> servers = List.of("a1", "b1", "c1");
        try (TestCluster cluster = new TestCluster(directory, Duration.ofHours(1), "a1", "b1", "c1")) {
            servers.forEach(server -> start(cluster, server, Levels.FIRST));
            cluster.awaitWhole();
            cluster.stop("c1");
            Map<Path, ByteString> before = files(cluster.folder("c1"));

            assertThatThrownBy(() -> start(cluster, "c1", NOW))
                    .hasMessageContainingAll("runs at level 1", "`tidelock upgrade --finish`", "stop them all");
            assertThat(files(cluster.folder("c1"))).isEqualTo(before);

            cluster.wipe("c1");
            start(cluster, "c1", NOW);
            assertThat(cluster.member("c1").stopped())
                    .failsWithin(TestCluster.PATIENCE)
                    .withThrowableThat()
                    .withMessageContaining("runs at level 1");
            restart(cluster, "c1", Levels.FIRST);

            servers.forEach(cluster::stop);
            servers.forEach(server -> start(cluster, server, NOW));
            assertThat(cluster.awaitWhole().level()).isEqualTo(Levels.LEAST_WRITTEN);
            cluster.stop("c1");
            assertThatThrownBy(() -> start(cluster, "c1", Levels.FIRST)).hasMessageContaining("c1 is at level 2");
        }
    }

    @Test
    void aRingIsAMeshOnlyOnceEveryServerKnowsMeshes() {
        String ring =
                "main(in[0..3], out[0..3]) { { sync(in[i], out[i]) sync(in[i], out[(i + 1) % 4]) | i : <0..3> } }";
        PlacementRule[] spread = {
            new PlacementRule("in[*]", null, null, true), new PlacementRule("out[*]", null, null, true)
        };
        List<String> servers = List.of("a1", "a2", "a3", "a4");
        try (TestCluster cluster = new TestCluster(directory, Duration.ofHours(1), "a1", "a2", "a3", "a4")) {
            servers.forEach(server -> start(cluster, server, Levels.LEAST_WRITTEN));
            cluster.awaitWhole();
            servers.forEach(server -> restart(cluster, server, NOW));
            cluster.deploy("before", ring, spread);
            cluster.admin().upgrade(FINISH);
            cluster.deploy("after", ring, spread);

            assertThat(fragments(cluster, "before")).hasSize(4).allMatch(fragment -> fragment.neighbourhood() == null);
            assertThat(fragments(cluster, "after")).hasSize(4).allMatch(fragment -> fragment.neighbourhood() != null);
        }
    }

    @Test
    void newComponentsAreRefusedUntilTheUpgradeIsFinished() {
        List<String> bodies = List.of(
                "import reo.bag; main(a, b) { bag<4>(a, b) }",
                "import reo.pool; main(a, r, ask, got) { pool<\"value\", \"true\", 4>(a, r, ask, got) }",
                "import reo.cancellablebag; main(a, b, c, d) { cancellablebag<\"value\", 4>(a, b, c, d) }",
                "import reo.log; main(a, b) { log<\"1h\", 4>(a, b) }",
                "import reo.mailbox; main(a, b, c) { mailbox<\"value\", \"1h\", 4>(a, b, c) }",
                "import reo.stamp; main(a, b) { stamp(a, b) }");
        try (TestCluster cluster = new TestCluster(directory, Duration.ofHours(1), "a1")) {
            start(cluster, "a1", Levels.LEAST_WRITTEN);
            cluster.awaitWhole();
            restart(cluster, "a1", NOW);
            cluster.awaitWhole();
            bodies.forEach(body ->
                    assertThatThrownBy(() -> cluster.deploy("new", body)).hasMessageContaining("upgrade --finish"));

            cluster.admin().upgrade(FINISH);
            bodies.forEach(body -> cluster.deploy("new" + bodies.indexOf(body), body));
            assertThat(cluster.status().connectors()).hasSameSizeAs(bodies);
        }
    }

    private static Stream<Fragment> fragments(TestCluster cluster, String connector) {
        String leader = requireNonNull(cluster.status().catalog().leader());
        CatalogMachine catalog =
                requireNonNull(((Copy) requireNonNull(cluster.member(leader).copy(Shard.CATALOG))).catalog());
        long id = HeirsTest.view(cluster, leader)
                .get()
                .requireDeployed(connector)
                .layout()
                .id();
        return requireNonNull(catalog.definition(id)).plan().parts().stream()
                .flatMap(part -> part.fragments().stream());
    }

    private static Map<Path, ByteString> files(Path folder) throws IOException {
        Map<Path, ByteString> files = new HashMap<>();
        for (Path path : MoreFiles.fileTraverser().breadthFirst(folder)) {
            files.put(path, Files.isDirectory(path) ? ByteString.EMPTY : ByteString.copyFrom(Files.readAllBytes(path)));
        }
        return files;
    }

    @Test
    void aNewClusterBeginsAtItsReleasesLevel() {
        try (TestCluster cluster = new TestCluster(directory, Duration.ofHours(1), "a1")) {
            start(cluster, "a1", NEXT);
            assertThat(cluster.awaitWhole().level()).isEqualTo(NEXT);
        }
    }

    @Test
    void aNewFormatNeedsANewLevel() {
        Map<Integer, List<Integer>> formatsByLevel =
                Map.of(2, List.of(3, 3, 5), 3, List.of(4, 3, 5), 4, List.of(4, 3, 5));
        assertThat(List.of(Catalog.FORMAT, Layout.FORMAT, Format.VERSION))
                .as("see 'Levels of formats' in docs/architecture.md")
                .isEqualTo(formatsByLevel.get(NOW));
    }
}
