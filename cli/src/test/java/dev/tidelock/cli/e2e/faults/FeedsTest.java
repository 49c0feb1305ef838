package dev.tidelock.cli.e2e.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidelock.cli.e2e.Cli;
import dev.tidelock.cli.e2e.TestCluster;
import dev.tidelock.client.Callback;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.SessionOptions;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two heavy readers of one connector are fed by its followers, while servers fail and the connector changes and moves. */
@Timeout(Witness.TEST_LIMIT)
class FeedsTest {
    private static final int ITEM_BYTES = 32 << 10;
    private static final int ITEM_EVERY_MILLIS = 5;
    private static final int MOST_UNDELIVERED = 400;
    private static final String AT_ONE_SITE = "[{nodes: '*', site: a}]";

    @AutoClose
    private final TestCluster cluster = TestCluster.startWithFaults(3);

    @AutoClose
    private final Tidelock client = cluster.connect();

    @AutoClose("shutdownNow")
    private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();

    private final AtomicLong submitted = new AtomicLong();
    private final List<Reader> readers = new ArrayList<>();
    private final Queue<String> problems = new ConcurrentLinkedQueue<>();

    FeedsTest() throws IOException, InterruptedException {}

    @Test
    void eachItemArrivesOnceAndInOrderAndTheFollowersTakeOverAgain() throws Exception {
        deploy(1_000, AT_ONE_SITE);
        readers.add(new Reader(client.reader("hot/left", SessionOptions.named("left"))));
        readers.add(new Reader(client.reader("hot/right", SessionOptions.named("right"))));
        readers.forEach(reader -> reader.port.subscribe(reader));
        PortWriter writer = client.writer("hot/in", SessionOptions.named("writer"));
        var writing = clock.scheduleAtFixedRate(() -> put(writer), 0, ITEM_EVERY_MILLIS, TimeUnit.MILLISECONDS);

        String follower = awaitFeeder();
        cluster.pause(follower);
        awaitFlow();
        cluster.resume(follower);

        follower = awaitFeeder();
        cluster.partition(follower, leader(), false);
        awaitFlow();
        cluster.heal();

        follower = awaitFeeder();
        cluster.kill(follower);
        awaitFlow();
        cluster.wipe(follower);
        cluster.restart();

        awaitFeeder();
        deploy(2_000, AT_ONE_SITE);

        awaitFeeder();
        cluster.kill(leader());
        awaitFlow();
        cluster.restart();

        deploy(2_000, "[]");
        cluster.cli().ok("move", "hot", "--to", "s1");
        cluster.cli().ok("move", "hot", "--to", awaitFeeder());

        awaitFeeder();
        writing.cancel(false);
        clock.submit(() -> {}).get();
        await().atMost(Cli.PATIENCE).until(() -> delivered() == submitted.get());
        readers.forEach(reader -> reader.port.close());
        assertThat(problems).isEmpty();
        cluster.cli().run("take", "hot/left", "--timeout=500ms").exits(1);
    }

    private void deploy(int spare, String placement) throws IOException {
        Path file = Files.writeString(
                cluster.directory().resolve("hot.treo"),
                "import reo.fifo; hot(in, left, right, a, b) { fifo<1000>(in, left) fifo<1000>(in, right) fifo<" + spare
                        + ">(a, b) }");
        Path rules = Files.writeString(cluster.directory().resolve("hot.yaml"), placement);
        cluster.cli().ok("deploy", file, "--placement", rules, "--yes", "--connect-timeout=2m");
    }

    private void put(PortWriter writer) {
        if (submitted.get() - delivered() < MOST_UNDELIVERED) {
            byte[] item = ByteBuffer.allocate(ITEM_BYTES)
                    .putLong(submitted.incrementAndGet())
                    .array();
            var _ = writer.putAsync(Payload.opaque(item));
        }
    }

    private long delivered() {
        return readers.stream().mapToLong(reader -> reader.taken.get()).min().orElseThrow();
    }

    private void awaitFlow() {
        long goal = submitted.get() + 200;
        await().atMost(Cli.PATIENCE).until(() -> delivered() >= goal || !problems.isEmpty());
        assertThat(problems).isEmpty();
    }

    private String leader() throws IOException {
        return Objects.requireNonNull(
                cluster.status().connectors().getFirst().fragments().getFirst().server());
    }

    /** Waits until hundreds of items pass while the leader sends not one, and names a follower that sent them. */
    private String awaitFeeder() throws IOException {
        cluster.awaitHealthy();
        List<String> feeders = new ArrayList<>();
        await().atMost(Cli.PATIENCE).untilAsserted(() -> {
            List<Double> before = sentBytes();
            awaitFlow();
            List<Double> after = sentBytes();
            feeders.clear();
            for (int index = 0; index < after.size(); index++) {
                if (after.get(index) - before.get(index) >= ITEM_BYTES) {
                    feeders.add(cluster.servers().get(index).id());
                }
            }
            assertThat(feeders).isNotEmpty().doesNotContain(leader());
        });
        return feeders.getFirst();
    }

    private List<Double> sentBytes() throws IOException {
        List<Double> bytes = new ArrayList<>();
        for (var server : cluster.servers()) {
            bytes.add(cluster.metric(server.id(), "stream_sent_bytes_total"));
        }
        return bytes;
    }

    private final class Reader implements Callback {
        private final PortReader port;
        private final AtomicLong taken = new AtomicLong();

        Reader(PortReader port) {
            this.port = port;
        }

        @Override
        public void onOutcome(Outcome outcome) {
            if (outcome instanceof Outcome.Completed completed) {
                long item = completed.item().bytes().asReadOnlyByteBuffer().getLong();
                if (item != taken.incrementAndGet()) {
                    problems.add(port.port() + " got item " + item + " in place of " + taken);
                }
                port.acknowledge(outcome.seq());
            }
        }

        @Override
        public void onError(long seq, TidelockException error) {
            problems.add(port.port() + ": " + error);
        }
    }
}
