package dev.tidelock.cli.e2e.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cli.e2e.Cli;
import dev.tidelock.cli.e2e.TestCluster;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Servers and clients that crash, pause and restart, under the whole of Quaymark. */
@Timeout(Witness.TEST_LIMIT)
class ProcessFaultsTest {
    @AutoClose
    private final TestCluster cluster = TestCluster.start(3);

    private final Witness witness = new Witness(cluster, Witness.QUAYMARK);

    ProcessFaultsTest() throws IOException, InterruptedException {}

    @Test
    void nothingIsLostOrDoubled() throws Exception {
        witness.underLoad("kill -9, and then a pause", 10, () -> {
            cluster.kill("s1");
            witness.awaitProgress();
            witness.restartAndAwaitHealth();
            cluster.pause("s2");
            witness.awaitProgress();
            cluster.resume("s2");
        });
        witness.underLoad("kill -9 of all at once", 5, () -> {
            cluster.killAll();
            witness.restartAndAwaitHealth();
        });
        witness.underLoad("a rolling restart", 15, () -> {
            for (String server : List.of("s1", "s2", "s3")) {
                witness.stop(server);
                witness.restartAndAwaitHealth();
            }
        });
        witness.underLoad("a reader's death", 5, this::aReaderDiesBetweenItsStepsAndItsDone);
        witness.verify();
    }

    private void aReaderDiesBetweenItsStepsAndItsDone() throws IOException, InterruptedException {
        Cli cli = cluster.cli();
        cli.ok("deploy", "examples/queue.treo");
        // Each is larger than a pipe, so a reader whose output nobody reads can take them, but never write one.
        List<String> items = IntStream.range(0, 3)
                .mapToObj(item -> "\"" + Integer.toString(item).repeat(1 << 20) + "\"")
                .toList();
        cli.pipe(String.join("\n", items), "put", "queue/in").exits(0);
        Process reader = cli.launch("take", "queue/out", "--client=mortal", "--follow");
        try {
            witness.awaitStatus(
                    "s1",
                    status -> assertThat(status.connectors())
                            .filteredOn(connector -> connector.name().equals("queue"))
                            .singleElement()
                            .matches(queue -> !Long.valueOf(items.size())
                                    .equals(queue.buffers().getFirst().fill())));
        } finally {
            reader.destroyForcibly().waitFor();
        }
        cluster.killAll();
        cluster.restart();

        List<String> again = cli.ok("take", "queue/out", "--client=mortal", "--count=3", "--timeout=2m")
                .lines();
        assertThat(again.equals(items))
                .as("the reader gets each item, in order")
                .isTrue();
        cli.run("take", "queue/out", "--client=mortal", "--timeout=500ms").exits(1);
    }
}
