package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class BrokenLinksTest {
    @Test
    void aBufferFlowsWhileAServerReachesBothHalvesAndIsReportedWhileNoneDoes()
            throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.startWithFaults(4)) {
            Cli cli = cluster.cli();
            Path rules = Files.writeString(
                    cluster.directory().resolve("rules.yaml"), "[{nodes: in, site: a}, {nodes: out, site: b}]");
            cli.ok("deploy", "examples/queue.treo", "--placement", rules);
            cluster.awaitHealthy();
            String writer = await().atMost(Cli.PATIENCE)
                    .until(
                            () -> ask(cluster, "why", "{\"port\": \"queue/out\"}")
                                    .path("causes")
                                    .valueStream()
                                    .filter(cause -> cause.path("kind").asText().equals("no-put"))
                                    .map(cause -> cause.path("server").asText())
                                    .findFirst()
                                    .orElse(""),
                            List.of("s1", "s4")::contains);
            String spare = writer.equals("s1") ? "s4" : "s1";

            cluster.partition("s2", "s3," + writer, false);
            cli.pipe("7\n", "put", "queue/in").exits(0);
            assertThat(cli.ok("take", "queue/out").out()).contains("7");
            await().atMost(Cli.PATIENCE)
                    .untilAsserted(() -> assertThat(ask(cluster, "status", "{}")
                                    .path("servers")
                                    .valueStream()
                                    .filter(server -> server.path("up").asBoolean()))
                            .hasSize(4));
            WhyTest.awaitCauses(cluster, "queue/out", "buffer-empty s2", "no-put " + writer);

            // The servers now form a chain: the writer's, s3, the spare, s2. Both leaders keep a majority.
            cluster.partition(writer, spare, false);
            cli.pipe("7\n".repeat(5), "put", "queue/in").exits(0);
            await().atMost(Cli.PATIENCE).untilAsserted(() -> {
                for (String method : List.of("status", "inspect")) {
                    assertThat(ask(cluster, method, "{\"connector\": \"queue\"}")
                                    .findPath("fill")
                                    .asInt())
                            .isEqualTo(5);
                }
            });
            cli.pipe("7\n".repeat(995), "put", "queue/in").exits(0);
            WhyTest.awaitCauses(cluster, "queue/in", "buffer-full " + writer, "unreachable s2", "no-take s2");

            cluster.heal();
            WhyTest.awaitCauses(cluster, "queue/in", "buffer-full " + writer, "no-take s2");
        }
    }

    private static JsonNode ask(TestCluster cluster, String method, String json)
            throws IOException, InterruptedException {
        return cluster.post("s3", method, json).body();
    }
}
