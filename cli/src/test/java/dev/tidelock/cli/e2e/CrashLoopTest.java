package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cli.Installation;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/**
 * Starts three servers on folders on which those of release 0.2.0 ran out of memory at each start, with the same heaps.
 * faults/upgrades/crash_loop_of_old_release.py makes the sample.
 */
class CrashLoopTest {
    @Test
    void theClusterStartsAndItsItemsCanBeTaken() throws IOException, InterruptedException {
        Path sample = Installation.home().resolve("cli/src/test/resources/crash-loops/copies.tar.xz");
        try (TestCluster cluster = TestCluster.start(3)) {
            cluster.killAll();
            for (var server : cluster.servers()) {
                cluster.wipe(server.id());
            }
            Process tar =
                    new ProcessBuilder("tar", "-C", cluster.directory().toString(), "-xJf", sample.toString()).start();
            assertThat(tar.waitFor()).as("tar, which needs xz").isZero();
            Cli cli = cluster.cli();
            cli.with("TIDELOCK_JAVA_OPTS", "-Xmx256m")
                    .run("up", "--dir", cluster.directory())
                    .exits(1);
            cli.ok("adopt", "--yes");
            cluster.restart();

            for (String port : new String[] {"fan/out[1]", "fan/out[700]"}) {
                assertThat(cli.ok("take", port).json().path("document").asText())
                        .hasSize(900_000);
            }
            for (String queue : new String[] {"cold0", "cold1", "cold2"}) {
                assertThat(cli.ok("take", queue + "/out").json().asText()).isEqualTo("precious");
            }
            cluster.awaitHealthy();
            for (var server : cluster.servers()) {
                assertThat(cluster.log(server.id())).doesNotContain("OutOfMemoryError");
            }
        }
    }
}
