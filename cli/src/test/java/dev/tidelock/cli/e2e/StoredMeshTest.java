package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidelock.cli.local.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each sample, from {@code packaging/stored-sample --five}, has five copies of a ring in which an item goes to two stores. */
class StoredMeshTest {
    private static final int SIZE = 5;

    static List<Path> samples() throws IOException {
        return Samples.in("meshes");
    }

    @ParameterizedTest
    @MethodSource("samples")
    void theFoldersOpenWhole(Path sample) throws IOException, InterruptedException {
        Layout layout = Layout.onFreePorts(SIZE).foundedWith(SIZE);
        try (TestCluster cluster = TestCluster.adopt(layout, directory -> unpack(sample, directory))) {
            cluster.awaitHealthy();
            assertThat(cluster.status().shards())
                    .allMatch(shard -> shard.copies().size() == SIZE);
            theRingGoesOn(cluster);
            await("bids, which only a mesh makes").atMost(Cli.PATIENCE).until(() -> bids(cluster) > 0);
        }
    }

    @ParameterizedTest
    @MethodSource("samples")
    void theBackupRestoresWhole(Path sample) throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.start(1)) {
            Samples.extract(sample, cluster.directory(), "backup");
            cluster.cli().ok("restore", cluster.directory().resolve("backup"));
            theRingGoesOn(cluster);
        }
    }

    private static void unpack(Path sample, Path directory) throws IOException, InterruptedException {
        Samples.extract(sample, directory);
        for (int number = 1; number <= SIZE; number++) {
            Files.move(directory.resolve("tidelock-data/s" + number), directory.resolve("s" + number));
        }
    }

    private static double bids(TestCluster cluster) throws IOException {
        double bids = 0;
        for (var server : cluster.servers()) {
            bids += cluster.metric(server.id(), "bids_total");
        }
        return bids;
    }

    private static void theRingGoesOn(TestCluster cluster) {
        Cli cli = cluster.cli();
        IntStream.range(0, SIZE).forEach(index -> cli.ok("put", "ring/in[" + index + "]", item("new", index)));
        for (int store = 0; store < SIZE; store++) {
            List<Integer> writers =
                    Stream.of(store, (store + SIZE - 1) % SIZE).sorted().toList();
            assertThat(cli.ok("take", "ring/out[" + store + "]", "--count=4", "--timeout=1m")
                            .lines())
                    .containsExactlyElementsOf(Stream.of("old", "new")
                            .flatMap(age -> writers.stream().map(writer -> item(age, writer)))
                            .toList());
        }
    }

    private static String item(String age, int writer) {
        return "\"" + age + " " + writer + "\"";
    }
}
