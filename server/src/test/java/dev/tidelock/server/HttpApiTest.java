package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.cluster.api.Describe;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.model.Json;
import dev.tidelock.server.Http.Answer;
import dev.tidelock.treo.Treo;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** The HTTP API of a real cluster of three. Requests go to each server in turn, so most are forwarded. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(90)
class HttpApiTest {
    private final ThrowawayCluster cluster = ThrowawayCluster.start(3);
    private int turn;

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void aPutAndATakeShareAStepAndTheValueArrivesAsSent() {
        deploySync("meet");
        String value = "{ 'b' : 1.10,\n'a': ['é😀\\u0041', 12345678901234567890123] }";
        CompletableFuture<Answer> take = anyServer().postLater("take", request("meet/out", "'seq': 1"));
        Answer put = put("meet/in", 1, value);
        assertThat(put.status()).isEqualTo(200);
        assertThat(take.join().body())
                .isEqualTo("{'outcome':'completed','step':'%s','value':%s}"
                        .formatted(put.field("step"), value)
                        .replace('\'', '"'));
    }

    @Test
    void nullOpaqueAndLargeValuesPass() {
        deployFifo("kinds");
        String large = "x".repeat(1 << 20);
        put("kinds/in", 1, "null");
        post("put", "kinds/in", "'seq': 2, 'valueBase64': '/wD+'");
        put("kinds/in", 3, "'" + large + "'");
        assertThat(take("kinds/out", 1).json().get("value").isNull()).isTrue();
        assertThat(take("kinds/out", 2).field("valueBase64")).isEqualTo("/wD+");
        assertThat(take("kinds/out", 3).field("value")).isEqualTo(large);
    }

    @Test
    void aRepeatGetsTheFirstOutcomeThroughEveryServer() {
        deployFifo("again");
        Answer refused = post("take", "again/out", "'seq': 1, 'timeoutMs': 20");
        assertThat(refused).isEqualTo(new Answer(409, "{\"outcome\":\"refused\",\"reason\":\"timeout\"}"));
        Answer completed = put("again/in", 1, "1");
        for (int i = 0; i < 3; i++) {
            assertThat(put("again/in", 1, "1")).isEqualTo(completed);
            assertThat(take("again/out", 1)).isEqualTo(refused);
        }
    }

    @Test
    void aDoneThatComesWithTheWrongOperationErasesNothing() {
        deployFifo("astray");
        put("astray/in", 1, "1");
        Answer taken = take("astray/out", 1);
        assertThat(taken.status()).isEqualTo(200);
        assertThat(post("put", "astray/out", "'seq': 2, 'value': 2, 'done': 1").status())
                .isEqualTo(400);
        assertThat(take("astray/out", 1)).isEqualTo(taken);
        assertThat(post("put", "astray/out", "'seq': 2, 'values': [2, 3], 'done': 1")
                        .status())
                .isEqualTo(400);
        assertThat(take("astray/out", 1)).isEqualTo(taken);
    }

    @Test
    void misusedNumbersGetTheirStatusCodes() {
        deployFifo("rules");
        put("rules/in", 1, "1");
        assertThat(put("rules/in", 1, "2").status()).isEqualTo(422);
        assertThat(post("put", "rules/in", "'seq': 2, 'value': 2, 'done': 5").status())
                .isEqualTo(422);
        assertThat(post("put", "rules/in", "'seq': 3, 'value': 3, 'timeoutMs': 20")
                        .field("outcome"))
                .isEqualTo("unknown");
        assertThat(post("done", "rules/in", "'done': 1").field("done")).isEqualTo("1");
        assertThat(put("rules/in", 1, "1").status()).isEqualTo(410);
        assertThat(put("rules/in", 1_000_000, "1").status()).isEqualTo(429);
        assertThat(take("rules/in", 2).status()).isEqualTo(400);
        assertThat(cluster.admin()
                        .status(new Status("rules"))
                        .connectors()
                        .getFirst()
                        .buffers()
                        .getFirst()
                        .fill())
                .isEqualTo(1);
    }

    @Test
    void aBatchIsItsOperationsInOrderAndTheirValuesArriveAsSent() {
        deployFifo("batch");
        Answer puts = post("put", "batch/in", "'seq': 1, 'values': [1.10, null , { 'a': [] },'é',-7]");
        assertThat(puts.status()).isEqualTo(200);
        assertThat(puts.json().at("/outcomes/4/step").asText())
                .isEqualTo(put("batch/in", 5, "-7").field("step"));

        Answer takes = post("take", "batch/out", "'seq': 1, 'count': 1000, 'timeoutMs': 0");
        assertThat(takes.status()).isEqualTo(207);
        assertThat(takes.body()).containsSubsequence(":1.10}", ":null}", ":{ \"a\": [] }}", ":\"é\"}", ":-7}");
        List<String> outcomes = takes.json().findValuesAsText("outcome");
        assertThat(outcomes.subList(0, 5)).containsOnly("completed");
        assertThat(outcomes.subList(5, 1000)).containsOnly("refused");
        for (int i = 0; i < 3; i++) {
            assertThat(post("take", "batch/out", "'seq': 1, 'count': 1000")).isEqualTo(takes);
        }
    }

    @Test
    void aBatchFailsAsAWholeOnlyIfNoneOfItHappened() {
        deployFifo("partly");
        post("put", "partly/in", "'seq': 1, 'values': [1, 2]");
        assertThat(post("put", "partly/in", "'seq': 1, 'values': [8, 9]").status())
                .isEqualTo(422);
        Answer mixed = post("put", "partly/in", "'seq': 2, 'values': [9, 3]");
        assertThat(mixed.status()).isEqualTo(207);
        assertThat(mixed.json().at("/outcomes/0/error").asText()).contains("another value");
        assertThat(mixed.json().at("/outcomes/1/outcome").asText()).isEqualTo("completed");

        post("resume", "partly/in", "'after': 0");
        assertThat(post("put", "partly/in", "'seq': 3, 'values': [3, 4, 5]")
                        .json()
                        .findValuesAsText("outcome"))
                .containsExactly("completed", "unknown", "unknown");
        assertThat(post("put", "partly/in", "'seq': 4, 'values': [4, 5]").status())
                .isEqualTo(412);
        assertThat(post("take", "partly/out", "'seq': 1, 'count': 5, 'timeoutMs': 0")
                        .json()
                        .findValuesAsText("value"))
                .containsExactly("1", "2", "3");
    }

    @Test
    void aBatchOfLargeItemsComesOverSeveralAnswers() {
        deployFifo("bulky");
        for (int seq = 1; seq <= 4; seq++) {
            put("bulky/in", seq, "'" + "x".repeat(700_000) + "'");
        }
        for (int i = 0; i < 3; i++) {
            assertThat(post("take", "bulky/out", "'seq': 1, 'count': 4").json().findValuesAsText("outcome"))
                    .containsExactly("completed", "completed", "unknown", "unknown");
        }
        assertThat(post("take", "bulky/out", "'seq': 3, 'count': 2, 'done': 2").status())
                .isEqualTo(200);
    }

    @Test
    void badBatchesAreTurnedDown() {
        for (String fields : List.of("'values': []", "'values': 1", "'values': [1,", "'values': [1], 'value': 1")) {
            assertThat(post("put", "any/in", "'seq': 1, " + fields).status()).isEqualTo(400);
        }
        assertThat(post("take", "any/out", "'seq': 1, 'count': 0").status()).isEqualTo(400);
        assertThat(post("take", "any/out", "'seq': 1, 'count': 1001").status()).isEqualTo(413);
        assertThat(post("put", "any/in", "'seq': 1, 'values': [" + "1,".repeat(1000) + "1]")
                        .status())
                .isEqualTo(413);
    }

    @Test
    void aPageOfLargeOutcomesIsShortAndTheNextGoesOnFromIt() {
        deployFifo("pages");
        for (int seq = 1; seq <= 4; seq++) {
            put("pages/in", seq, "'" + "x".repeat(700_000) + "'");
            take("pages/out", seq);
        }
        assertThat(post("resume", "pages/out", "'after': 0").json().get("kept").findValuesAsText("seq"))
                .containsExactly("1", "2");
        assertThat(post("resume", "pages/out", "'after': 2").json().get("kept").findValuesAsText("seq"))
                .containsExactly("3", "4");
    }

    @Test
    void aRestartedClientLearnsItsNextSeqAndKeptItems() {
        deployFifo("back");
        for (int seq = 1; seq <= 3; seq++) {
            put("back/in", seq, "'item " + seq + "'");
            take("back/out", seq);
        }
        post("done", "back/out", "'done': 1");
        JsonNode resumed = post("resume", "back/out", "'after': 0").json();
        assertThat(resumed.get("nextSeq").asInt()).isEqualTo(4);
        assertThat(resumed.get("kept").findValuesAsText("seq")).containsExactly("2", "3");
        assertThat(resumed.get("kept").findValuesAsText("value")).containsExactly("item 2", "item 3");
        assertThat(post("resume", "back/out", "'after': 2").json().get("kept")).hasSize(1);
        Answer writer = post("resume", "back/in", "'after': 0");
        JsonNode keptPuts = writer.json().get("kept");
        assertThat(keptPuts.findValuesAsText("seq")).containsExactly("1", "2", "3");
        assertThat(keptPuts.get(2).get("step").asText())
                .isEqualTo(put("back/in", 3, "'item 3'").field("step"));

        assertThat(post("forget", "back/in", "'generation': '" + writer.field("generation") + "'")
                        .status())
                .isEqualTo(200);
        assertThat(post("resume", "back/in", "'after': 0").field("nextSeq")).isEqualTo("1");
    }

    @Test
    void aTakeWhoseConnectionHasClosedGetsNoItem() throws Exception {
        deploySync("gone");
        Http follower = new Http(cluster.http((cluster.leaderOf("gone", "out") + 1) % 3));
        try (var _ = follower.write(Http.rawPost("take", request("gone/out", "'seq': 1")))) {
            awaitWaitingTakes("gone", 1);
        }
        awaitWaitingTakes("gone", 0);
        assertThat(post("put", "gone/in", "'seq': 1, 'value': 1, 'timeoutMs': 50")
                        .status())
                .isEqualTo(409);
    }

    @Test
    void aClosedConnectionWithdrawsEverySavedTakeOfItsBatch() throws Exception {
        cluster.deploy("tap", "import reo.lossy; tap(in, out) { lossy(in, out) }");
        Http follower = new Http(cluster.http((cluster.leaderOf("tap", "out") + 1) % 3));
        try (var _ =
                follower.write(Http.rawPost("take", request("tap/out", "'seq': 1, 'count': 3, 'timeoutMs': 600000")))) {
            awaitWaitingTakes("tap", 3);
            put("tap/in", 1, "1");
        }
        awaitWaitingTakes("tap", 0);
        put("tap/in", 2, "2");
        assertThat(post("take", "tap/out", "'seq': 1, 'count': 3, 'timeoutMs': 0")
                        .json()
                        .findValuesAsText("outcome"))
                .containsExactly("completed", "refused", "refused");
    }

    @Test
    void aConnectorIsUsableAtEveryServerOnceDeployedAndAtNoneOnceUndeployed() {
        Object connector = Treo.compileText("fresh", "import reo.fifo; fresh(in, out) { fifo<9>(in, out) }", Map.of());
        byte[] deploy =
                Json.write(Map.of("name", "fresh", "connector", connector)).toByteArray();
        Http http = anyServer();
        assertThat(http.send(http.request("/v1/deploy").POST(BodyPublishers.ofByteArray(deploy)))
                        .join()
                        .field("applied"))
                .isEqualTo("true");
        for (int seq = 1; seq <= 3; seq++) {
            assertThat(put("fresh/in", seq, "0").status()).isEqualTo(200);
        }
        assertThat(put("frseh/in", 1, "0").field("error")).endsWith("did you mean 'fresh'?");
        var bare = anyServer().post("undeploy", "{'name': 'fresh', 'force': true}");
        assertThat(bare.status()).isEqualTo(412);
        assertThat(anyServer()
                        .post("undeploy", "{'name': 'fresh', 'ifVersion': 7}")
                        .status())
                .isEqualTo(400);
        String undeploy = "{'ifVersion': '%s', 'name': 'fresh', 'force': %b, 'id': 'mine'}";
        assertThat(anyServer()
                        .post("undeploy", undeploy.formatted(bare.field("ifVersion"), false))
                        .status())
                .isEqualTo(409);
        assertThat(anyServer()
                        .post("undeploy", undeploy.formatted(bare.field("ifVersion"), true))
                        .status())
                .isEqualTo(412);
        String version = anyServer().post("describe", "{'connector': 'fresh'}").field("ifVersion");
        assertThat(anyServer()
                        .post("undeploy", undeploy.formatted(version, true))
                        .field("dropped"))
                .isEqualTo("3");
        for (int i = 0; i < 3; i++) {
            assertThat(put("fresh/in", 4, "0").status()).isEqualTo(404);
        }
    }

    @Test
    void traceStreamsStepsAsLines() throws Exception {
        deployFifo("seen");
        assertThat(anyServer().post("trace", "{'connector': 'unseen'}").status())
                .isEqualTo(404);
        try (Socket socket = anyServer().write(Http.rawPost("trace", "{'connector': 'seen'}"))) {
            var lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
            assertThat(lines.readLine()).isEqualTo("HTTP/1.1 200 OK");
            String step = put("seen/in", 1, "7").field("step");
            assertThat(lines.lines()
                            .filter(line -> line.startsWith("{"))
                            .findFirst()
                            .orElseThrow())
                    .contains("\"step\":\"" + step + "\"");
        }
    }

    @Test
    void metricsAreNamedForTheProductAndNeverForAClient() throws InterruptedException {
        deployFifo("counted");
        put("counted/in", 1, "0");
        Http leader = new Http(cluster.http(cluster.leaderOf("counted", "in")));
        // Engines are sampled now and then.
        String metrics = leader.get("/metrics").body();
        for (int tries = 0; tries < 600 && !metrics.contains("tidelock_steps_total"); tries++) {
            Thread.sleep(100);
            metrics = leader.get("/metrics").body();
        }
        assertThat(metrics.lines().filter(line -> !line.startsWith("#")))
                .allMatch(line -> line.startsWith("tidelock_"));
        assertThat(metrics)
                .containsPattern("tidelock_operations_total\\{operation=\"put\",outcome=\"completed\"} [1-9]")
                .containsPattern("tidelock_wait_seconds_count\\{operation=\"put\"} [1-9]")
                .contains("tidelock_steps_total")
                .doesNotContain("crane-7");
    }

    @Test
    void aWaitingTakeOutlivesItsLeader() throws Exception {
        deploySync("moved");
        int leader = cluster.leaderOf("moved", "out");
        Http survivor = new Http(cluster.http((leader + 1) % 3));
        CompletableFuture<Answer> take = survivor.postLater("take", request("moved/out", "'seq': 1"));
        awaitWaitingTakes("moved", 1);
        cluster.stop(leader);
        try {
            assertThat(survivor.post("put", request("moved/in", "'seq': 1, 'value': 5"))
                            .status())
                    .isEqualTo(200);
            assertThat(take.join().field("value")).isEqualTo("5");
        } finally {
            cluster.restart(leader);
            cluster.awaitReady();
        }
    }

    @Test
    void aServerThatCannotReachTheCatalogDoesNotDenyAPortThatItMissed() {
        try (var own = ThrowawayCluster.start(3)) {
            own.stop(2);
            own.deploy("missed", "import reo.sync; missed(in, out) { sync(in, out) }");
            own.stop(0);
            own.stop(1);
            own.restart(2);
            Answer answer = new Http(own.http(2)).post("take", request("missed/out", "'seq': 1, 'timeoutMs': 0"));
            assertThat(answer.field("outcome")).isEqualTo("unknown");
        }
    }

    private void awaitWaitingTakes(String connector, int count) throws InterruptedException {
        while (cluster.admin().describe(new Describe(connector)).ends().stream()
                .noneMatch(end -> end.name().equals("out") && end.waiting() == count)) {
            Thread.sleep(10);
        }
    }

    private void deploySync(String name) {
        cluster.deploy(name, "import reo.sync; " + name + "(in, out) { sync(in, out) }");
    }

    private void deployFifo(String name) {
        cluster.deploy(name, "import reo.fifo; " + name + "(in, out) { fifo<8>(in, out) }");
    }

    private Answer put(String port, long seq, String value) {
        return post("put", port, "'seq': " + seq + ", 'value': " + value);
    }

    private Answer take(String port, long seq) {
        return post("take", port, "'seq': " + seq);
    }

    private Answer post(String method, String port, String fields) {
        return anyServer().post(method, request(port, fields));
    }

    private static String request(String port, String fields) {
        return "{'port': '" + port + "', 'client': 'crane-7', " + fields + "}";
    }

    private Http anyServer() {
        return new Http(cluster.http(turn++ % 3));
    }
}
