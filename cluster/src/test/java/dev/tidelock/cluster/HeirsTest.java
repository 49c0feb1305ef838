package dev.tidelock.cluster;

import static dev.tidelock.cluster.TestCluster.at;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Upgrade;
import dev.tidelock.cluster.catalog.CatalogMachine;
import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Heirs;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.engine.Delivery;
import dev.tidelock.engine.Portion;
import dev.tidelock.model.Part;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** New parts that were filled by another plan than the present leader's, as one of another release would leave them. */
class HeirsTest {
    private static final String QUEUE = "main(in, out) { fifo<8>(in, out) }";
    private static final String LARGER = QUEUE.replace("8", "9");

    @TempDir
    Path directory;

    @Test
    void aMismatchCallsTheChangeOffUntilItIsDeployedAgain() {
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            fill(cluster, "a");
            CompletableFuture<Changing.Filling> spoilt = spoil(cluster, "a1", () -> {});

            assertThatThrownBy(() -> cluster.deploy("queue", LARGER))
                    .hasMessageContainingAll("was called off", "in->out has 0 in place of 3");
            assertThat(requireNonNull(spoilt.join().heirs()).held())
                    .map(Heirs.Holding::items)
                    .containsExactly(3L);
            assertThat(problems(cluster)).singleElement().asString().contains("`deploy` it again");

            assertThat(cluster.deploy("queue", LARGER).difference())
                    .contains("= buffer in->out holds 3 items, which stay, for out");
            assertThat(problems(cluster)).isEmpty();
            assertHoldsAll(cluster);
        }
    }

    @Test
    void orUntilTheRunningConnectorIs() {
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            cluster.deploy("queue", QUEUE);
            new TestClient(cluster, "queue", "in").put(1);
            var _ = spoil(cluster, "a1", () -> {});
            assertThatThrownBy(() -> cluster.deploy("queue", LARGER)).hasMessageContaining("was called off");

            assertThat(cluster.deploy("queue", QUEUE).changed()).isFalse();

            assertThat(problems(cluster)).isEmpty();
            assertThat(new TestClient(cluster, "queue", "out").take()).isEqualTo("1");
        }
    }

    @Test
    void aLeaderThatFindsNoHeirsFillsTheNewPartsAfresh() {
        try (TestCluster cluster = atLevel2("a1", "b1", "c1")) {
            String leader = requireNonNull(cluster.awaitWhole().catalog().leader());
            String other = leader.equals("b1") ? "c1" : "b1";
            String site = other.substring(0, 1);
            fill(cluster, site);
            var replaced = new CompletableFuture<Void>();
            CompletableFuture<Changing.Filling> spoilt = spoil(cluster, leader, replaced::join);
            ClusterAdmin admin = cluster.member(other).admin();
            var change = CompletableFuture.runAsync(
                    () -> admin.deploy(TestCluster.request("queue", LARGER, true, at("*", site))),
                    Thread::startVirtualThread);
            CompletableFuture<Void> crash;
            try {
                assertThat(spoilt).succeedsWithin(TestCluster.PATIENCE);
                assertThat(spoilt.join().heirs()).isNull();
                crash = CompletableFuture.runAsync(() -> cluster.crash(leader), Thread::startVirtualThread);
                TestCluster.await(
                        () -> view(cluster, other).get().requireDeployed("queue"),
                        row -> row.isRunning()
                                && row.layout().id() == spoilt.join().next().id());
            } finally {
                replaced.complete(null);
            }

            assertThat(CompletableFuture.allOf(crash, change)).succeedsWithin(TestCluster.PATIENCE);
            assertHoldsAll(cluster);
        }
    }

    @Test
    void flagsThatTheLastReleaseReadsOtherwiseWaitForTheUpgrade() {
        Deploy plain = TestCluster.request(
                "queue", "main(in, out, audit) { fifo<8>(in, m) sync(m, audit) fifo<8>(m, out) }", true);
        var change = new Deploy(
                "queue",
                plain.connector(),
                List.of(),
                plain.fullSettings(),
                false,
                true,
                List.of("in->out=in->m"),
                List.of(),
                false);
        try (TestCluster cluster = atLevel2("a1")) {
            fill(cluster, "a");
            assertThatThrownBy(() -> cluster.admin().deploy(change)).hasMessageContaining("`upgrade --finish`");

            cluster.stop("a1");
            cluster.newestLevels.clear();
            cluster.start("a1");
            cluster.awaitWhole();
            cluster.admin().upgrade(new Upgrade(true));
            cluster.admin().deploy(change);

            var audit = new TestClient(cluster, "queue", "audit");
            assertThat(List.of(audit.take(), audit.take(), audit.take())).containsExactly("1", "2", "3");
            assertHoldsAll(cluster);
        }
    }

    private TestCluster atLevel2(String... servers) {
        var cluster = new TestCluster(directory, Duration.ofHours(1), servers);
        List.of(servers).forEach(server -> cluster.newestLevels.put(server, 2));
        cluster.start(servers);
        cluster.awaitWhole();
        return cluster;
    }

    private static void fill(TestCluster cluster, String site) {
        cluster.deploy("queue", QUEUE, at("*", site));
        var in = new TestClient(cluster, "queue", "in");
        List.of(1, 2, 3).forEach(in::put);
    }

    private static void assertHoldsAll(TestCluster cluster) {
        var out = new TestClient(cluster, "queue", "out");
        assertThat(List.of(out.take(), out.take(), out.take())).containsExactly("1", "2", "3");
    }

    /** Stocks the new part of the next change with nothing, as its leader learns that it is to be filled, and then runs {@code hold} there. */
    private static CompletableFuture<Changing.Filling> spoil(TestCluster cluster, String leader, Runnable hold) {
        var spoilt = new CompletableFuture<Changing.Filling>();
        CatalogView view = view(cluster, leader);
        CatalogMachine catalog =
                requireNonNull(((Copy) requireNonNull(cluster.member(leader).copy(Shard.CATALOG))).catalog());
        view.onChange(() -> {
            if (!spoilt.isDone() && view.get().requireDeployed("queue").state() instanceof Changing.Filling filling) {
                Part part = requireNonNull(catalog.definition(filling.next().id()))
                        .plan()
                        .parts()
                        .getFirst();
                var nothing = new Delivery(part.deployment(), 0, 0, part, Portion.STOCK, List.of(), true);
                cluster.members().stream()
                        .flatMap(member -> Stream.ofNullable(member.leadership(part.shard())))
                        .forEach(shard -> shard.submit(
                                0, engine -> engine.admin().install(nothing, _ -> spoilt.complete(filling))));
                hold.run();
            }
        });
        return spoilt;
    }

    static CatalogView view(TestCluster cluster, String server) {
        return ((CatalogDirectory) cluster.member(server).directory()).view();
    }

    private static List<String> problems(TestCluster cluster) {
        return cluster.status().connectors().getFirst().problems();
    }
}
