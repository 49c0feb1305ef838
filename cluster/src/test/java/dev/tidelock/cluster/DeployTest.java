package dev.tidelock.cluster;

import static dev.tidelock.cluster.TestCluster.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Describe;
import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Port;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Settings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeployTest {
    private static final String QUEUE = "main(in, out) { fifo<8>(in, out) }";

    @SuppressWarnings("NullAway.Init")
    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path directory) {
        cluster = TestCluster.start(directory, "a1", "b1", "c1", "a2", "a3");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void theSameDeployTwiceChangesNothing() {
        Deploy.Reply first = cluster.deploy("twice", QUEUE);
        new TestClient(cluster, "twice", "in").put(1);
        Deploy.Reply second = cluster.deploy("twice", "// moved down a line\n" + QUEUE);

        assertThat(first.ports()).containsExactly(new Port("in", "put"), new Port("out", "take"));
        assertThat(List.of(first.changed(), second.changed(), second.applied())).containsExactly(true, false, true);
        assertThat(connector("twice").buffers())
                .containsExactly(new Status.BufferStatus("in->out", 1L, 8, 0.125, false, 1L, null));
    }

    @Test
    void manyDeploysAtOnceSpreadEvenly() {
        IntStream.range(0, 100)
                .mapToObj(copy -> CompletableFuture.runAsync(
                        () -> cluster.deploy("many-" + copy, "main(in, out) { sync(in, out) }"),
                        Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);

        Map<Integer, Long> perShard = cluster.status().connectors().stream()
                .filter(connector -> connector.name().startsWith("many-"))
                .collect(Collectors.groupingBy(
                        connector -> connector.fragments().getFirst().shard(), Collectors.counting()));
        // The other tests' connectors weigh on some shards.
        assertThat(perShard)
                .hasSize(5)
                .allSatisfy((_, count) -> assertThat(count).isBetween(10L, 30L));
    }

    @Test
    void aChangeShowsItsDifferenceAndWaitsToBeConfirmed() {
        cluster.deploy("asks", QUEUE);

        Deploy.Reply reply = cluster.admin().deploy(TestCluster.request("asks", QUEUE.replace("8", "4"), false));

        assertThat(reply.applied()).isFalse();
        assertThat(reply.difference()).containsExactly("- fifo<8>(in, out)", "+ fifo<4>(in, out)");
        assertThat(connector("asks").buffers().getFirst().capacity()).isEqualTo(8);
    }

    @Test
    void anotherSettingIsAChange() {
        cluster.deploy("patient", QUEUE);
        Describe describe = new Describe("patient");
        Settings settings = Settings.DEFAULT.withPatienceMs(5000);
        var request =
                new Deploy("patient", cluster.admin().describe(describe).connector(), List.of(), settings, false, true);

        assertThat(cluster.admin().deploy(request).difference()).containsExactly("+ patience 5000ms");
        assertThat(cluster.admin().describe(describe).settings()).isEqualTo(settings);
        assertThat(cluster.admin().deploy(request).changed()).isFalse();
    }

    @Test
    void aChangeCarriesItemsAndOutcomesToOtherShards() {
        cluster.deploy("moves", QUEUE, at("*", "b"));
        TestClient in = new TestClient(cluster, "moves", "in");
        TestClient out = new TestClient(cluster, "moves", "out");
        in.put(1);
        in.done();
        List.of(2, 3).forEach(in::put);
        assertThat(out.take()).isEqualTo("1");

        cluster.deploy("moves", QUEUE.replace("8", "3"), at("in", "a"), at("out", "c"));

        assertThat(cluster.shardOf("moves", "out").leader()).isEqualTo("c1");
        assertThat(in.putAt(1, 1)).isEqualTo("GONE");
        assertThat(in.putAt(3, 3)).isEqualTo(TestClient.COMPLETED);
        assertThat(in.put(4)).isEqualTo(TestClient.COMPLETED);
        assertThat(List.of(out.takeAt(1), out.take(), out.take(), out.take())).containsExactly("1", "2", "3", "4");
    }

    @Test
    void changesUnderLoadLoseNothing() {
        try (Traffic traffic = Traffic.acrossSites(cluster)) {
            for (List<String> sites : List.of(List.of("b", "c", "a"), List.of("a", "a", "a"), List.of("c", "a", "b"))) {
                cluster.deploy(
                        "flow",
                        Traffic.CONNECTOR,
                        at("in", sites.get(0)),
                        at("mid", sites.get(1)),
                        at("out", sites.get(2)));
                traffic.awaitProgress();
            }
        }
    }

    @Test
    void aChangeThatWouldDropItemsIsRefusedAndTheConnectorRunsOn() {
        cluster.deploy("keeps", QUEUE);
        TestClient in = new TestClient(cluster, "keeps", "in");
        TestClient out = new TestClient(cluster, "keeps", "out");
        List.of(1, 2, 3, 4).forEach(in::put);
        assertThat(out.take()).isEqualTo("1");

        assertRefused(() -> cluster.deploy("keeps", QUEUE.replace("8", "2")), "in->out holds 3 items, more than");
        assertRefused(() -> cluster.deploy("keeps", "main(in, out) { sync(in, out) }"), "not in the new connector");
        assertRefused(() -> cluster.admin().undeploy(new Undeploy("keeps", false)), "undelivered");
        assertThat(List.of(out.take(), out.take(), out.take())).containsExactly("2", "3", "4");

        String renamed = QUEUE.replace("out", "exit");
        assertRefused(() -> cluster.deploy("keeps", renamed), "port out would go, but keeps 4 items");
        out.done();
        assertThat(cluster.deploy("keeps", renamed).applied()).isTrue();
    }

    @Test
    void itemsStayItemsWhenTheirPutPortIsRemoved() {
        String closed = "main(new, out) { fifo<8>(old, out) fifo<8>(new, out) }";
        cluster.deploy("closed", closed.replace("main(", "main(old, "));
        new TestClient(cluster, "closed", "old").put(1);
        cluster.deploy("closed", closed);
        cluster.deploy("closed", closed, at("*", "c"));

        assertRefused(() -> cluster.admin().undeploy(new Undeploy("closed", false)), "old->out holds 1 item");
        assertRefused(() -> cluster.deploy("closed", "main(new, out) { fifo<8>(new, out) }"), "old->out holds 1 item");
        assertThat(new TestClient(cluster, "closed", "out").take()).isEqualTo("1");
        assertThat(cluster.admin().undeploy(new Undeploy("closed", false)).dropped())
                .isZero();
    }

    @Test
    void deadLettersAreKeptByAConnectorThatCanMakeNoMore() {
        cluster.deploy("letters", "main(in, out) { fifo<8>(in, m) transformer<\"value.x\">(m, out) }");
        new TestClient(cluster, "letters", "in").put(7);
        new TestClient(cluster, "letters", "in").putAt(2, "{\"x\": 1}");

        assertThat(new TestClient(cluster, "letters", "out").take()).isEqualTo("1");
        cluster.deploy("letters", "main(in, out) { transformer<\"value.x\">(in, m) fifo1(m, out) }");

        assertThat(new TestClient(cluster, "letters", "dead-letter").take()).contains("7");
    }

    @Test
    void describeFollowsAMove() {
        cluster.deploy("drawn", QUEUE);
        for (String server : List.of("b1", "c1")) {
            cluster.admin().move(new Move("drawn", server, false));

            TestCluster.await(
                    () -> cluster.admin().describe(new Describe("drawn")).nodes(),
                    nodes -> nodes.stream().allMatch(node -> server.equals(node.server())));
        }
    }

    @Test
    void theRepeatOfAForcedUndeployTellsWhatItDropped() {
        cluster.deploy("counted", "main(in, out) { fifo<8>(in, out) }");
        assertThat(new TestClient(cluster, "counted", "in").put(1)).isEqualTo(TestClient.COMPLETED);
        var call = new AdminCall("", versionOf("counted"));
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(cluster.admin()
                            .during(call)
                            .undeploy(new Undeploy("counted", true))
                            .dropped())
                    .isEqualTo(1);
        }
    }

    @Test
    void butAnotherCallHasDroppedNothing() {
        deployWithAnItem("stale", 1);
        var first = new AdminCall("", versionOf("stale"));
        ToLongFunction<AdminCall> force = call -> cluster.admin()
                .during(call)
                .undeploy(new Undeploy("stale", true))
                .dropped();
        assertThat(force.applyAsLong(first)).isEqualTo(1);

        var stale = catchThrowableOfType(StaleVersionException.class, () -> force.applyAsLong(new AdminCall("", "")));
        assertThat(force.applyAsLong(new AdminCall("", stale.present()))).isZero();

        deployWithAnItem("stale", 2);
        assertThat(force.applyAsLong(first)).isEqualTo(1);
        assertThat(new TestClient(cluster, "stale", "out").take()).isEqualTo("1");
    }

    @Test
    void aDeployWithoutAVersionOnlyMakesOrCompares() {
        ClusterAdmin bare = cluster.admin().during(new AdminCall("", ""));
        cluster.deploy("other-form", "main(in, out) { fifo<3>(in, out) }");
        cluster.deploy("form", "main(in, out) { fifo<2>(in, out) }");
        BiFunction<String, Boolean, Deploy> like = (name, confirm) ->
                new Deploy("bare", bare.describe(new Describe(name)).connector(), List.of(), false, confirm);

        assertThat(bare.deploy(like.apply("form", false)).applied()).isTrue();
        assertThat(bare.deploy(like.apply("form", true)).changed()).isFalse();
        String version = versionOf("bare");
        assertThat(bare.deploy(like.apply("other-form", false)).ifVersion()).isEqualTo(version);
        assertThatThrownBy(() -> bare.deploy(like.apply("other-form", true)))
                .hasMessageEndingWith("send \"ifVersion\": \"" + version + "\"");

        cluster.admin().undeploy(new Undeploy("bare", false));
        assertThatThrownBy(() -> bare.deploy(like.apply("form", false))).isInstanceOf(StaleVersionException.class);
    }

    private static String versionOf(String connector) {
        return cluster.admin()
                .status(new Status(connector))
                .connectors()
                .getFirst()
                .ifVersion();
    }

    private static void deployWithAnItem(String name, long seq) {
        cluster.deploy(name, "main(in, out) { fifo<8>(in, out) }");
        assertThat(new TestClient(cluster, name, "in").putAt(seq, 1)).isEqualTo(TestClient.COMPLETED);
    }

    @Test
    void aLossyThatAChangeBringsSparesTheTakeThatWaited() {
        cluster.deploy("tap", "main(in, out) { sync(in, out) }");
        TestClient reader = new TestClient(cluster, "tap", "out");
        TestCluster.await(() -> cluster.shardOf("tap", "out"), shard -> shard.leader() != null);
        reader.leaveTakeWaiting(1);

        cluster.deploy("tap", "import reo.lossy; main(in, out) { lossy(in, out) }");

        assertThat(new TestClient(cluster, "tap", "in").put(7)).isEqualTo(TestClient.COMPLETED);
        assertThat(reader.takeAt(1)).isEqualTo("7");
    }

    @Test
    void aValueInACellIsDroppedOnlyByForce() {
        String cell = "import reo.shiftlossyfifo1; main(in, out) { shiftlossyfifo1(in, out) }";
        cluster.deploy("cell", cell);
        TestClient in = new TestClient(cluster, "cell", "in");
        in.put(1);

        assertRefused(() -> cluster.deploy("cell", QUEUE), "holds 1 item, and is not in the new connector");
        assertRefused(() -> cluster.admin().undeploy(new Undeploy("cell", false)), "undelivered items (cell ");
        cluster.deploy("cell", cell, at("*", "c"));
        assertThat(new TestClient(cluster, "cell", "out").take()).isEqualTo("1");
        assertThat(cluster.admin().undeploy(new Undeploy("cell", false)).dropped())
                .isZero();

        cluster.deploy("cell", cell);
        in.put(2);
        assertThat(cluster.admin().undeploy(new Undeploy("cell", true)).dropped())
                .isEqualTo(1);
    }

    @Test
    void outcomesAndMarksOutliveAnUndeploy() {
        cluster.deploy("again", QUEUE, at("*", "b"));
        TestClient in = new TestClient(cluster, "again", "in");
        TestClient out = new TestClient(cluster, "again", "out");
        in.put(1);
        in.done();
        out.take();

        assertThat(cluster.admin().undeploy(new Undeploy("again", false)).dropped())
                .isZero();
        assertThat(cluster.member("a1").directory().port("again", "in")).isNull();
        cluster.deploy("again", QUEUE, at("*", "c"));

        assertThat(in.putAt(1, 1)).isEqualTo("GONE");
        assertThat(out.takeAt(1)).isEqualTo("1");
    }

    @Test
    void aForcedUndeployDropsItemsForGood() {
        cluster.deploy("forced", QUEUE);
        TestClient in = new TestClient(cluster, "forced", "in");
        List.of(1, 2).forEach(in::put);

        assertThat(cluster.admin().undeploy(new Undeploy("forced", true)).dropped())
                .isEqualTo(2);
        cluster.deploy("forced", QUEUE);

        in.put(3);
        assertThat(new TestClient(cluster, "forced", "out").take()).isEqualTo("3");
    }

    @Test
    void aForcedUndeployKeepsTheOutcomesOfTakes() {
        cluster.deploy("half-read", QUEUE);
        TestClient in = new TestClient(cluster, "half-read", "in");
        TestClient out = new TestClient(cluster, "half-read", "out");
        List.of(1, 2).forEach(in::put);
        assertThat(out.takeAt(1)).isEqualTo("1");

        assertThat(cluster.admin().undeploy(new Undeploy("half-read", true)).dropped())
                .isEqualTo(1);
        cluster.deploy("half-read", QUEUE);

        assertThat(out.takeAt(1)).isEqualTo("1");
    }

    @Test
    void aRunningJobKeepsTheLeaseThatItsWorkerWasTold() {
        String text =
                "import reo.jobs; main(in, work, result, out, failed) { jobs<\"\", \"%s\", 1, 9>(in, work, result, out, failed) }";
        cluster.deploy("leases", text.formatted("1h"));
        TestClient work = new TestClient(cluster, "leases", "work");
        List.of(1, 2).forEach(new TestClient(cluster, "leases", "in")::put);
        assertThat(work.take()).endsWith("\"job\":1}");

        cluster.deploy("leases", text.formatted("100ms"));

        assertThat(work.take()).endsWith("\"job\":2}");
        assertThat(new TestClient(cluster, "leases", "failed").take()).startsWith("{\"job\":2,");
    }

    @Test
    void aConnectorsOwnTokensDoNotHoldUpItsUndeploy() {
        cluster.deploy("turns", "main(p[1..3]) { sequencer(p[1..3]) }");
        assertThat(new TestClient(cluster, "turns", "p[1]").put(1)).isEqualTo(TestClient.COMPLETED);

        assertThat(cluster.admin().undeploy(new Undeploy("turns", false)).dropped())
                .isZero();
    }

    @Test
    void siteDurableNodesGetAShardWithAllCopiesAtTheirSite() {
        cluster.deploy("yard", QUEUE, new PlacementRule("*", "a", "site", false));

        assertThat(cluster.shardOf("yard", "in").copies()).containsExactlyInAnyOrder("a1", "a2", "a3");
        assertThat(new TestClient(cluster, "yard", "in").put(1)).isEqualTo(TestClient.COMPLETED);
    }

    @Test
    void aProvenDeadlockIsDeployedOnlyByForce() {
        Deploy stuck = TestCluster.request("stuck", "main(in) { fifo1(in, x) syncdrain(in, x) }", false);

        assertRefused(() -> cluster.admin().deploy(stuck), "has a deadlock");
        Deploy forced = new Deploy("stuck", stuck.connector(), List.of(), true, false);
        assertThat(cluster.admin().deploy(forced).changed()).isTrue();
    }

    @Test
    void aForcedUndeployGivesUpAnInstallThatHasNotEnded() {
        Leadership busy = Objects.requireNonNull(cluster.member("b1").leadership(cluster.shardLedBy("b1")));
        CompletableFuture<Void> release = new CompletableFuture<>();
        busy.submit(0, _ -> release.join());
        Executor threads = Thread::startVirtualThread;
        var deploy = CompletableFuture.runAsync(() -> cluster.deploy("halted", QUEUE, at("*", "b")), threads);
        TestCluster.await(() -> connector("halted").state(), "installing"::equals);

        var undeploy =
                CompletableFuture.runAsync(() -> cluster.admin().undeploy(new Undeploy("halted", true)), threads);
        TestCluster.await(() -> connector("halted").state(), "stopping"::equals);
        release.complete(null);

        assertThat(undeploy).succeedsWithin(TestCluster.PATIENCE);
        assertThat(deploy).failsWithin(TestCluster.PATIENCE);
        assertThat(cluster.deploy("halted", QUEUE).changed()).isTrue();
    }

    @Test
    void badRequestsNameTheirCauseAndChangeNothing() {
        assertThatThrownBy(() -> cluster.deploy("a/b", QUEUE)).hasMessageContaining("a connector's name");
        assertThatThrownBy(() -> cluster.deploy("bad", QUEUE, at("in", "mars"))).hasMessageContaining("mars");
        assertThatThrownBy(() -> cluster.deploy("bad", QUEUE, new PlacementRule("*", "b", "site", false)))
                .hasMessageContaining("at site b, which has only 1");
        assertThatThrownBy(() -> cluster.admin().undeploy(new Undeploy("bad", false)))
                .hasMessageContaining("no connector named 'bad'");
    }

    private static Status.ConnectorStatus connector(String name) {
        return cluster.admin().status(new Status(name)).connectors().getFirst();
    }

    private static void assertRefused(ThrowingCallable request, String cause) {
        assertThatThrownBy(request)
                .hasMessageContaining(cause)
                .isInstanceOfSatisfying(
                        ClusterException.class, e -> assertThat(e.kind()).isEqualTo(ClusterException.Kind.REFUSED));
    }
}
