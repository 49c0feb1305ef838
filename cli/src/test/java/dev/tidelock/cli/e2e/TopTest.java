package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.cli.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TopTest {
    @Test
    void topShowsFillAndRatesBusiestFirst() throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.start(3)) {
            Cli cli = cluster.cli();
            cli.ok("deploy", "examples/queue.treo", "--name", "full");
            cli.pipe("\"abcdefgh\"\n".repeat(3), "put", "full/in").exits(0);
            JsonNode full = cli.ok("top", "--json").json().at("/connectors/0");
            assertThat(full.path("name").asText()).isEqualTo("full");
            assertThat(full.path("bufferedItems").asInt()).isEqualTo(3);
            assertThat(full.path("bufferedBytes").asInt()).isEqualTo(30);

            Files.copy(
                    Installation.home().resolve("examples/queue.treo"),
                    cluster.directory().resolve("queue.treo"));
            Path workload = Files.writeString(cluster.directory().resolve("load.yaml"), """
                    deploy: [{name: busy, connector: queue.treo}]
                    load: [{put: busy/in, share: 1.0, bytes: 100}, {take: busy/out}]
                    """);
            var bench = CompletableFuture.runAsync(
                    () -> cli.ok("bench", workload, "--rate=500", "--warmup=1s", "--duration=12s"));
            await().atMost(Cli.PATIENCE).untilAsserted(() -> {
                JsonNode top = cli.ok("top", "--json").json();
                assertThat(top.at("/connectors/0/name").asText()).isEqualTo("busy");
                assertThat(top.at("/connectors/0/putsPerSecond").asDouble()).isBetween(400.0, 600.0);
                assertThat(top.at("/servers/0/stepsPerSecond").asDouble()).isBetween(800.0, 1200.0);
                assertThat(top.at("/servers/0/cpu").asDouble()).isPositive();
                assertThat(top.at("/servers/2/stepsPerSecond").asDouble()).isZero();
            });
            assertThat(cli.ok("top", "--by=fill", "--rows=1").out()).contains("CONNECTOR", "SERVER");
            bench.join();
            double bytes = 0;
            for (var server : cluster.servers()) {
                bytes += cluster.metric(server.id(), "buffer_bytes{connector=\"full\"}");
            }
            assertThat(bytes).isEqualTo(30);
        }
    }

    @Test
    void theBalancerIsOnUntilItIsTurnedOff() throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.start(3)) {
            Cli cli = cluster.cli();
            assertThat(cli.ok("balancer").out()).contains("is on");
            assertThat(cli.ok("balancer", "off").out()).contains("is off");
            assertThat(cli.ok("top", "--json").json().path("balancing").asBoolean(true))
                    .isFalse();
            assertThat(cli.ok("balancer", "on").out()).contains("is on");
            cli.run("balancer", "maybe").exits(2);
        }
    }
}
