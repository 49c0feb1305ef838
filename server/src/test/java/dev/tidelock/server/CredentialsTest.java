package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.client.ClusterOptions;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Tidelock;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.server.Http.Answer;
import dev.tidelock.server.security.Authority;
import dev.tidelock.server.security.Grants;
import dev.tidelock.server.security.ServerCredentials;
import dev.tidelock.server.security.Token;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of three with TLS and tokens. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(90)
class CredentialsTest {
    private static final Duration HOUR = Duration.ofHours(1);
    private static final Grants CRANES = new Grants(List.of("crane-*"), List.of("orders/*"), List.of(), List.of());
    private static final Grants ORDERS_ADMIN = new Grants(List.of(), List.of(), List.of(), List.of("orders/*"));

    private final Path folder;
    private final Authority authority;
    private final ServerCredentials credentials;
    private final ThrowawayCluster cluster;
    private final HttpClient https;

    CredentialsTest(@TempDir Path folder) throws IOException {
        this.folder = folder;
        var secured = new SecuredCluster(folder, 3);
        authority = secured.authority;
        credentials = secured.credentials;
        cluster = secured.cluster;
        https = secured.https;
        cluster.deploy("orders", "import reo.fifo; orders(in, out) { fifo<10000>(in, out) }");
        cluster.deploy("payroll", "import reo.fifo; payroll(in, out) { fifo<10>(in, out) }");
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void withoutATokenOnlyHealthAndTheConsolesFilesAreServed() {
        var stranger = new Http(https, cluster.http(0), List.of());
        assertThat(Stream.of("/healthz", "/readyz", "/", "/app.js")
                        .map(path -> stranger.get(path).status()))
                .containsOnly(200);
        assertThat(stranger.get("/metrics").status()).isEqualTo(401);
        for (String method :
                "put take done resume forget deploy undeploy status why inspect describe trace drain remove recover"
                        .split(" ", -1)) {
            assertThat(stranger.post(method, "{}").status()).as(method).isEqualTo(401);
        }
        try (var tidelock = Tidelock.connect(options("").withToken(null))) {
            assertThatThrownBy(() -> tidelock.writer("orders/in", "crane-1")).hasMessageContaining("TIDELOCK_TOKEN");
            assertThatThrownBy(() -> tidelock.admin().call("status", "{}")).hasMessageContaining("TIDELOCK_TOKEN");
            assertThatThrownBy(() -> tidelock.admin().trace("orders", _ -> false))
                    .hasMessageContaining("TIDELOCK_TOKEN");
        }
    }

    @Test
    void plainHttpGetsNoAnswer() {
        var plain = new Http(URI.create(cluster.http(0).toString().replace("https", "http")));
        assertThatThrownBy(() -> plain.get("/healthz")).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void theLongestTokenThatIsIssuedWorksOverGrpcAndHttp() {
        String token = authority.issueToken(cranesAndPorts(950), HOUR).text();
        assertThat(token).hasSizeGreaterThan(30_000);
        assertThat(put(as(token), "orders/in", "crane-long-http").status()).isEqualTo(200);
        try (var tidelock = Tidelock.connect(options(token))) {
            assertThat(tidelock.writer("orders/in", "crane-long").put(Payload.json("1")))
                    .isInstanceOf(Outcome.Completed.class);
        }
        assertThatThrownBy(() -> authority.issueToken(cranesAndPorts(1100), HOUR))
                .hasMessageContaining("the limit is 32768");
    }

    @Test
    void aTokenWorksAtEveryServerWithinItsGrants() {
        String token = authority.issueToken(CRANES, HOUR).text();
        for (int server = 0; server < 3; server++) {
            var http = new Http(https, cluster.http(server), List.of("Authorization", "Bearer " + token));
            assertThat(put(http, "orders/in", "crane-http-" + server).status()).isEqualTo(200);
        }
        Http http = as(token);
        assertThat(put(http, "payroll/in", "crane-1").status()).isEqualTo(403);
        assertThat(put(http, "absent/in", "crane-1").status()).isEqualTo(403);
        assertThat(http.post("take", "{'port': 'orders/out', 'client': 'crane-1', 'seq': 1}")
                        .status())
                .isEqualTo(403);
        assertThat(http.post("resume", "{'port': 'orders/out', 'client': 'crane-1'}")
                        .status())
                .isEqualTo(403);
        assertThat(http.post("status", "{}").status()).isEqualTo(403);
        assertThat(http.post("inspect", "{'connector': 'orders'}").status()).isEqualTo(403);
        assertThat(http.post("why", "{'port': 'orders/in'}").status()).isEqualTo(200);
        assertThat(http.get("/metrics").status()).isEqualTo(200);
    }

    @Test
    void nobodyUsesAnothersClientName() {
        String token = authority.issueToken(CRANES, HOUR).text();
        assertThat(put(as(token), "orders/in", "truck-1").status()).isEqualTo(403);
        for (String method : List.of("resume", "forget")) {
            assertThat(as(token)
                            .post(method, "{'port': 'orders/in', 'client': 'truck-1'}")
                            .status())
                    .isEqualTo(403);
        }
        try (var tidelock = Tidelock.connect(options(token))) {
            assertThatThrownBy(() -> tidelock.writer("orders/in", "truck-1")).hasMessageContaining("does not own");
            assertThatThrownBy(() -> tidelock.reader("orders/out", "crane-2")).hasMessageContaining("may not take");
            assertThat(tidelock.writer("orders/in", "crane-2").put(Payload.json("1")))
                    .isInstanceOf(Outcome.Completed.class);
        }
    }

    @Test
    void aConnectorsAdminSeesAndChangesNothingElse() throws IOException {
        Http http = as(authority.issueToken(ORDERS_ADMIN, HOUR).text());
        assertThat(http.post("status", "{}").body()).contains("orders").doesNotContain("payroll");
        assertThat(http.post("inspect", "{'connector': 'orders'}").status()).isEqualTo(200);
        for (String method : List.of("inspect", "describe", "trace", "status")) {
            assertThat(http.post(method, "{'connector': 'payroll'}").status())
                    .as(method)
                    .isEqualTo(403);
        }
        assertThat(http.post("why", "{'port': 'payroll/in'}").status()).isEqualTo(403);
        assertThat(http.post("undeploy", "{'name': 'payroll'}").status()).isEqualTo(403);
        assertThat(http.post("adopt", "{'confirm': true}").status()).isEqualTo(403);
        assertThat(http.post("recover", "{'all': true}").status()).isEqualTo(403);
        assertThat(http.post("drain", "{'server': 's1'}").status()).isEqualTo(403);
        assertThat(as(Files.readString(folder.resolve(Authority.ADMIN_TOKEN)).strip())
                        .post("status", "{}")
                        .body())
                .contains("payroll");
    }

    @Test
    void expiredForeignAlteredAndUnsignedTokensAreRefused(@TempDir Path other) throws IOException {
        String[] weak = authority.issueToken(CRANES, HOUR).text().split("\\.", -1);
        String[] strong = authority.issueToken(Grants.ALL, HOUR).text().split("\\.", -1);
        String unsigned = Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString("{\"alg\":\"none\"}".getBytes(StandardCharsets.UTF_8));
        for (String token : List.of(
                authority.issueToken(Grants.ALL, HOUR.negated()).text(),
                Authority.create(other).issueToken(Grants.ALL, HOUR).text(),
                weak[0] + "." + strong[1] + "." + weak[2],
                unsigned + "." + strong[1] + ".",
                strong[0] + "." + strong[1] + ".AAAA",
                "not a token")) {
            assertThat(as(token).post("status", "{}").status()).as(token).isEqualTo(401);
        }
    }

    @Test
    void aRevokedTokenStopsWorkingEvenOnAnOpenStream() throws Exception {
        Token token = authority.issueToken(CRANES, HOUR);
        try (var tidelock = Tidelock.connect(options(token.text()))) {
            PortWriter writer = tidelock.writer("orders/in", "crane-lost");
            Files.writeString(credentials.revoked(), "\ufeff" + token.id() + " # the lost laptop\r\n");
            assertThatThrownBy(() -> {
                        while (writer.put(Payload.json("1")) instanceof Outcome.Completed) {
                            Thread.sleep(50);
                        }
                        writer.put(Payload.json("1"));
                    })
                    .hasMessageContaining("revoked");
        }
    }

    @Test
    void aWaitingTakeEndsWithItsToken() {
        cluster.deploy("bills", "import reo.fifo; bills(in, out) { fifo<10>(in, out) }");
        Http good = as(authority.issueToken(Grants.ALL, HOUR).text());
        Http brief = as(authority.issueToken(Grants.ALL, Duration.ofSeconds(3)).text());
        String take = "{\"port\": \"bills/out\", \"seq\": 1, \"timeoutMs\": 15000, \"client\": ";
        // On a slow machine the token may have expired before the take arrives.
        assertThat(brief.post("take", take + "\"brief\"}").toString()).contains("the token expired");
        assertThat(put(good, "bills/in", "writer").status()).isEqualTo(200);
        assertThat(good.post("take", take + "\"good\"}").status()).isEqualTo(200);
    }

    @Test
    void noTokenWorksWhileALineRevokesNothingAndOpenSessionsWait() throws Exception {
        Token lost = authority.issueToken(CRANES, HOUR);
        try (var tidelock =
                Tidelock.connect(options(authority.issueToken(CRANES, HOUR).text()))) {
            PortWriter writer = tidelock.writer("orders/in", "crane-patient");
            CompletableFuture<Outcome> put;
            Files.writeString(credentials.revoked(), lost.id().substring(1));
            try {
                Thread.sleep(1_100);
                put = writer.putAsync(Payload.json("1"));
                assertThat(put(as(lost.text()), "orders/in", "crane-thief").status())
                        .isEqualTo(503);
                assertThat(put).isNotDone();
                assertThat(as(lost.text()).get("/readyz").status()).isEqualTo(503);
                awaitCatalogNeeds(needs -> needs.contains("server s2, which accepts no token"));
            } finally {
                Files.writeString(credentials.revoked(), lost.id());
                Thread.sleep(1_100);
            }
            assertThat(put.join()).isInstanceOf(Outcome.Completed.class);
            assertThat(put(as(lost.text()), "orders/in", "crane-thief").status())
                    .isEqualTo(401);
            awaitCatalogNeeds(needs -> !needs.contains("token"));
        }
    }

    private void awaitCatalogNeeds(Predicate<String> wanted) {
        Deadline deadline = Deadline.after(Duration.ofSeconds(30));
        while (!wanted.test(String.valueOf(
                cluster.admin().status(new Status(null)).catalog().waitingFor()))) {
            assertThat(deadline.passed()).as("`status` never showed it").isFalse();
            Waiting.sleep(Duration.ofMillis(20));
        }
    }

    @Test
    void secretsAreTheOwnersAloneAndAnAuthorityIsNeverReplaced() throws IOException {
        for (Path secret :
                List.of(folder.resolve("ca.key"), folder.resolve(Authority.ADMIN_TOKEN), credentials.key())) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
                    .isEqualTo("rw-------");
        }
        assertThatThrownBy(() -> Authority.create(folder)).hasMessageContaining("already");
    }

    @Test
    void unsafeOrUnusableSettingsStopTheStart(@TempDir Path data) {
        String any = "0.0.0.0:7400";
        for (var settings : List.of(
                server(data).listen(any), server(data).http(any), server(data).peer(any))) {
            assertThatThrownBy(() -> TidelockServer.start(settings.build()))
                    .hasMessageContaining("tidelock credentials");
        }
        assertThatThrownBy(() ->
                        TidelockServer.start(server(data).credentials(folder).build()))
                .hasMessageContaining("server.pem");
        ServerConfig.Builder secured = server(data).credentials(credentials.directory());
        assertThatThrownBy(() -> TidelockServer.start(secured.listen(any).build()))
                .hasMessageContaining("advertise");
        assertThatThrownBy(() -> TidelockServer.start(
                        secured.advertisedHost("elsewhere.test").build()))
                .hasMessageContaining("is not for 'elsewhere.test'");
        assertThat(data).isEmptyDirectory();
    }

    private static Grants cranesAndPorts(int count) {
        List<String> ports = Stream.concat(
                        Stream.of("orders/in"), IntStream.range(0, count).mapToObj("manifest-of-%06d/in"::formatted))
                .toList();
        return new Grants(CRANES.clients(), ports, List.of(), List.of());
    }

    private static ServerConfig.Builder server(Path data) {
        return ServerConfig.builder("x", data);
    }

    private static Answer put(Http http, String port, String client) {
        return http.post("put", "{'port': '" + port + "', 'client': '" + client + "', 'seq': 1, 'value': 1}");
    }

    private Http as(String token) {
        return new Http(https, cluster.http(0), List.of("Authorization", "Bearer " + token));
    }

    private ClusterOptions options(String token) {
        return ClusterOptions.fromEnvironment(Map.of(
                "TIDELOCK_CLUSTER", cluster.address(),
                "TIDELOCK_CA", folder.resolve(Authority.CERTIFICATE).toString(),
                "TIDELOCK_TOKEN", token));
    }
}
