package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.engine.Limits;
import dev.tidelock.server.Http.Answer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How HTTP requests are read, and which are turned down before they reach a shard. */
class HttpRequestsTest {
    private static final String PUT = "{'port': 'orders/in', 'client': 'c', 'seq': 1, 'value': %s}";

    private final StubMember member = StubMember.start("s1");
    private final Http http = new Http(URI.create(member.self().http()));

    HttpRequestsTest() throws IOException {}

    @AfterEach
    void stop() {
        member.stopServer();
    }

    @Test
    void aValueIsCutOutExactlyWhereverItStands() throws Exception {
        for (String value : new String[] {
            "1.10", "-0", "1E+400", "null", "true", "\"\"", "\"é\\u00e9\\n😀\"", "[ ]", "{ \"a\" : [1,\r\n2] ,\"a\":0 }"
        }) {
            for (String body : new String[] {
                PUT, "{'value':%s,'port':'orders/in','client':'c','seq':1}", PUT.replace("%s", "\n %s \n")
            }) {
                var answer = http.postLater("put", body.formatted(value));
                member.shard.next();
                assertThat(member.shard.next()).isEqualTo("put 1 " + value);
                member.shard.answer(caller -> caller.refused(1, "timeout"));
                assertThat(answer.join().status()).isEqualTo(409);
                member.shard.next();
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            put     | ``                                                         | 400 | must be a JSON object
            put     | {'port': 'orders/in'                                       | 400 | not JSON
            put     | {'port': 'orders/in', 'client': 'c', 'seq': 1}             | 400 | 'value' is missing
            put     | {'port': 'orders/in', 'client': 'c', 'seq': 1, 'value': x} | 400 | line 1, column
            take    | {'port': 'orders/out', 'client': 'c'}                      | 400 | 'seq' is missing
            take    | {'port': 'orders/out', 'client': 'c', 'seq': 0}            | 400 | from 1 to
            take    | {'port': 'orders/out', 'client': 'c', 'seq': 1.5}          | 400 | whole number
            take    | {'port': 'orders/out', 'client': 7, 'seq': 1}              | 400 | must be a string
            take    | {'port': 'orders/out', 'seq': 1, 'seq': 2}                 | 400 | given twice
            take    | {'port': 'orders/out', 'timeout': 5}                       | 400 | did you mean 'timeoutMs'?
            take    | {'port': 'orders/uot', 'client': 'c', 'seq': 1}            | 404 | did you mean 'out'?
            take    | {'port': 'nowhere/out', 'client': 'c', 'seq': 1}           | 404 | no connector named 'nowhere'
            stauts  | {}                                                         | 404 | did you mean '/v1/status'?
            why     | {}                                                         | 400 | 'port' is missing
            why     | null                                                       | 400 | must be a JSON object
            inspect | {'conector': 'orders'}                                     | 400 | did you mean 'connector'?
            inspect | {'connector': 'orders', 'limit': []}                       | 400 | 'limit' has the wrong form
            inspect | {'connector': 'orders', 'limit': '5'}                      | 400 | 'limit' has the wrong form
            inspect | {'connector': 7}                                           | 400 | must be a string
            inspect | {'connector': 'a\\ud83d'}                                  | 400 | surrogate
            undeploy| {'name': 'orders', 'force': 2}                             | 400 | 'force' has the wrong form
            undeploy| {'name': 'orders', 'force': 'true'}                        | 400 | 'force' has the wrong form
            undeploy| {'name': 'orders', 'force': false, 'force': true}          | 400 | Duplicate
            recover | {'server': 's1', 'confirm': true}                          | 400 | 'shard'
            recover | {'server': 's1', 'shard': null}                            | 400 | 'shard'
            recover | {'server': 's1', 'shard': 1.9}                             | 400 | 'shard' has the wrong form
            """)
    void badRequestsAreExplained(String method, String body, int status, String message) {
        Answer answer = http.post(method, body);
        assertThat(answer.field("error")).contains(message);
        assertThat(answer.status()).isEqualTo(status);
        assertThat(member.shard.heard).isEmpty();
    }

    @Test
    void aValueThatIsNotUtf8IsRefused() {
        byte[] latin = PUT.formatted("'é'").replace('\'', '"').getBytes(StandardCharsets.ISO_8859_1);
        Answer answer = http.send(http.request("/v1/put").POST(BodyPublishers.ofByteArray(latin)))
                .join();
        assertThat(answer.field("error")).contains("UTF-8");
    }

    @ParameterizedTest
    @ValueSource(ints = {Limits.VALUE_BYTES, 4 * Limits.VALUE_BYTES})
    void aValueOverTheLimitIsRefusedWithOrWithoutALength(int length) {
        String body = PUT.formatted("'" + "x".repeat(length) + "'").replace('\'', '"');
        assertThat(http.post("put", body).status()).isEqualTo(413);
        var chunked =
                BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body.getBytes(StandardCharsets.UTF_8)));
        assertThat(http.send(http.request("/v1/put").POST(chunked)).join().status())
                .isEqualTo(413);
        assertThat(http.get("/healthz").status()).isEqualTo(200);
    }

    @Test
    void aWrongMethodIsToldTheRightOnes() throws IOException {
        assertThat(http.converse("DELETE /v1/status HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
                        .lines())
                .contains("HTTP/1.1 405 Method Not Allowed", "allow: GET, POST");
    }

    @Test
    void aTargetMayBeAWholeUrl() throws IOException {
        assertThat(http.converse(
                        "GET http://localhost/healthz?a=b HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"))
                .startsWith("HTTP/1.1 200 OK")
                .contains("\"healthy\"");
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws IOException {
        String waits = Http.rawPost("put", PUT.formatted("1, 'timeoutMs': 0"));
        String health = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n";
        String last = "GET /v1/put HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
        assertThat(http.converse(waits + health.repeat(100) + last).lines().filter(line -> line.startsWith("HTTP/")))
                .hasSize(102)
                .startsWith("HTTP/1.1 503 Service Unavailable", "HTTP/1.1 200 OK")
                .endsWith("HTTP/1.1 405 Method Not Allowed");
    }

    @Test
    void whatIsNotHttpIsRefusedAndHungUpOn() throws IOException {
        assertThat(http.converse("hello\r\n\r\n")).startsWith("HTTP/1.1 400");
    }

    @Test
    void aPageFromAnotherOriginCannotDriveTheServer() {
        String own = member.self().http();
        for (String origin :
                new String[] {"http://example.test", "null", "http://127.0.0.1:1", own + ".example.test"}) {
            Http page = http.with("Origin", origin, "Content-Type", "application/json");
            assertThat(page.post("put", PUT.formatted(1)).status()).isEqualTo(403);
        }
        assertThat(http.with("Origin", own, "Content-Type", "text/plain")
                        .post("put", "{}")
                        .status())
                .isEqualTo(403);
        assertThat(http.with("Origin", own, "Content-Type", "application/json")
                        .post("put", "{}")
                        .status())
                .isEqualTo(400);
        assertThat(member.shard.heard).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "example.test:7401, 403",
        "127.0.0.1.example.test, 403",
        "localhost.example.test, 403",
        "0.0.0.0:7401, 403",
        "localhost:7401, 200",
        "[::1]:7401, 200",
        "127.0.0.1, 200"
    })
    void aReboundNameIsRefused(String host, int status) throws IOException {
        assertThat(http.converse("GET /metrics HTTP/1.1\r\nHost: " + host + "\r\nConnection: close\r\n\r\n"))
                .startsWith("HTTP/1.1 " + status);
    }

    @Test
    void readinessFollowsTheMemberAndHealthDoesNot() {
        assertThat(http.get("/readyz").status()).isEqualTo(200);
        member.catalogAnswers = false;
        assertThat(http.get("/readyz").status()).isEqualTo(503);
        assertThat(http.get("/healthz").status()).isEqualTo(200);
        assertThat(http.get("/metrics").body()).contains("tidelock_ready 0");
    }
}
