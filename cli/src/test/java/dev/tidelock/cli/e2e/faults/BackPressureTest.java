package dev.tidelock.cli.e2e.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidelock.cli.e2e.Cli;
import dev.tidelock.cli.e2e.Cli.Running;
import dev.tidelock.cli.e2e.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Clients that offer more than the servers' heaps could hold. A server that runs out of memory exits. */
@Timeout(Witness.TEST_LIMIT)
class BackPressureTest {
    /** 640 MB for readers that take next to nothing, all on one server. */
    private static final String FLOOD = """
            deploy:
              - {name: flood, connector: flood.treo, copies: 20, placement: [{nodes: '*', site: a}]}
            load:
              - {put: 'flood-*/in', share: 1.0, bytes: 16000}
              - {take: 'flood-*/out', rate: 5}
            """;

    private static final String PIPE = "import reo.fifo;\n%s(in, out) { fifo<4>(in, out) }";

    @AutoClose
    private final TestCluster cluster = TestCluster.start(3);

    private final Cli cli = cluster.cli();
    private final Witness witness = new Witness(cluster, Witness.SMALL_QUAYMARK);

    BackPressureTest() throws IOException, InterruptedException {}

    @Test
    void greedyClientsAreHeldBackAndOtherConnectorsRunOn() throws Exception {
        restartWithHeap("384m");
        // With three copies a server, a shard's share is 56 MiB, so most of what the reader keeps must go to disk.
        witness.underLoad("a reader that never says done", 6, () -> aReaderHoardsItsOutcomes(80));
        witness.underLoad("overload and slow readers", 15, this::writersFloodSlowReaders);
        witness.verify();
        cluster.awaitHealthy();
    }

    private void restartWithHeap(String size) throws IOException, InterruptedException {
        cluster.killAll();
        cli.with("TIDELOCK_JAVA_OPTS", "-Xmx" + size).ok("up", "--dir", cluster.directory());
    }

    private void aReaderHoardsItsOutcomes(int megabytes) throws IOException, InterruptedException {
        witness.deploy("hoard", PIPE.formatted("hoard"), "[{nodes: '*', site: b}]");
        String padding = "x".repeat(1_000_000);
        String put = "{\"port\":\"hoard/in\",\"client\":\"w\",\"seq\":%d,\"value\":\"%d" + padding + "\"}";
        String take = "{\"port\":\"hoard/out\",\"client\":\"r\",\"seq\":%d,\"timeoutMs\":2000,\"done\":%d}";
        for (int seq = 1; seq <= megabytes; seq++) {
            assertThat(answer("put", put.formatted(seq, seq)).status()).isEqualTo(200);
            assertThat(answer("take", take.formatted(seq, 0)).status()).isEqualTo(200);
        }
        witness.awaitProgress();
        assertThat(answer("take", take.formatted(1, 0)).body().path("value").asText())
                .as("the repeat of the first take")
                .isEqualTo(1 + padding);
    }

    private TestCluster.Reply answer(String operation, String request) {
        return await().atMost(Cli.PATIENCE)
                .pollDelay(Duration.ZERO)
                .until(() -> cluster.post("s2", operation, request), reply -> reply.status() != 503);
    }

    private void writersFloodSlowReaders() throws IOException {
        Files.writeString(cluster.directory().resolve("flood.treo"), PIPE.formatted("flood"));
        Path workload = Files.writeString(cluster.directory().resolve("flood.yaml"), FLOOD);
        try (Running flood = cli.start("bench", workload, "--rate=5000", "--warmup=0", "--duration=8s")) {
            flood.awaitErr("6 s  measure");
            witness.awaitProgress();
            Cli.Result result = flood.finish().exits(0);
            assertThat(result.json().path("drained").asBoolean())
                    .as("%s", result)
                    .isTrue();
        }
    }
}
