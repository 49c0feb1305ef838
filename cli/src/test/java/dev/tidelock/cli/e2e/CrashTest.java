package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cli.e2e.Cli.Running;
import dev.tidelock.cli.e2e.TestCluster.Reply;
import dev.tidelock.cluster.api.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What kill -9 must not change. */
class CrashTest {
    private static final List<String> SERVERS = List.of("s1", "s2", "s3");
    private static final int ITEMS_A_CRASH = 3_000;

    @AutoClose
    private final TestCluster cluster = TestCluster.start(3);

    private final Cli cli = cluster.cli();

    CrashTest() throws IOException, InterruptedException {}

    @Test
    void everyItemReachesEveryReaderOnceThroughEachCrashAndAllAtOnce() throws IOException, InterruptedException {
        Path rules = Files.writeString(cluster.directory().resolve("rules.yaml"), "- {nodes: 'out[*]', spread: true}");
        cli.ok("deploy", "examples/hard/handoff.treo", "--placement", rules);
        List<List<String>> crashes = List.of(List.of("s1"), List.of("s2"), List.of("s3"), SERVERS);
        List<String> items = IntStream.range(0, ITEMS_A_CRASH * crashes.size())
                .mapToObj(Integer::toString)
                .toList();
        List<Running> readers = IntStream.rangeClosed(1, 4)
                .mapToObj(out -> cli.start("take", "handoff/out[" + out + "]", "--count", items.size()))
                .toList();
        try (Running writer = cli.start("put", "handoff/in")) {
            for (int crash = 0; crash < crashes.size(); crash++) {
                int first = crash * ITEMS_A_CRASH;
                writer.send(String.join("\n", items.subList(first, first + ITEMS_A_CRASH)) + "\n");
                // The crash comes when the first of these has arrived, and most are under way.
                readers.getFirst().awaitOut(first + "\n" + (first + 1) + "\n");
                cluster.kill(crashes.get(crash).toArray(String[]::new));
                if (crashes.get(crash).size() == 1) {
                    readers.getFirst().awaitOut("\n" + (first + ITEMS_A_CRASH - 1) + "\n");
                }
                cluster.restart();
                cluster.awaitHealthy();
            }
            writer.feed("").finish().exits(0);
            assertThat(readers)
                    .allSatisfy(reader ->
                            assertThat(reader.finish().exits(0).lines()).isEqualTo(items));
        } finally {
            readers.forEach(Running::close);
        }
        cli.run("take", "handoff/out[4]", "--timeout", "500ms").exits(1);
    }

    @Test
    void aRepeatGetsItsFirstAnswerFromAnyServerAfterAnyCrash() throws IOException, InterruptedException {
        cli.ok("deploy", "examples/queue.treo");
        List<Map.Entry<String, String>> requests = List.of(
                Map.entry("take", "{\"port\":\"queue/out\",\"client\":\"r\",\"seq\":1,\"timeoutMs\":500}"),
                Map.entry("put", "{\"port\":\"queue/in\",\"client\":\"w\",\"seq\":1,\"value\":\"first\"}"),
                Map.entry("put", "{\"port\":\"queue/in\",\"client\":\"w\",\"seq\":2,\"value\":\"second\"}"),
                Map.entry("take", "{\"port\":\"queue/out\",\"client\":\"r\",\"seq\":2}"));
        List<Reply> first = send("s1", requests);
        assertThat(first).map(Reply::status).containsExactly(409, 200, 200, 200);

        for (int victim = 0; victim < SERVERS.size(); victim++) {
            cluster.kill(SERVERS.get(victim));
            assertThat(send(SERVERS.get((victim + 1) % SERVERS.size()), requests))
                    .isEqualTo(first);
            // With an empty disk it has to learn everything from the others, whom the next round kills in turn.
            cluster.wipe(SERVERS.get(victim));
            cluster.restart();
            cluster.awaitHealthy();
        }
        cluster.killAll();
        cluster.restart();
        assertThat(send("s2", requests)).isEqualTo(first);
        assertThat(cli.ok("take", "queue/out", "--follow", "--timeout", "1s").lines())
                .containsExactly("\"second\"");
    }

    @Test
    void lossyLosesNothingWhileAReaderThatWasWaitingIsSlowToRepeat() throws IOException, InterruptedException {
        Path source = cluster.directory().resolve("drop.treo");
        cli.ok("deploy", Files.writeString(source, "import reo.lossy; drop(in, out) { lossy(in, out) }"));
        cluster.awaitHealthy();
        String leader = String.valueOf(
                cluster.status().connectors().getFirst().fragments().getFirst().server());
        String survivor = SERVERS.get((SERVERS.indexOf(leader) + 1) % SERVERS.size());
        String take = "{\"port\":\"drop/out\",\"client\":\"r\",\"seq\":1,\"timeoutMs\":60000}";
        try (var background = Executors.newVirtualThreadPerTaskExecutor()) {
            var _ = background.submit(() -> cluster.post(leader, "take", take));
            // Long enough for the take to be saved.
            Thread.sleep(Duration.ofSeconds(4));
            cluster.kill(leader);
        }

        String put = "{\"port\":\"drop/in\",\"client\":\"w\",\"seq\":1,\"value\":1,\"timeoutMs\":4000}";
        List<Reply> replies = send(survivor, List.of(Map.entry("put", put), Map.entry("take", take)));
        assertThat(replies).map(Reply::status).containsExactly(200, 200);
        assertThat(replies.getLast().body().path("value").asInt()).isEqualTo(1);
        assertThat(replies.getLast().body().required("step"))
                .isEqualTo(replies.getFirst().body().required("step"));
    }

    @Test
    void recoverRestartsAShardFromItsLastCopyOnlyWithConsent() throws IOException, InterruptedException {
        cli.ok("deploy", "examples/queue.treo");
        cli.ok("put", "queue/in", 1);
        cluster.awaitHealthy();
        Status.Reply status = cluster.status();
        int shard = status.connectors().getFirst().fragments().getFirst().shard();
        String survivor = String.valueOf(
                status.connectors().getFirst().fragments().getFirst().server());
        cluster.kill(SERVERS.stream().filter(id -> !id.equals(survivor)).toArray(String[]::new));

        assertThat(cli.run("recover", "--shard", status.catalog().id(), "--from", survivor)
                        .exits(1)
                        .err())
                .contains("may be lost", "--yes")
                .containsPattern("gives up its copies on s., s.");
        cli.ok("recover", "--shard", status.catalog().id(), "--from", survivor, "--yes");
        assertThat(cli.run("recover", "--shard", shard, "--from", survivor)
                        .exits(1)
                        .err())
                .contains("may be lost", "--yes");
        cli.ok("recover", "--shard", shard, "--from", survivor, "--yes");
        assertThat(cli.ok("take", "queue/out", "--timeout", "1m").lines()).containsExactly("1");
    }

    /** Repeats each request until its outcome is known, as the interface tells clients to. */
    private List<Reply> send(String server, List<Map.Entry<String, String>> requests)
            throws IOException, InterruptedException {
        List<Reply> replies = new ArrayList<>();
        for (Map.Entry<String, String> request : requests) {
            Reply reply;
            do {
                reply = cluster.post(server, request.getKey(), request.getValue());
            } while (reply.status() == 503);
            replies.add(reply);
        }
        return replies;
    }
}
