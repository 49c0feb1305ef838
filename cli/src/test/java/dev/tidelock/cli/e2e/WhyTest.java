package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class WhyTest {
    @Test
    void whyNamesMissingRequestsAndFullBuffersAcrossMachines() throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.startWithFaults(3)) {
            Path rules = cluster.directory().resolve("rules.yaml");
            Files.writeString(rules, "[{nodes: customs, site: a}, {nodes: berth, site: b}, {nodes: carrier, site: c}]");
            cluster.cli().ok("deploy", "examples/quaymark/manifest.treo", "--placement", rules);
            awaitCauses(cluster, "manifest/in", "no-take s1", "no-take s2", "no-take s3");

            Files.writeString(rules, "[{nodes: in, site: a}, {nodes: out, site: b}]");
            cluster.cli().ok("deploy", "examples/queue.treo", "--placement", rules);
            awaitCauses(cluster, "queue/out", "buffer-empty s2", "no-put s1");
            cluster.cli().pipe("7\n".repeat(1000), "put", "queue/in").exits(0);
            awaitCauses(cluster, "queue/in", "buffer-full s1", "no-take s2");
        }
    }

    static void awaitCauses(TestCluster cluster, String port, String... kindsAndServers) {
        await().atMost(Cli.PATIENCE).untilAsserted(() -> {
            List<String> causes = cluster.post("s3", "why", "{\"port\": \"" + port + "\"}")
                    .body()
                    .path("causes")
                    .valueStream()
                    .map(cause -> cause.path("kind").asText() + " "
                            + cause.path("server").asText())
                    .toList();
            assertThat(causes).containsExactlyInAnyOrder(kindsAndServers);
        });
    }
}
