package dev.tidelock.replication;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a cluster of its own, whose copies take a snapshot after about 1 MiB of log. */
@Timeout(120)
abstract class ClusterTest {
    TestCluster cluster;

    @BeforeEach
    void createCluster(@TempDir Path root) throws IOException {
        cluster = new TestCluster(root, 1 << 20);
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }
}
