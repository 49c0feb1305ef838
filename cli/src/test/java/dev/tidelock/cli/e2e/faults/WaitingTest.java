package dev.tidelock.cli.e2e.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import dev.tidelock.cli.e2e.Cli;
import dev.tidelock.cli.e2e.TestCluster;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.Tidelock;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestInstance.Lifecycle;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A take behind a lossy and a put with priority, whose clients never repeat them while servers fail. */
@TestInstance(Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
class WaitingTest {
    private static final String TAP = """
            import reo.lossy;
            import reo.prioritymerger;
            tap(in, out, high, low, merged) { lossy(in, out) prioritymerger(high, low, merged) }
            """;

    private static final String LEADER = "s1";
    private static final String FORWARDER = "s2";
    private static final String HEALTHY = "s3";
    private static final List<String> ALL = List.of(LEADER, FORWARDER, HEALTHY);
    private static final Duration LEASE = Duration.ofSeconds(10);

    /** Longer than any test, so no timeout can explain a request's end. */
    private static final int HOUR_MS = 3_600_000;

    @AutoClose
    private final TestCluster cluster = TestCluster.startWithFaults(3);

    private final Witness witness = new Witness(cluster, Witness.SMALL_QUAYMARK);
    private int clients;
    private String client = "client-0";

    WaitingTest() throws IOException, InterruptedException {}

    @BeforeAll
    void deploy() throws IOException {
        witness.deploy("tap", TAP, "[{nodes: '*', site: a}]");
    }

    @BeforeEach
    void startAfresh() throws IOException, InterruptedException {
        recover();
        // What a failed test left waiting would fail the next.
        for (String port : List.of("out", "high")) {
            cluster.post(HEALTHY, "forget", "{\"port\": \"tap/%s\", \"client\": \"%s\"}".formatted(port, client));
        }
        client = "client-" + ++clients;
    }

    @ParameterizedTest
    @CsvSource({"kill, s1", "kill, s2", "stop, s1", "stop, s2", "pause, s1", "pause, s2", "cut, s1", "cut, s2"})
    void requestsOutliveTheServerThatTookThem(String fault, String server) throws Exception {
        try (var _ = askAndSave(server)) {
            switch (fault) {
                case "kill" -> cluster.kill(server);
                case "stop" -> witness.stop(server);
                case "pause" -> cluster.pause(server);
                default -> cluster.partition(server, server.equals(LEADER) ? "s2,s3" : "s1,s3", false);
            }
            // By then the others have given the server up.
            Thread.sleep(3_000);
            assertThatBothStillCount();
        }
    }

    @Test
    void requestsOutliveARestartOfAllServersAndARedeploy() throws Exception {
        try (var _ = askAndSave(FORWARDER)) {
            cluster.killAll();
        }
        recover();
        witness.deploy("tap", TAP, "[{nodes: '*', site: b}]");
        witness.deploy("tap", TAP, "[{nodes: '*', site: a}]");
        assertThatBothStillCount();
    }

    @ParameterizedTest
    @ValueSource(strings = {LEADER, FORWARDER})
    void aServerThatWakesToClosedSocketsWithdrawsNothing(String server) throws Exception {
        try (var _ = askAndSave(server)) {
            cluster.pause(server);
            Thread.sleep(2_000);
        }
        recover();
        Thread.sleep(2_000);
        assertThatBothStillCount();
    }

    @ParameterizedTest
    @ValueSource(strings = {LEADER, FORWARDER})
    void closingToALiveServerWithdraws(String server) throws Exception {
        askAndSave(server).close();
        assertThatNeitherCounts();
    }

    @Test
    void closingWithdrawsThoughTheLeaderHasJustFailed() throws Exception {
        try (var _ = askAndSave(FORWARDER)) {
            cluster.pause(LEADER);
        }
        assertThatNeitherCounts();
    }

    @Test
    void closingARepeatWithdrawsWhatADeadForwarderAskedFor() throws Exception {
        try (var _ = askAndSave(FORWARDER)) {
            cluster.kill(FORWARDER);
        }
        try (var _ = askAndSave(HEALTHY)) {
            // A repeat changes nothing that could be waited for.
            Thread.sleep(2_000);
        }
        assertThatNeitherCounts();
    }

    @Test
    void aLateWithdrawalSparesARepeatWhoseForwarderHasDied() throws Exception {
        try (var _ = askAndSave(FORWARDER)) {
            cluster.partition(FORWARDER, "s1,s3", false);
        }
        try (var _ = askAndSave(HEALTHY)) {
            Thread.sleep(3_000);
            cluster.kill(HEALTHY);
        }
        recover();
        Thread.sleep(2_000);
        assertThatBothStillCount();
    }

    @Test
    void aLibraryThatIsClosedWithdraws() throws Exception {
        List<CompletableFuture<Outcome>> outcomes;
        try (Tidelock library = cluster.connect()) {
            Duration hour = Duration.ofMillis(HOUR_MS);
            outcomes = List.of(
                    library.reader("tap/out", client).takeAsync(hour),
                    library.writer("tap/high", client).putAsync(Payload.json("\"high\""), hour));
            awaitSaved("out");
            awaitSaved("high");
        }
        assertThat(outcomes.getFirst().join()).isInstanceOf(Outcome.Refused.class);
        // A refusal would use up the put's number.
        assertThatThrownBy(outcomes.getLast()::join).hasMessageContaining("the session on tap/high is closed");
        assertThatTheMergerGives("low");
    }

    @Test
    void aStreamsTakeEndsAtOnceIfItsClientDiesWhileTheServerIsLive() throws Exception {
        startReader().destroyForcibly().waitFor();
        await().atMost(LEASE.minusSeconds(2)).until(() -> waiting("out") == 0);
    }

    @Test
    void withStayItWaitsOnAndItsItemIsKept() throws Exception {
        startReader("--stay").destroyForcibly().waitFor();
        Thread.sleep(1_000);

        assertThat(outcome("put", request("in", 1, 60_000, "precious"))).isEqualTo("completed");
        assertThat(value(request("out", 1, 0, ""))).isEqualTo("precious");
    }

    @Test
    void aDeathAtNoLiveServerLeavesItAWholeLease() throws Exception {
        Process reader = startReader();
        for (String server : ALL) {
            cluster.pause(server);
        }
        reader.destroyForcibly().waitFor();
        Thread.sleep(2_000);
        long wokenNanos = System.nanoTime();
        recover();
        awaitWaiting("out", 0);
        assertThat(Duration.ofNanos(System.nanoTime() - wokenNanos)).isGreaterThanOrEqualTo(LEASE);
    }

    private Process startReader(Object... options) throws IOException, InterruptedException {
        Object[] words = {"take", "tap/out", "--client", client};
        Process reader = cluster.cli().launch(ObjectArrays.concat(words, options, Object.class));
        try {
            awaitSaved("out");
            return reader;
        } catch (IOException | InterruptedException | RuntimeException e) {
            reader.destroyForcibly();
            throw e;
        }
    }

    /** Closing the result closes both connections. */
    private AutoCloseable askAndSave(String server) throws IOException, InterruptedException {
        Socket take = send(server, "take", request("out", 1, HOUR_MS, ""));
        Socket put = send(server, "put", request("high", 1, HOUR_MS, "high"));
        awaitSaved("out");
        awaitSaved("high");
        return () -> {
            take.close();
            put.close();
        };
    }

    private void assertThatBothStillCount() throws IOException, InterruptedException {
        assertThat(outcome("put", request("in", 1, 60_000, "precious"))).isEqualTo("completed");
        assertThat(value(request("out", 1, 0, ""))).isEqualTo("precious");
        assertThatTheMergerGives("high", "low");
    }

    private void assertThatNeitherCounts() throws IOException, InterruptedException {
        awaitWaiting("out", 0);
        awaitWaiting("high", 0);
        assertThat(outcome("put", request("in", 1, 60_000, "lost"))).isEqualTo("completed");
        assertThat(outcome("take", request("out", 1, 0, ""))).isEqualTo("refused");
        assertThatTheMergerGives("low");
    }

    private void assertThatTheMergerGives(String... items) throws IOException, InterruptedException {
        try (var _ = send(HEALTHY, "put", request("low", 1, 60_000, "low"))) {
            awaitWaiting("low", 1);
            for (int seq = 1; seq <= items.length; seq++) {
                assertThat(value(request("merged", seq, 60_000, ""))).isEqualTo(items[seq - 1]);
            }
        }
    }

    private void recover() throws IOException, InterruptedException {
        cluster.heal();
        for (String server : ALL) {
            if (witness.isRunning(server)) {
                cluster.resume(server);
            }
        }
        witness.restartAndAwaitHealth();
        witness.awaitStatus(
                HEALTHY,
                status -> assertThat(status.connectors())
                        .filteredOn(connector -> connector.name().equals("tap"))
                        .flatMap(connector -> connector.fragments())
                        .isNotEmpty()
                        .allMatch(fragment -> LEADER.equals(fragment.server())));
    }

    /** Whatever a leader answers waits for the commit of all that it had taken in. */
    private void awaitSaved(String port) throws IOException, InterruptedException {
        awaitWaiting(port, 1);
        String done = "{\"port\": \"tap/%s\", \"client\": \"bystander\", \"done\": 0}".formatted(port);
        assertThat(cluster.post(HEALTHY, "done", done).status()).isEqualTo(200);
    }

    private void awaitWaiting(String port, int count) {
        await().atMost(Cli.PATIENCE).until(() -> waiting(port), waiting -> waiting == count);
    }

    /** How many of the client's requests wait at the port, or -1 if its shard did not say. */
    private int waiting(String port) throws IOException, InterruptedException {
        JsonNode ports = cluster.post(HEALTHY, "inspect", "{\"connector\": \"tap\"}")
                .body()
                .path("ports");
        return ports.valueStream()
                .filter(entry -> entry.path("name").asText().equals(port))
                .mapToInt(entry -> entry.path("clients")
                        .valueStream()
                        .filter(known -> known.path("client").asText().equals(client))
                        .mapToInt(known -> known.path("waiting").asInt())
                        .sum())
                .findFirst()
                .orElse(-1);
    }

    private String outcome(String method, String request) throws IOException, InterruptedException {
        return cluster.post(HEALTHY, method, request).body().path("outcome").asText();
    }

    private String value(String take) throws IOException, InterruptedException {
        JsonNode answer = cluster.post(HEALTHY, "take", take).body();
        return answer.path("value").asText(answer.toString());
    }

    /** A take if there is no value. */
    private String request(String port, int seq, int timeoutMs, String value) {
        return "{\"port\": \"tap/%s\", \"client\": \"%s\", \"seq\": %d, \"timeoutMs\": %d%s}"
                .formatted(port, client, seq, timeoutMs, value.isEmpty() ? "" : ", \"value\": \"" + value + "\"");
    }

    private Socket send(String server, String method, String json) throws IOException {
        URI address = URI.create(cluster.server(server).http());
        var socket = new Socket(address.getHost(), address.getPort());
        String head = "POST /v1/%s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(method, address.getAuthority(), json.length());
        socket.getOutputStream().write((head + json).getBytes(UTF_8));
        return socket;
    }
}
