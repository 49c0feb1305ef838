package dev.tidelock.cluster;

import static dev.tidelock.cluster.Backups.CATALOG;
import static dev.tidelock.cluster.Backups.QUEUE;
import static dev.tidelock.cluster.Backups.VIEW;
import static dev.tidelock.cluster.Backups.awaitStop;
import static dev.tidelock.cluster.Backups.put;
import static dev.tidelock.cluster.Backups.recover;
import static dev.tidelock.cluster.Backups.take;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.api.Backup;
import dev.tidelock.cluster.api.Describe;
import dev.tidelock.cluster.api.Membership;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.DataFolder;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Fetching;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Moving;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.engine.Opening;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.replication.storage.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders that are put back from a backup, beside others that are newer. */
class RestoreTest {
    private static final String[] SERVERS = {"a1", "b1", "c1"};

    /** Long enough for a lone copy that nothing holds back to lead. */
    private static final Duration A_START = Duration.ofSeconds(2);

    @TempDir
    Path directory;

    private void backUp(TestCluster cluster, String server, String... paths) throws IOException {
        cluster.stop(server);
        for (String path : paths) {
            Backups.save(cluster, "backup", path, server);
        }
        cluster.start(server);
    }

    private void putBack(TestCluster cluster, String server, String... paths) throws IOException {
        for (String path : paths) {
            Backups.putBack(cluster, "backup", path, server);
        }
    }

    private static void lose(TestCluster cluster, String path, String... servers) throws IOException {
        for (String server : servers) {
            cluster.stop(server);
            Disk.LOCAL.delete(cluster.folder(server).resolve(path));
        }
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
            recover(cluster, 0, "a1");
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
    void aCatalogThatALateServerShowsToBeRolledBackStopsUntilItIsRecovered() throws IOException {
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
            Backups.rollBack(cluster, "backup", CATALOG, SERVERS);
            Backups.rollBack(cluster, "backup", VIEW, SERVERS);
            cluster.start(SERVERS);
            TestCluster.await(() -> cluster.deploy("invoices", QUEUE, TestCluster.at("*", "a")), _ -> true);
            cluster.start("d1");

            awaitStop(cluster, 0, "server d1 has seen changes");
            assertThatThrownBy(() -> cluster.deploy("parcels", QUEUE)).hasMessageContaining("`recover`");
            assertThatThrownBy(() -> cluster.admin().backups().capture(new Backup()))
                    .hasMessageContaining("`recover`");
            cluster.crash("a1", "b1", "c1", "d1");
            cluster.start(SERVERS);
            awaitStop(cluster, 0, "server d1 has seen changes");
            put(cluster, "invoices", 1);

            cluster.start("d1");
            cluster.awaitStatus(status -> status.servers().getLast().up());
            recover(cluster, 0, "a1");

            cluster.awaitStatus(status -> status.connectors().size() == 2);
            assertThat(take(cluster, "orders", 1)).isEqualTo("1");
            assertThat(take(cluster, "invoices", 1)).isEqualTo("1");
        }
    }

    /** Makes a stopped server's view end with this row, as if it had been saved at that stage. */
    private static void rewindView(TestCluster cluster, String server, Deployment row) throws IOException {
        try (var files = new DataFolder(cluster.folder(server), server)) {
            Catalog view = files.load();
            Catalog beyondTheLog = Catalogs.edited(view, edit -> edit.markBeyond(0));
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
            Backups.save(cluster, "backup", shard, "a1");
            cluster.start("a1");
            cluster.awaitWhole();
            cluster.deploy("queue", QUEUE.replace("8", "9"));

            cluster.stop("a1");
            Layout after = viewedRow(cluster, "a1").layout();
            rewindView(cluster, "a1", new Deployment("queue", new Changing.Filling(before, after, null)));
            putBack(cluster, "a1", installed ? new String[] {CATALOG} : new String[] {CATALOG, shard});
            cluster.start("a1");

            recover(cluster, 0, "a1");
            if (!installed) {
                recover(cluster, before.shards().getFirst(), "a1");
            }
            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
            cluster.awaitWhole();
        }
    }

    @Test
    void aChangeWhoseDefinitionIsLostStillPassesItsClientsOn() throws IOException {
        String shard = "groups/shard-1";
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            cluster.deploy("queue", QUEUE);
            backUp(cluster, "a1", CATALOG);
            cluster.awaitWhole();
            put(cluster, "queue", 1);
            assertThat(join(cluster, new Opening(true, 77))).isEqualTo("joined");

            var switching = new CompletableFuture<Deployment>();
            CatalogView view = ((CatalogDirectory) cluster.member("a1").directory()).view();
            view.onChange(() -> {
                Deployment row = view.get().requireDeployed("queue");
                try {
                    if (row.state() instanceof Changing.Switching) {
                        Backups.save(cluster, "backup", shard, "a1");
                        switching.complete(row);
                    }
                } catch (IOException e) {
                    switching.completeExceptionally(e);
                }
            });
            cluster.deploy("queue", "main(a, b, in, out) { sync(a, b) fifo<8>(in, out) }");
            cluster.stop("a1");
            rewindView(cluster, "a1", switching.join());
            Backups.rollBack(cluster, "backup", shard, "a1");
            putBack(cluster, "a1", CATALOG);
            cluster.start("a1");
            recover(cluster, 0, "a1");

            put(cluster, "queue", 2);
            assertThat(join(cluster, new Opening(false, 76))).isNotEqualTo("joined");
            assertThat(join(cluster, new Opening(false, 77))).isEqualTo("joined");
        }
    }

    private static String join(TestCluster cluster, Opening opening) {
        var listener = new TestClient.Listener() {
            @Override
            public void joined(long generation) {
                answer.complete(Optional.of("joined"));
            }
        };
        Objects.requireNonNull(cluster.member("a1").leadership(1))
                .submit(0, engine -> engine.open("queue", "out", "reader", opening, listener));
        Waiting.done(listener.answer, TestCluster.PATIENCE);
        return listener.answer.resultNow().orElse("sent away");
    }

    @Test
    void aMoveThatIsSettledAgainSparesThePartThatHasComeBack() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.deploy("queue", QUEUE);
            send(cluster, "move", "a1");
            put(cluster, "queue", 1);
            var move = new Moving.Trip(cluster.shardLedBy("a1"), cluster.shardLedBy("b1"));
            cluster.stop("a1");
            Layout away = viewedRow(cluster, "a1").layout().moved(move.from(), move.to());
            cluster.start("a1");
            TestCluster.await(() -> cluster.shardOf("queue", "in"), shard -> "a1".equals(shard.leader()));
            send(cluster, "move", "b1");
            send(cluster, "move", "a1");

            restartWith(cluster, new Deployment("queue", new Moving.Settling(away, move, Fetching.Fetch.BEGUN)));
            restartWith(cluster, new Deployment("queue", new State.Running(away.moved(move.to(), move.from()))));

            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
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
            Backups.save(cluster, "backup", shard, "a1");
            cluster.start("a1");
            cluster.awaitWhole();
            assertThat(take(cluster, "queue", 1) + take(cluster, "queue", 2)).isEqualTo("12");
            cluster.deploy("queue", QUEUE.replace("8", "1"));

            cluster.stop("a1");
            Layout after = viewedRow(cluster, "a1").layout();
            rewindView(cluster, "a1", new Deployment("queue", new Changing.Filling(before, after, null)));
            putBack(cluster, "a1", shard);
            cluster.start("a1");
            recover(cluster, 0, "a1");
            recover(cluster, before.shards().getFirst(), "a1");

            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    private static void restartWith(TestCluster cluster, Deployment row) throws IOException {
        List.of(SERVERS).forEach(server -> awaitAdmission(cluster, server));
        List.of(SERVERS).forEach(cluster::stop);
        for (String server : SERVERS) {
            rewindView(cluster, server, row);
        }
        cluster.start(SERVERS);
        recover(cluster, 0, "a1");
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
            recover(cluster, 0, "a1");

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
            recover(cluster, cluster.shardOf("anchor", "in").id(), "a1");
            cluster.awaitWhole();
            send(cluster, way, "a1");

            assertThat(take(cluster, "queue", 2)).isEqualTo("2");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"in", "out"})
    void aBufferOfWhichOneHalfIsOldGoesOnAfterRecover(String port) throws IOException {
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
            recover(cluster, half.id(), leader);
            // A reading half from the backup has forgotten the reader, and a writing half the writer.
            boolean writing = port.equals("in");
            for (int seq = 2; writing && seq <= 8; seq++) {
                assertThat(take(cluster, "queue", seq)).isEqualTo(String.valueOf(seq));
            }
            put(cluster, "queue", writing ? 1 : 10);
            String wanted = writing ? "1" : "10";
            // Before it come the items that had yet to cross.
            List<String> earlier = IntStream.iterate(writing ? 9 : 1, seq -> seq + 1)
                    .limit(9)
                    .mapToObj(seq -> take(cluster, "queue", seq))
                    .takeWhile(item -> !item.equals(wanted))
                    .toList();
            String untaken = writing ? "9" : "23456789";
            assertThat(untaken).endsWith(String.join("", earlier));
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

    @Test
    void aViewFromAHistoryThatWasGivenUpIsReplacedAndStopsNothing() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            cluster.deploy("queue", QUEUE);
            Backups.stop(cluster, SERVERS);
            Backups.save(cluster, "monday", "", SERVERS);
            cluster.start(SERVERS);
            cluster.awaitWhole();
            cluster.deploy("abandoned", QUEUE);
            TestCluster.await(() -> cluster.member("c1").directory().connectors(), names -> names.size() == 2);
            Backups.stop(cluster, SERVERS);
            Backups.save(cluster, "backup", VIEW, "c1");
            Backups.rollBack(cluster, "monday", "", SERVERS);
            cluster.start(SERVERS);
            cluster.awaitWhole();
            awaitAdmission(cluster, "c1");

            cluster.stop("c1");
            putBack(cluster, "c1", VIEW);
            cluster.start("c1");
            awaitAdmission(cluster, "c1");

            cluster.awaitWhole();
            assertThat(cluster.members())
                    .allSatisfy(member ->
                            assertThat(member.directory().connectors()).containsExactly("queue"));
        }
    }

    private static void awaitAdmission(TestCluster cluster, String server) {
        TestCluster.await(((CatalogDirectory) cluster.member(server).directory())::view, CatalogView::confirmed);
    }

    @Test
    void aServerThatHasJustSeenTheShardServedDoesNotVouchForTwoThatWerePutBack() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1", "d1", "d2", "d3")) {
            cluster.deploy("queue", QUEUE, new PlacementRule("*", "d", "site", false));
            put(cluster, "queue", 1);
            int shard = cluster.shardOf("queue", "in").id();
            for (String server : List.of("d2", "d3")) {
                backUp(cluster, server, "");
                cluster.awaitWhole();
            }
            put(cluster, "queue", 2);
            cluster.crash("a1", "b1", "c1", "d2", "d3");
            TestCluster.await(() -> cluster.member("d1").leadership(shard) == null, deposed -> deposed);
            Backups.putBack(cluster, "backup", "", "d2", "d3");

            cluster.start("d2", "d3");
            awaitStop(cluster, shard, "`recover`");
            Waiting.sleep(A_START);
            assertThat(cluster.members()).allMatch(member -> member.leadership(shard) == null);

            cluster.start(SERVERS);
            recover(cluster, shard, "d1");
            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    @Test
    void aCatalogThatWasRolledBackUnnoticedLeavesAForgottenShardItsId() throws IOException {
        String[] site = {"d1", "d2", "d3"};
        try (TestCluster cluster = TestCluster.start(directory, SERVERS)) {
            Backups.stop(cluster, SERVERS);
            Backups.save(cluster, "backup", CATALOG, SERVERS);
            Backups.save(cluster, "backup", VIEW, SERVERS);
            cluster.start(SERVERS);
            cluster.start(site);
            cluster.awaitWhole();
            cluster.deploy("queue", QUEUE, new PlacementRule("*", "d", "site", false));
            put(cluster, "queue", 1);
            cluster.members().forEach(member -> member.admin().status(new Status(null)));
            Backups.stop(cluster, site);
            cluster.crash(SERVERS);
            Backups.rollBack(cluster, "backup", CATALOG, SERVERS);
            Backups.rollBack(cluster, "backup", VIEW, SERVERS);
            cluster.start("a1", "b1", "c1", "e1");
            cluster.awaitStatus(status ->
                    status.shards().stream().anyMatch(shard -> shard.id() >= 10_000 && shard.leader() != null));

            cluster.start(site);
            recover(cluster, 0, "a1");

            assertThat(take(cluster, "queue", 1)).isEqualTo("1");
        }
    }

    @Test
    void noNewShardTakesTheIdOfOneThatTheCatalogHasForgotten() throws IOException {
        String[] servers = {"a1", "a2", "a3"};
        try (TestCluster cluster = TestCluster.start(directory, servers)) {
            for (String server : servers) {
                cluster.stop(server);
                Path groups = cluster.folder(server).resolve("groups");
                TestCluster.copy(groups.resolve("shard-1"), groups.resolve("shard-4"));
                cluster.start(server);
                cluster.awaitWhole();
                awaitAdmission(cluster, server);
            }

            cluster.deploy("queue", QUEUE, new PlacementRule("*", "a", "site", false));
            cluster.start("d1");

            assertThat(cluster.awaitStatus(status -> status.shards().size() == 5)
                            .shards())
                    .extracting(Status.ShardStatus::id)
                    .contains(1, 2, 3)
                    .doesNotContain(4);
        }
    }
}
