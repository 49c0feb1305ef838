package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class InspectTest {
    private static final List<String> VALUES = List.of(
            "{\"b\": 1.10, \"2\": 1e400, \"1\": -0, \"b\": 0.12345678901234567890123}",
            "[12345678901234567890123, 1E2, \"\\u00e9\\/ é\", \"\\ud800\"]",
            "[".repeat(999) + "]".repeat(999));

    @Test
    void valuesAreShownAsTheyWerePutAndCountsAsFarAsTheyAreKnown() throws IOException, InterruptedException {
        try (TestCluster cluster = TestCluster.startWithFaults(3)) {
            Cli cli = cluster.cli();
            Path rules = Files.writeString(
                    cluster.directory().resolve("rules.yaml"), "[{nodes: in, site: a}, {nodes: out, site: b}]");
            cli.ok("deploy", "examples/queue.treo", "--placement", rules);
            cli.pipe(String.join("\n", VALUES), "put", "queue/in").exits(0);
            await().atMost(Cli.PATIENCE)
                    .untilAsserted(
                            () -> assertThat(cli.ok("inspect", "queue").out()).contains(VALUES));
            assertThat(cli.ok("inspect", "queue", "--json").out()).contains(VALUES);
            assertThat(cli.ok("take", "queue/out", "--count=3", "--json").out()).contains(VALUES);

            // Both leaders keep a majority through s3. The count is the same whichever half has the items.
            cluster.partition("s1", "s2", false);
            cli.pipe("7\n".repeat(5), "put", "queue/in").exits(0);
            await().atMost(Cli.PATIENCE).untilAsserted(() -> {
                for (String method : List.of("status", "inspect")) {
                    assertThat(cluster.post("s3", method, "{\"connector\": \"queue\"}")
                                    .body()
                                    .findPath("fill")
                                    .asInt())
                            .isEqualTo(5);
                }
            });

            cluster.partition("s1", "s3", false);
            await().atMost(Cli.PATIENCE)
                    .untilAsserted(() -> assertThat(
                                    cli.run("inspect", "queue").exits(3).out())
                            .contains("1 not known", "holds an unknown number"));
        }
    }
}
