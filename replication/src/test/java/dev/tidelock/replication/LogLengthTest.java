package dev.tidelock.replication;

import static dev.tidelock.net.Await.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LogLengthTest {
    private static final int MIB = 1 << 20;

    @Test
    void aLogIsWrittenOverBeforeItSpansTwoSnapshots(@TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, new ReplicationOptions(128 * MIB, Duration.ofHours(1)))) {
            cluster.start("a", List.of("a"));
            for (int record = 0; record < 260; record++) {
                cluster.commit(1, MIB);
            }

            File[] segments = cluster.folder("a").resolve("data/log").toFile().listFiles();
            // Snapshots come after 96 to 128 MiB.
            assertThat(Stream.of(segments).mapToLong(File::length).sum() / MIB).isBetween(96L, 2 * 96L - 1);
        }
    }

    @Test
    void aCopyThatIsAwayWhileTheOthersTakeASnapshotNeedsOnlyTheLog(@TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, 32 * MIB)) {
            cluster.start("a", "b", "c");
            cluster.commit(20, MIB);
            String away = cluster.others(cluster.leader().id()).getFirst();
            eventually(() -> assertThat(cluster.server(away).ledger().numbers()).hasSize(20));
            cluster.stop(away);
            cluster.commit(20, MIB);

            cluster.start(away);

            eventually(() -> assertThat(cluster.server(away).ledger().numbers()).hasSize(40));
            assertThat(cluster.server(away).ledger().restores()).isZero();
        }
    }
}
