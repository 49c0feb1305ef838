package dev.tidelock.cluster;

import static dev.tidelock.cluster.Backups.QUEUE;
import static dev.tidelock.cluster.TestCluster.at;
import static dev.tidelock.cluster.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Move;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.cluster.api.Why;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Fetching;
import dev.tidelock.cluster.rpc.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backlogs whose chunks cannot all reach a copy that needs them. */
class BacklogCopyTest {
    private static final String LONG_QUEUE = "main(in, out) { fifo<%d>(in, out) }";
    private static final int ITEMS = 80;
    private static final String[] SERVERS = {"a1", "b1", "c1", "d1", "e1", "f1"};

    @TempDir
    Path directory;

    @Test
    void aShardThatWaitsForAChunkOfASilentServerSaysSoAndCanBeRecovered() throws IOException {
        try (var cluster = new TestCluster(directory, Duration.ofHours(1), "a1", "b1", "c1")) {
            // At a later level c1 would become hollow.
            Stream.of("a1", "b1", "c1").forEach(server -> cluster.newestLevels.put(server, 2));
            cluster.start("a1", "b1", "c1");
            cluster.awaitWhole();
            fillWithoutC(cluster);
            damageChunks(cluster, "a1");
            Path drafts = Path.of("shard-" + cluster.shardLedBy("a1"), "data/snapshots/temp");
            try (var gate = new ChunkGate(cluster, drafts, "c1")) {
                gate.hold(_ -> true);
                cluster.start("c1");
                gate.awaitWrite();
                // a1 hears c1 only once b1 has freed it from its promise, and would otherwise resign.
                Waiting.sleep(Duration.ofSeconds(2));
                cluster.crash("b1");
            }
            awaitAdviceForChunk(cluster);
            for (int look = 0; look < 10; look++) {
                assertThat(cluster.status().unavailable()).isPositive();
                Waiting.sleep(Duration.ofMillis(200));
            }
            assertThat(cluster.admin().why(new Why("small/in")).toString()).contains("on c1 has fetched");

            assertThat(Backups.recoverAll(cluster).connectors()).contains("long");

            assertThat(Backups.take(cluster, "small", 1)).isEqualTo("1");
            cluster.awaitStatus(status -> status.unavailable() == 0);
        }
    }

    @Test
    void aHollowCopyLetsTheNeighbourGoOnWhileItsChunksAreOutOfReach() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            fillWithoutC(cluster);
            cluster.wipe("c1");
            damageChunks(cluster, "a1");
            try (var gate = new ChunkGate(cluster, "c1")) {
                gate.hold(_ -> true);
                cluster.start("c1");
                gate.awaitWrite();
                cluster.crash("b1");

                assertThat(Backups.take(cluster, "small", 1)).isEqualTo("1");
            }
            awaitAdviceForChunk(cluster);

            assertThat(Backups.recoverAll(cluster).connectors()).contains("long");
            cluster.awaitStatus(status -> status.unavailable() == 0);
        }
    }

    private static void awaitAdviceForChunk(TestCluster cluster) {
        await(
                () -> String.valueOf(cluster.shardOf("small", "in").waitingFor()),
                words -> words.contains("/chunks/") && words.contains("`recover --all`"));
    }

    @Test
    void aCopyThatIsRecoveredAloneWaitsForItsLeadersSnapshotNoLonger() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            fillWithoutC(cluster);
            try (var gate = new ChunkGate(cluster, "c1")) {
                gate.hold(_ -> true);
                cluster.start("c1");
                gate.awaitWrite();
                cluster.crash("a1", "b1");
            }
            cluster.awaitStatus(status -> status.unavailable() > status.shards().size());

            await(() -> Backups.recoverAll(cluster), _ -> true);

            assertThat(cluster.awaitStatus(status -> status.unavailable() == 0).shards())
                    .allMatch(shard -> "c1".equals(shard.leader()));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noTakeCompletesOnceAForcedUndeployHasGivenUpTheCopy(boolean moved) {
        try (var cluster = new TestCluster(directory, Duration.ofHours(1), SERVERS)) {
            var reader = new TestClient(cluster, "long", "out");
            CompletableFuture<?> undeploy;
            CompletableFuture<String> last;
            int taken = 0;
            try (var gate = new ChunkGate(cluster, SERVERS)) {
                beginCopy(cluster, gate, moved);
                // The undeploy will wait for the chunks of these outcomes.
                while (taken < ITEMS / 2) {
                    assertThat(reader.take().equals(item(++taken))).isTrue();
                }
                Waiting.sleep(Duration.ofSeconds(4));

                undeploy =
                        meanwhile(() -> await(() -> cluster.admin().undeploy(new Undeploy("long", true)), _ -> true));
                for (last = meanwhile(reader::take);
                        Waiting.done(last, Duration.ofSeconds(2));
                        last = meanwhile(reader::take)) {
                    assertThat(++taken).isLessThan(ITEMS);
                    Waiting.sleep(Duration.ofSeconds(1));
                }
                assertThat(undeploy).isNotDone();
            }
            undeploy.join();
            cluster.deploy("long", QUEUE);
            assertThat(new TestClient(cluster, "long", "in").putAt(ITEMS + 1, 0))
                    .isEqualTo(TestClient.COMPLETED);
            last.join();

            for (int seq = 1; seq <= taken; seq++) {
                assertThat(reader.takeAt(seq).equals(item(seq))).isTrue();
            }
        }
    }

    /** Any later leader of the catalog then knows that the connector must not run again. */
    @Test
    void theCatalogRecordsThatACopyIsGivenUp() {
        try (var cluster = new TestCluster(directory, Duration.ofHours(1), SERVERS)) {
            try (var gate = new ChunkGate(cluster, SERVERS)) {
                beginCopy(cluster, gate, false);
                var reader = new TestClient(cluster, "long", "out");
                IntStream.range(0, ITEMS / 2).forEach(_ -> reader.take());
                Waiting.sleep(Duration.ofSeconds(4));

                var _ = meanwhile(() -> await(() -> cluster.admin().undeploy(new Undeploy("long", true)), _ -> true));

                Deployment row = await(
                        () -> Operator.catalog(cluster, "a1").requireDeployed("long"),
                        each -> each.state() instanceof Fetching state
                                && state.fetch().isForced());
                assertThat(row.state()).isInstanceOf(Changing.Switching.class);
            }
            cluster.awaitStatus(status -> status.connectors().isEmpty());
        }
    }

    private static void beginCopy(TestCluster cluster, ChunkGate gate, boolean moved) {
        cluster.start(SERVERS);
        cluster.awaitWhole();
        cluster.deploy("long", LONG_QUEUE.formatted(1000));
        fill(cluster);
        List<String> sources = cluster.shardOf("long", "in").copies();
        String target = cluster.status().shards().stream()
                .map(Status.ShardStatus::copies)
                .filter(copies -> !sources.contains(copies.getFirst()))
                .filter(copies -> copies.stream().filter(sources::contains).count() < 2)
                .findFirst()
                .orElseThrow()
                .getFirst();
        gate.hold(server -> !sources.contains(server));
        var _ = meanwhile(() -> moved
                ? cluster.admin().move(new Move("long", target, false))
                : cluster.deploy("long", LONG_QUEUE.formatted(2000), at("*", target.substring(0, 1))));
        gate.awaitWrite();
    }

    private static void fillWithoutC(TestCluster cluster) {
        cluster.deploy("long", LONG_QUEUE.formatted(1000), at("*", "a"));
        cluster.deploy("small", QUEUE, at("*", "a"));
        Backups.put(cluster, "small", 1);
        cluster.crash("c1");
        fill(cluster);
    }

    private static void fill(TestCluster cluster) {
        var writer = new TestClient(cluster, "long", "in");
        for (int seq = 1; seq <= ITEMS; seq++) {
            assertThat(writer.put(item(seq))).isEqualTo(TestClient.COMPLETED);
        }
    }

    private static String item(int seq) {
        return "\"" + seq + "x".repeat(500_000) + "\"";
    }

    private static void damageChunks(TestCluster cluster, String server) throws IOException {
        try (Stream<Path> groups = Files.list(cluster.folder(server).resolve("groups"))) {
            for (Path folder : groups.map(group -> group.resolve("data/chunks"))
                    .filter(Files::isDirectory)
                    .toList()) {
                try (Stream<Path> chunks = Files.list(folder)) {
                    for (Path chunk : chunks.toList()) {
                        Files.writeString(chunk, "damage");
                    }
                }
            }
        }
    }

    private static <T> CompletableFuture<T> meanwhile(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
    }

    /** Holds up servers' writes of chunks until it is closed. It must be made before they start. */
    private static final class ChunkGate implements AutoCloseable {
        private final CompletableFuture<Boolean> reached = new CompletableFuture<>();
        private final CompletableFuture<Boolean> lifted = new CompletableFuture<>();
        private volatile Predicate<String> held = _ -> false;

        ChunkGate(TestCluster cluster, String... servers) {
            this(cluster, Path.of("chunks"), servers);
        }

        ChunkGate(TestCluster cluster, Path folder, String... servers) {
            for (String server : servers) {
                cluster.disks.put(server, InterceptedDisk.before("openToWrite", "/" + folder + "/", () -> {
                    if (!held.test(server)) {
                        return true;
                    }
                    reached.complete(true);
                    return lifted.get();
                }));
            }
        }

        void hold(Predicate<String> servers) {
            held = servers;
        }

        void awaitWrite() {
            assertThat(reached).succeedsWithin(TestCluster.PATIENCE);
        }

        @Override
        public void close() {
            lifted.complete(true);
        }
    }
}
