package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class PurgeTest {
    @Test
    void aPurgeDropsWhatIsThereAndAForgottenNameIsDeployedOnlyOnPurpose() throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.start(1)) {
            Cli cli = cluster.cli();
            cli.ok("deploy", "examples/queue.treo");
            cli.ok("put", "queue/in", 1);
            cli.run("purge", "queue", "in->ou", "--yes").exits(2);

            assertThat(cli.ok("purge", "queue", "in->out", "--yes").out()).contains("Dropped 1 item ");
            cli.ok("put", "queue/in", 2, "--client", "crane");
            assertThat(cli.ok("take", "queue/out").lines()).containsExactly("2");

            cli.ok("undeploy", "queue", "--forget");
            assertThat(cli.run("deploy", "examples/queue.treo").exits(1).err()).contains("--reuse");
        }
    }
}
