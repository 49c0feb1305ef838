package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real engines, logs and connections have to agree on the bytes that a record may leave out. */
class ForwardedCargoTest {
    private static final String PADDING = "x".repeat(20_000);

    private int items;

    @Test
    void followersLogItemsThatOnlyParticipantsWereSent(@TempDir Path directory) {
        try (TestCluster cluster = TestCluster.start(directory, "a1", "b1", "c1")) {
            cluster.deploy(
                    "cast",
                    "main(in, near, b, c) { sync(in, near) sync(in, b) sync(in, c) }",
                    TestCluster.at("in", "a"),
                    TestCluster.at("near", "a"),
                    TestCluster.at("b", "b"),
                    TestCluster.at("c", "c"));
            var in = new TestClient(cluster, "cast", "in");
            List<TestClient> readers = Stream.of("near", "b", "c")
                    .map(port -> new TestClient(cluster, "cast", port))
                    .toList();
            TestCluster.await(
                    () -> {
                        broadcast(in, readers);
                        return total(cluster, "spared_bytes");
                    },
                    bytes -> bytes > 10 * PADDING.length());

            cluster.crash("a1");

            for (int number = 1; number <= items; number++) {
                assertThat(readers.getFirst().takeAt(number)).isEqualTo(item(number));
            }
        }
    }

    private void broadcast(TestClient in, List<TestClient> readers) {
        String item = item(++items);
        List<CompletableFuture<String>> taken = readers.stream()
                .map(reader -> CompletableFuture.supplyAsync(reader::take, Thread::startVirtualThread))
                .toList();
        assertThat(in.put(item)).isEqualTo(TestClient.COMPLETED);
        taken.forEach(take -> assertThat(take.join()).isEqualTo(item));
    }

    private static String item(int number) {
        return "\"" + number + PADDING + "\"";
    }

    private static double total(TestCluster cluster, String counter) {
        return cluster.members().stream()
                .flatMap(member -> member.readings(_ -> false).stream())
                .filter(reading -> reading.name().equals(counter))
                .mapToDouble(Reading::value)
                .sum();
    }
}
