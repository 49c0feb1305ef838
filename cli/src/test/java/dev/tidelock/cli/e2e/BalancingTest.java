package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.cli.Installation;
import dev.tidelock.cli.local.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class BalancingTest {
    @Test
    void addedServersTakeWorkUnderLoadAndAPinnedConnectorStays() throws IOException, InterruptedException {
        try (TestCluster cluster =
                TestCluster.start(Layout.of(3, Layout.onFreePorts(6).port()))) {
            Cli cli = cluster.cli();
            Files.copy(
                    Installation.home().resolve("examples/queue.treo"),
                    cluster.directory().resolve("queue.treo"));
            Path workload = Files.writeString(cluster.directory().resolve("load.yaml"), """
                    deploy: [{name: lane, connector: queue.treo, copies: 24}]
                    load: [{put: "lane-*/in", share: 1.0, bytes: 1000, clients: 12}, {take: "lane-*/out"}]
                    """);
            cli.ok("deploy", "examples/queue.treo", "--name", "lane-1");
            cli.ok("move", "lane-1", "--to", "s1");
            // Without load nothing moves, and on busy cores the new servers take longer than one run to start.
            var shared = new AtomicBoolean();
            var bench = CompletableFuture.runAsync(() -> {
                do {
                    Cli.Result run = cli.ok("bench", workload, "--rate=24000", "--warmup=4s", "--duration=50s");
                    assertThat(run.json().path("violations").asInt(-1)).isZero();
                } while (!shared.get());
            });
            await().atMost(Cli.PATIENCE)
                    .until(() -> cli.ok("top", "--json")
                                    .json()
                                    .at("/connectors/23/putsPerSecond")
                                    .asDouble()
                            > 0);
            cli.ok("up", "--dir", cluster.directory(), "--servers=6");

            // A new leader of the catalog starts top's list afresh, so only the logs have every move.
            Set<String> listed = new HashSet<>();
            await().atMost(Cli.PATIENCE).untilAsserted(() -> {
                JsonNode top = cli.ok("top", "--json").json();
                listed.addAll(top.path("moves").findValuesAsText("connector"));
                assertThat(shareOfNewServers(top)).isGreaterThan(0.3);
            });
            shared.set(true);
            bench.join();
            listed.addAll(cli.ok("top", "--json").json().path("moves").findValuesAsText("connector"));
            assertThat(listed).isNotEmpty().doesNotContain("lane-1");
            var logs = new StringBuilder();
            for (var server : cluster.servers()) {
                logs.append(cluster.log(server.id()));
            }
            assertThat(logs).contains("Balancer moves ").doesNotContain("Balancer moves lane-1 ");
            assertThat(cli.ok("status", "lane-1", "--json").json().findValuesAsText("server"))
                    .containsOnly("s1");
        }
    }

    private static double shareOfNewServers(JsonNode top) {
        double all = 1;
        double added = 0;
        for (JsonNode server : top.path("servers")) {
            double steps = server.path("stepsPerSecond").asDouble();
            all += steps;
            added += server.path("id").asText().matches("s[456]") ? steps : 0;
        }
        return added / all;
    }
}
