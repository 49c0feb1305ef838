package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleDrillTest {
    @Test
    void aDrillGoesOnThroughADeployAndEndsWhenLoadComes(@TempDir Path directory) {
        try (TestCluster cluster = TestCluster.start(directory, "a1")) {
            Member member = cluster.member("a1");
            member.onWarmUp(mustStop -> TestCluster.await(mustStop::getAsBoolean, told -> told));
            var drilling =
                    CompletableFuture.runAsync(() -> member.drillWhileIdle(() -> false), Thread::startVirtualThread);

            cluster.deploy("queue", "main(in, out) { fifo<100>(in, out) }");
            var writer = new TestClient(cluster, "queue", "in");
            assertThat(writer.put(1)).isEqualTo(TestClient.COMPLETED);
            assertThat(drilling).isNotDone();

            for (int megabytes = 0; megabytes < 10; megabytes++) {
                assertThat(writer.put('"' + "x".repeat(1_000_000) + '"')).isEqualTo(TestClient.COMPLETED);
            }
            assertThat(drilling).succeedsWithin(TestCluster.PATIENCE);
        }
    }
}
