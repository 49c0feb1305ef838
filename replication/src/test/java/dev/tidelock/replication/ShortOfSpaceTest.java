package dev.tidelock.replication;

import static dev.tidelock.net.Await.eventually;
import static org.assertj.core.api.Assertions.assertThat;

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
}
