package dev.tidelock.replication;

import static dev.tidelock.net.Await.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.io.Files;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ShortOfSpaceTest {
    @Test
    void aSnapshotIsTakenBeforeTheLogHasUsedTheRoomForIt(@TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, new ReplicationOptions(4 << 20, Duration.ofHours(1)))) {
            cluster.start("a", List.of("a")).group().setShortOfSpace(true, 600 << 10);

            cluster.commit(6, 64 << 10);

            eventually(() -> assertThat(cluster.folder("a").resolve("data/snapshots"))
                    .isDirectoryContaining("glob:**/snapshot_*"));
        }
    }

    @Test
    void aLargeSnapshotIsCountedAndReplacedOnceTheStateHasShrunk(@TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, new ReplicationOptions(1 << 20, Duration.ofMillis(20)))) {
            var copy = cluster.start("a", List.of("a"));
            copy.ledger().pad(4 << 20);
            copy.group().setShortOfSpace(true, 100 << 20);
            cluster.commit(5, 64 << 10);
            eventually(() -> assertThat(copy.group().nextSnapshotBytes()).isGreaterThan(4 << 20));

            copy.ledger().pad(0);
            cluster.commit(1, 8);

            eventually(() -> assertThat(copy.group().nextSnapshotBytes()).isLessThan(1 << 20));
            eventually(() -> assertThat(bytesIn(cluster.folder("a").resolve("data/snapshots")))
                    .isLessThan(1 << 20));
        }
    }

    private static long bytesIn(Path folder) {
        return Streams.stream(Files.fileTraverser().breadthFirst(folder.toFile()))
                .mapToLong(File::length)
                .sum();
    }
}
