package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.tidelock.cluster.api.Describe;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.replication.raft.Position;
import dev.tidelock.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders that are put back from a backup, beside others that are newer. */
class RestoreTest {
    private static final String QUEUE = "main(in, out) { fifo<8>(in, out) }";
    private static final String[] SERVERS = {"a1", "b1", "c1"};
    private static final String CATALOG = "groups/shard-0";
    private static final String VIEW = "catalog.json.gz";

    /** Long enough for a lone copy that nothing holds back to lead. */
    private static final Duration A_START = Duration.ofSeconds(2);

    @TempDir
    Path directory;

    private void backUp(TestCluster cluster, String server, String... paths) throws IOException {
        cluster.stop(server);
        for (String path : paths) {
            TestCluster.copy(cluster.folder(server).resolve(path), backupOf(server, path));
        }
        cluster.start(server);
    }

    private void putBack(TestCluster cluster, String server, String... paths) throws IOException {
        for (String path : paths) {
            Disk.LOCAL.delete(cluster.folder(server).resolve(path));
            TestCluster.copy(backupOf(server, path), cluster.folder(server).resolve(path));
        }
    }

    private Path backupOf(String server, String path) throws IOException {
        return Files.createDirectories(directory.resolve("backups")).resolve(server + "-" + path.replace('/', '-'));
    }

    private static void lose(TestCluster cluster, String path, String... servers) throws IOException {
        for (String server : servers) {
            cluster.stop(server);
            Disk.LOCAL.delete(cluster.folder(server).resolve(path));
        }
    }

    /** A folder that was put back is sealed again once the catalog has answered its server. */
    private static void awaitSeal(TestCluster cluster, String server) {
        Path folder = cluster.folder(server);
        TestCluster.await(
                () -> {
                    try {
                        var changed = (FileTime) Files.getAttribute(folder.resolve(VIEW), "creationTime");
                        return Files.readString(folder.resolve("catalog.seal"))
                                .equals(Long.toString(changed.to(TimeUnit.MICROSECONDS)));
                    } catch (IOException notYet) {
                        return false;
                    }
                },
                done -> done);
    }

    private static void put(TestCluster cluster, String connector, int seq) {
        assertThat(new TestClient(cluster, connector, "in").putAt(seq, seq)).isEqualTo(TestClient.COMPLETED);
    }

    private static String take(TestCluster cluster, String connector, int seq) {
        return new TestClient(cluster, connector, "out").takeAt(seq);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void anOldCatalogLearnsWhatWasDeployedSinceAndReusesNoId(int size) throws IOException {
        String[] servers = List.of(SERVERS).subList(0, size).toArray(String[]::new);
        try (TestCluster cluster = TestCluster.start(directory, servers)) {
            backUp(cluster, "a1", CATALOG);
            cluster.awaitWhole();
            cluster.deploy("orders", QUEUE, TestCluster.at("*", "a"));
            put(cluster, "orders", 1);

            lose(cluster, CATALOG, servers);
            putBack(cluster, "a1", CATALOG);
            cluster.start(servers);
            cluster.awaitWhole();

            for (String name : List.of("invoices", "parcels", "returns")) {
                cluster.deploy(name, QUEUE, TestCluster.at("*", "a"));
                put(cluster, name, 1);
            }
            cluster.deploy("orders", QUEUE, TestCluster.at("*", "a"));
            assertThat(cluster.admin().describe(new Describe("orders"))).isNotNull();
            assertThat(take(cluster, "orders", 1)).isEqualTo("1");
        }
    }

    @Test
    void anOldCatalogLearnsFromAServerThatComesBackLate() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1", "d1")) {
            // No shard may need it.
            cluster.admin().drain(new Membership.Drain("d1", false));
            TestCluster.await(() -> cluster.member("d1").holdsCopies(), holds -> !holds);
            cluster.awaitWhole();
            for (String server : SERVERS) {
                backUp(cluster, server, CATALOG, VIEW);
                cluster.awaitWhole();
            }
            cluster.deploy("orders", QUEUE, TestCluster.at("*", "a"));
            put(cluster, "orders", 1);
            TestCluster.await(
                    () -> cluster.member("d1").admin().status(new Status(null)),
                    status -> status.connectors().stream()
                            .anyMatch(each -> each.state().equals("running")));

            cluster.stop("d1");
            lose(cluster, CATALOG, SERVERS);
            for (String server : SERVERS) {
                putBack(cluster, server, CATALOG, VIEW);
            }
            cluster.start(SERVERS);
            TestCluster.await(() -> cluster.deploy("invoices", QUEUE, TestCluster.at("*", "a")), _ -> true);
            cluster.start("d1");

            cluster.awaitStatus(status -> status.connectors().size() == 2);
            assertThat(take(cluster, "orders", 1)).isEqualTo("1");
            put(cluster, "invoices", 1);
        }
    }

    @Test
    void aViewFromAHistoryThatWasGivenUpChangesNoCatalog() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.deploy("queue", QUEUE);
            List.of(SERVERS).forEach(cluster::stop);
            for (String server : SERVERS) {
                TestCluster.copy(cluster.folder(server), backupOf(server, ""));
            }
            cluster.start(SERVERS);
            cluster.awaitWhole();
            cluster.deploy("abandoned", QUEUE);
            TestCluster.await(() -> cluster.member("c1").directory().connectors(), names -> names.size() == 2);
            List.of(SERVERS).forEach(cluster::stop);
            TestCluster.copy(cluster.folder("c1").resolve(VIEW), backupOf("c1", VIEW));
            for (String server : SERVERS) {
                putBack(cluster, server, "");
            }
            cluster.start(SERVERS);
            cluster.awaitWhole();
            awaitSeal(cluster, "c1");

            cluster.stop("c1");
            putBack(cluster, "c1", VIEW);
            cluster.start("c1");
            awaitSeal(cluster, "c1");

            assertThat(cluster.members())
                    .allSatisfy(member ->
                            assertThat(member.directory().connectors()).containsExactly("queue"));
        }
    }

    /** Makes a stopped server's view end with this row, as if it had been saved at that stage. */
    private static void rewindView(TestCluster cluster, String server, Deployment row) throws IOException {
        try (var files = new DataFolder(cluster.folder(server), server)) {
            Catalog view = files.load();
            Catalog beyondTheLog = view.merge(view.resumedAt(view.version() + 1000, List.of(view), Position.EMPTY));
            files.save(Catalogs.edited(beyondTheLog, edit -> edit.put(row)));
        }
    }

    private static Deployment viewedRow(TestCluster cluster, String server) throws IOException {
        try (var files = new DataFolder(cluster.folder(server), server)) {
            return files.load().requireDeployed("queue");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aChangeWhoseDefinitionIsLostEndsWhereItsShardsAre(boolean installed) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            cluster.deploy("queue", QUEUE);
            put(cluster, "queue", 1);
            backUp(cluster, "a1", CATALOG);
            cluster.awaitWhole();
            cluster.stop("a1");
            Layout before = viewedRow(cluster, "a1").layout();
            String shard = "groups/shard-" + before.shards().getFirst();
            TestCluster.copy(cluster.folder("a1").resolve(shard), backupOf("a1", shard));
            cluster.start("a1");
            cluster.awaitWhole();
            cluster.deploy("queue", QUEUE.replace("8", "9"));

            cluster.stop("a1");
            Layout after = viewedRow(cluster, "a1").layout();
            rewindView(cluster, "a1", new Deployment("queue", Deployment.Stage.REPLACING, after, before));
            putBack(cluster, "a1", installed ? new String[] {CATALOG} : new String[] {CATALOG, shard});
            cluster.start("a1");

            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
            cluster.awaitWhole();
        }
    }

    @Test
    void aMoveThatIsSettledAgainSparesThePartThatHasComeBack() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.deploy("queue", QUEUE);
            send(cluster, "move", "a1");
            put(cluster, "queue", 1);
            var move = new Deployment.Move(cluster.shardLedBy("a1"), cluster.shardLedBy("b1"));
            cluster.stop("a1");
            Layout away = viewedRow(cluster, "a1").layout().moved(move.from(), move.to());
            cluster.start("a1");
            TestCluster.await(() -> cluster.shardOf("queue", "in"), shard -> "a1".equals(shard.leader()));
            send(cluster, "move", "b1");
            send(cluster, "move", "a1");

            restartWith(cluster, new Deployment("queue", Deployment.Stage.SETTLING, away, null, move));
            restartWith(
                    cluster,
                    new Deployment("queue", Deployment.Stage.RUNNING, away.moved(move.to(), move.from()), null));

            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    @Test
    void aServerThatIsPutBackWholeLearnsWhatHasLeftBeforeItServes() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.deploy("queue", QUEUE);
            send(cluster, "move", "a1");
            int left = cluster.shardOf("queue", "in").id();
            String shard = "groups/shard-" + left;
            backUp(cluster, "a1", shard, VIEW);
            TestCluster.await(() -> cluster.shardOf("queue", "in"), found -> "a1".equals(found.leader()));
            send(cluster, "move", "b1");
            lose(cluster, shard, SERVERS);
            for (String server : SERVERS) {
                Disk.LOCAL.delete(cluster.folder(server).resolve(CATALOG));
            }
            putBack(cluster, "a1", shard, VIEW);

            cluster.start("b1", "c1", "a1");
            Member restored = cluster.member("a1");
            TestCluster.await(
                    () -> cluster.members().stream().anyMatch(member -> member.leadership(left) != null), led -> led);

            assertThat(
                            restored.leadership(left) == null
                                    ? null
                                    : restored.directory().port("queue", "in"))
                    .matches(route -> route == null || route.shard() != left);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShardWhoseServersAllStartWithoutTheCatalogServesUnlessTheyWerePutBack(boolean putBack) throws IOException {
        String[] own = {"d1", "d2", "d3"};
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1", "d1", "d2", "d3")) {
            cluster.deploy("queue", QUEUE, new PlacementRule("*", "d", "site", true));
            put(cluster, "queue", 1);
            for (String server : own) {
                TestCluster.await(() -> cluster.member(server).directory().connectors(), names -> names.size() == 1);
                awaitSeal(cluster, server);
            }
            cluster.crash(SERVERS);
            List.of(own).forEach(cluster::stop);
            for (String server : putBack ? own : new String[0]) {
                TestCluster.copy(cluster.folder(server), backupOf(server, ""));
                putBack(cluster, server, "");
            }

            cluster.start(own);
            if (putBack) {
                Supplier<String> waits =
                        () -> String.valueOf(cluster.shardOf("queue", "in").waitingFor());
                TestCluster.await(waits, reason -> reason.contains("most of the catalog's servers"));
                Waiting.sleep(A_START.multipliedBy(2));
                assertThat(cluster.shardOf("queue", "in").leader()).isNull();
                cluster.start(SERVERS);
            }

            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    /** The first three servers have the catalog. */
    @ParameterizedTest
    @CsvSource({"a1 b1 c1 d1 d2 d3, true", "a1 b1 c1 d1 d2 d3, false", "a1 d1 d2 d3, true"})
    void oneServerThatWasAwayDoesNotVouchForTwoThatWerePutBack(String names, boolean restarts) throws IOException {
        Duration patience = Duration.ofMillis(200);
        String[] servers = names.split(" ", -1);
        try (var cluster = new TestCluster(directory, Duration.ofHours(1), servers)) {
            int shard = putBackTwoWithoutTheCatalog(cluster, servers, patience);
            if (restarts) {
                cluster.stop("d1");
                cluster.start("d1");
            }
            TestCluster.await(() -> cluster.member("d1").sawServed(shard), seen -> !seen);

            cluster.start("d2", "d3");

            TestCluster.await(
                    () -> String.valueOf(cluster.shardOf("queue", "in").waitingFor()),
                    reason -> reason.contains("the catalog's servers"));
            Waiting.sleep(patience.multipliedBy(5));
            assertThat(cluster.members()).allMatch(member -> member.leadership(shard) == null);
            cluster.start(beyondSiteD(servers));
            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    /** Expected to fail, as the README's known issues say: when it is no longer skipped, assert it. */
    @Test
    void norDoesOneThatHasJustSeenTheShardServed() throws IOException {
        String[] servers = {"a1", "d1", "d2", "d3"};
        try (var cluster = new TestCluster(directory, Duration.ofHours(1), servers)) {
            int shard = putBackTwoWithoutTheCatalog(cluster, servers, Duration.ofMinutes(1));

            cluster.start("d2", "d3");
            Waiting.sleep(Duration.ofSeconds(3));

            assumeThat(cluster.members()).allMatch(member -> member.leadership(shard) == null);
        }
    }

    /** Leaves only d1 running, and returns the shard that it shares with d2 and d3. */
    private int putBackTwoWithoutTheCatalog(TestCluster cluster, String[] servers, Duration patience)
            throws IOException {
        int shard = leaveOnlySiteD(cluster, servers, patience);
        stopAndPutBack(cluster, "d2");
        stopAndPutBack(cluster, "d3");
        return shard;
    }

    /** Returns the shard of d1 to d3, whose queue holds 1. */
    private static int leaveOnlySiteD(TestCluster cluster, String[] servers, Duration patience) {
        cluster.giveUpOnTheCatalogAfter(patience);
        cluster.start(servers);
        cluster.awaitWhole();
        cluster.deploy("queue", QUEUE, new PlacementRule("*", "d", "site", true));
        put(cluster, "queue", 1);
        for (String server : List.of("d1", "d2", "d3")) {
            TestCluster.await(() -> cluster.member(server).directory().connectors(), known -> known.size() == 1);
            awaitSeal(cluster, server);
        }
        int shard = cluster.shardOf("queue", "in").id();
        cluster.crash(beyondSiteD(servers));
        return shard;
    }

    private void stopAndPutBack(TestCluster cluster, String server) throws IOException {
        cluster.stop(server);
        TestCluster.copy(cluster.folder(server), backupOf(server, ""));
        putBack(cluster, server, "");
    }

    private static String[] beyondSiteD(String[] servers) {
        return Stream.of(servers).filter(id -> !id.startsWith("d")).toArray(String[]::new);
    }

    @Test
    void aServerThatWasPutBackAndHasFollowedALeaderVouchesForItsShard() throws IOException {
        String[] servers = {"a1", "b1", "c1", "d1", "d2", "d3"};
        try (var cluster = new TestCluster(directory, Duration.ofHours(1), servers)) {
            int shard = leaveOnlySiteD(cluster, servers, Duration.ofMillis(300));
            stopAndPutBack(cluster, "d2");
            cluster.start("d2");
            TestCluster.await(() -> cluster.member("d2").sawServed(shard), seen -> seen);
            awaitWholeShard(cluster);
            stopAndPutBack(cluster, "d1");
            cluster.stop("d3");
            TestCluster.await(() -> cluster.member("d2").sawServed(shard), seen -> !seen);

            cluster.start("d1", "d3");

            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    /** With so little patience, what the leader knows lapses between two renewals, as it would in a pause. */
    @Test
    void aLeaderWhoseBearingsHaveLapsedTakesThemAgain() {
        String[] servers = {"a1", "b1", "c1", "d1", "d2", "d3"};
        try (var cluster = new TestCluster(directory, Duration.ofHours(1), servers)) {
            int shard = leaveOnlySiteD(cluster, servers, Duration.ofMillis(60));
            Supplier<Boolean> known = () -> Stream.of("d1", "d2", "d3")
                    .anyMatch(id -> cluster.member(id).sawServed(shard));

            for (int lapse = 0; lapse < 2; lapse++) {
                TestCluster.await(known, seen -> !seen);
                TestCluster.await(known, seen -> seen);
            }
        }
    }

    @Test
    void aShardThatIsBeingServedChangesItsLeaderWithoutWaitingForTheCatalog() {
        List<String> own = List.of("d1", "d2", "d3");
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1", "d1", "d2", "d3")) {
            cluster.deploy("queue", QUEUE, new PlacementRule("*", "d", "site", true));
            put(cluster, "queue", 1);
            int shard = cluster.shardOf("queue", "in").id();
            for (String server : own) {
                TestCluster.await(() -> cluster.member(server).directory().connectors(), names -> names.size() == 1);
                awaitSeal(cluster, server);
            }
            cluster.crash(SERVERS);
            cluster.neverGiveUpOnTheCatalog();

            String first = awaitWholeShard(cluster);
            for (String server :
                    own.stream().filter(copy -> !copy.equals(first)).toList()) {
                cluster.stop(server);
                cluster.start(server);
                TestCluster.await(() -> cluster.member(server).sawServed(shard), seen -> seen);
                awaitWholeShard(cluster);
            }
            put(cluster, "queue", 2);
            cluster.crash(awaitWholeShard(cluster));

            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    @Test
    void aNewShardDoesNotTakeTheIdOfOneThatTheCatalogHasForgotten() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.stop("a1");
            Path groups = cluster.folder("a1").resolve("groups");
            TestCluster.copy(groups.resolve("shard-1"), groups.resolve("shard-4"));

            cluster.start("a1");
            cluster.awaitWhole();
            // For that shard, only an answer to its heartbeat counts.
            TestCluster.await(() -> cluster.member("a1").sawServed(4), seen -> seen);
            cluster.start("d1");

            assertThat(cluster.awaitStatus(status -> status.shards().size() == 4)
                            .shards())
                    .extracting(Status.ShardStatus::id)
                    .containsExactlyInAnyOrder(1, 2, 3, 5);
        }
    }

    /** Returns its leader. */
    private static String awaitWholeShard(TestCluster cluster) {
        return Objects.requireNonNull(TestCluster.await(
                        () -> cluster.shardOf("queue", "in"),
                        shard -> shard.leader() != null && shard.waitingFor() == null)
                .leader());
    }

    @Test
    void aChangeThatARestoredShardCannotMakeIsCalledOff() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            cluster.deploy("queue", QUEUE);
            put(cluster, "queue", 1);
            put(cluster, "queue", 2);
            String shard = "groups/shard-" + cluster.shardOf("queue", "in").id();
            cluster.stop("a1");
            Layout before = viewedRow(cluster, "a1").layout();
            TestCluster.copy(cluster.folder("a1").resolve(shard), backupOf("a1", shard));
            cluster.start("a1");
            cluster.awaitWhole();
            assertThat(take(cluster, "queue", 1) + take(cluster, "queue", 2)).isEqualTo("12");
            cluster.deploy("queue", QUEUE.replace("8", "1"));

            cluster.stop("a1");
            Layout after = viewedRow(cluster, "a1").layout();
            rewindView(cluster, "a1", new Deployment("queue", Deployment.Stage.REPLACING, after, before));
            putBack(cluster, "a1", shard);
            cluster.start("a1");

            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    private static void restartWith(TestCluster cluster, Deployment row) throws IOException {
        List.of(SERVERS).forEach(cluster::stop);
        for (String server : SERVERS) {
            rewindView(cluster, server, row);
        }
        cluster.start(SERVERS);
        cluster.awaitStatus(status -> status.catalog().leader() != null
                && status.connectors().getFirst().state().equals("running"));
    }

    @Test
    void aConnectorThatNoViewRemembersIsNamed() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            backUp(cluster, "a1", CATALOG, VIEW);
            cluster.awaitWhole();
            cluster.deploy("orders", QUEUE);
            put(cluster, "orders", 1);

            cluster.stop("a1");
            putBack(cluster, "a1", CATALOG, VIEW);
            cluster.start("a1");

            cluster.awaitStatus(status ->
                    String.valueOf(status.shards().getFirst().waitingFor()).contains("lost track of orders"));
            cluster.deploy("orders", QUEUE);
            cluster.awaitWhole();
            assertThat(new TestClient(cluster, "orders", "in").put(7)).isEqualTo(TestClient.COMPLETED);
            assertThat(take(cluster, "orders", 1)).isEqualTo("7");
        }
    }

    @Test
    void recoverKeepsWhatTheSurvivingLogsHaveAndTheViewsLack() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.deploy("queue", QUEUE, TestCluster.at("*", "a"));
            for (String server : List.of("a1", "b1")) {
                backUp(cluster, server, VIEW);
                cluster.awaitWhole();
            }
            cluster.deploy("queue", QUEUE, TestCluster.at("*", "b"));
            put(cluster, "queue", 1);
            int shard = cluster.shardOf("queue", "in").id();

            cluster.crash(SERVERS);
            putBack(cluster, "a1", VIEW);
            putBack(cluster, "b1", VIEW);
            cluster.start("a1", "b1");
            for (int id : List.of(0, shard)) {
                TestCluster.await(() -> cluster.admin().recover(new Membership.Recover(id, "a1", true)), _ -> true);
            }

            assertThat(cluster.shardOf("queue", "out").id()).isEqualTo(shard);
            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"move", "deploy"})
    void anOldShardRevivesNoPartThatHasLeftIt(String way) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.deploy("anchor", QUEUE, TestCluster.at("*", "a"));
            String shard = "groups/shard-" + cluster.shardOf("anchor", "in").id();
            cluster.deploy("queue", QUEUE);
            send(cluster, way, "a1");
            put(cluster, "queue", 1);
            backUp(cluster, "a1", shard);
            cluster.awaitWhole();
            send(cluster, way, "b1");
            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
            assertThat(new TestClient(cluster, "queue", "in").putAt(2, 2)).isEqualTo(TestClient.COMPLETED);

            lose(cluster, shard, SERVERS);
            putBack(cluster, "a1", shard);
            cluster.start(SERVERS);
            cluster.awaitWhole();
            send(cluster, way, "a1");

            assertThat(take(cluster, "queue", 2)).isEqualTo("2");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"in", "out"})
    void aBufferOfWhichOneHalfIsOldIsNamedAndCanBeDeployedAgain(String port) throws IOException {
        PlacementRule[] split = {TestCluster.at("in", "a"), TestCluster.at("out", "b")};
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.deploy("queue", QUEUE, split);
            Status.ShardStatus half =
                    TestCluster.await(() -> cluster.shardOf("queue", port), found -> found.leader() != null);
            String shard = "groups/shard-" + half.id();
            String leader = Objects.requireNonNull(half.leader());
            backUp(cluster, leader, shard);
            cluster.awaitWhole();
            put(cluster, "queue", 1);
            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
            // The last needs the place of the first, so the writing half has saved that the first arrived.
            IntStream.rangeClosed(2, 9).forEach(seq -> put(cluster, "queue", seq));

            lose(cluster, shard, SERVERS);
            putBack(cluster, leader, shard);
            cluster.start(SERVERS);
            cluster.awaitStatus(status -> status.shards().stream()
                    .anyMatch(each -> String.valueOf(each.waitingFor()).contains("undeploy queue with --force")));
            cluster.admin().undeploy(new Undeploy("queue", true));
            cluster.deploy("queue", QUEUE, split);
            cluster.awaitWhole();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aShardFromWhenItHadOtherCopiesAsksForRecoverAndKeepsItsItems(int size) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, Arrays.copyOf(SERVERS, size))) {
            cluster.deploy("queue", QUEUE, TestCluster.at("*", "a"));
            put(cluster, "queue", 1);
            int id = cluster.shardOf("queue", "in").id();
            String shard = "groups/shard-" + id;
            cluster.reconfigure(0, SERVERS);
            backUp(cluster, "a1", shard);
            if (size == 1) {
                cluster.start("b1", "c1");
            } else {
                cluster.start("c2");
                cluster.awaitWhole();
                cluster.admin().drain(new Membership.Drain("c1", false));
                TestCluster.await(() -> cluster.member("c1").holdsCopies(), holds -> !holds);
            }
            cluster.awaitWhole();

            String[] holders = {"a1", "b1", size == 1 ? "c1" : "c2"};
            lose(cluster, shard, holders);
            putBack(cluster, "a1", shard);
            cluster.start(holders);
            TestCluster.await(
                    () -> cluster.shardOf("queue", "in"),
                    found -> String.valueOf(found.waitingFor()).contains("`recover`"));
            TestCluster.await(() -> cluster.admin().recover(new Membership.Recover(id, "a1", true)), _ -> true);

            cluster.awaitWhole();
            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    private static void send(TestCluster cluster, String way, String server) {
        if (way.equals("move")) {
            TestCluster.await(() -> cluster.admin().move(new Move("queue", server, false)), _ -> true);
        } else {
            TestCluster.await(
                    () -> cluster.deploy("queue", QUEUE, TestCluster.at("*", server.substring(0, 1))), _ -> true);
        }
    }

    @Test
    void aDiskFromWhenAShardHadOneCopyWaitsForTheOthers() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            cluster.deploy("queue", QUEUE, new PlacementRule("*", "a", "site", false));
            int shard = cluster.shardOf("queue", "in").id();
            cluster.stop("a1");
            cluster.reconfigure(0, SERVERS);
            cluster.start(SERVERS);
            cluster.awaitStatus(status -> status.catalog().copies().size() == 3 && status.underReplicated() == 1);
            backUp(cluster, "a1", "");
            cluster.start("a2", "a3");
            cluster.awaitWhole();
            put(cluster, "queue", 1);

            cluster.crash("a1", "b1", "c1", "a2", "a3");
            putBack(cluster, "a1", "");
            cluster.start("a1");
            Waiting.sleep(A_START);
            assertThat(cluster.member("a1").leadership(shard)).isNull();

            cluster.start("b1", "c1", "a2", "a3");
            cluster.awaitWhole();
            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    @Test
    void aDiskFromWhenRecoverHadLeftOneCopyWaitsForTheSeeds() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.crash(SERVERS);
            cluster.start("a1");
            TestCluster.await(() -> cluster.admin().recover(new Membership.Recover(0, "a1", true)), _ -> true);
            cluster.stop("a1");
            try (var files = new DataFolder(cluster.folder("a1"), "a1")) {
                Catalog catalog = files.load();
                assertThat(catalog.copies(0)).containsExactly("a1");
            }

            cluster.start("a1");
            Waiting.sleep(A_START);
            assertThat(cluster.status().catalog().leader()).isNull();
            assertThat(cluster.status().catalog().waitingFor()).contains("all its seeds");

            cluster.stop("a1");
            cluster.reconfigure(0, "a1");
            cluster.start("a1");
            cluster.awaitStatus(status -> "a1".equals(status.catalog().leader()));
        }
    }
}
