package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Undeploy;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Settings;
import dev.tidelock.server.Http.Answer;
import dev.tidelock.server.admin.AdminApi;
import dev.tidelock.server.security.Grants;
import dev.tidelock.treo.Treo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A token sees only what its grants cover. Whatever belongs to others has "secret" in its name. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class TenantsTest {
    private static final List<String> NONE = List.of();

    private final SecuredCluster secured;
    private final Http operator;
    private final Http service;
    private final Http tenant;

    TenantsTest(@TempDir Path folder) throws IOException, InterruptedException {
        secured = new SecuredCluster(folder, 1);
        operator = as(Grants.ALL);
        service = as(new Grants(List.of("msc-*", "tmp-*", "cli-*"), List.of("shared/in"), List.of("shared/msc"), NONE));
        tenant = as(new Grants(NONE, NONE, NONE, List.of("own/*")));
        Connector shared = Treo.compileText(
                "shared",
                "import reo.fifo; shared(in, msc, secret) { fifo<9>(in, msc) fifo<2>(in, secret) }",
                Map.of());
        secured.cluster
                .admin()
                .deploy(new Deploy(
                        "shared",
                        shared,
                        List.of(),
                        Settings.DEFAULT.withHistory(new Recording(3_600_000, null)),
                        false,
                        true));
        secured.cluster.deploy("own", "import reo.fifo; own(in, out) { fifo<9>(in, out) }");
        secured.cluster.deploy("own_secret", "import reo.fifo; own_secret(in, secret) { fifo<1>(in, secret) }");
        put("own/in", "secret-writer", 1);
        put("own_secret/in", "secret-writer", 1);
        put("shared/in", "secret-writer", 1);
        put("shared/in", "cli-secret", 1);
        put("shared/in", "tmp-secret", 2);
        put("shared/in", "secret-early", 2);
        put("shared/in", "msc-early", 2);
        await(
                () -> operator.post("why", "{'port': 'shared/in'}"),
                "in->secret is full",
                "secret-early",
                "tmp-secret",
                "msc-early");
        await(() -> operator.get("/metrics"), "connector=\"own_secret\"", "connector=\"own\"");
        await(() -> operator.post("top", "{}"), "in->secret");
    }

    @AfterAll
    void stop() {
        secured.cluster.close();
    }

    @Test
    void noAdminCallShowsAServiceWhatIsAnothers() {
        for (String method : methods()) {
            for (String request : List.of("{}", "{'port': 'shared/in'}", "{'port': 'shared/msc'}")) {
                assertThat(service.post(method, request).body()).as(method).doesNotContain("secret", "->");
            }
            assertRefused(service, method, requestsAbout("own_secret"));
            if (!method.equals("history")) {
                assertRefused(service, method, List.of("{'connector': 'shared'}", "{'name': 'shared'}"));
            }
        }
        assertThat(operator.post("history", "{'connector': 'shared'}").body()).contains("secret-writer", "cli-secret");
        assertThat(service.post("history", "{'connector': 'shared'}").body().strip())
                .isEqualTo("{\"steps\":[],\"next\":null}");
    }

    @Test
    void noAdminCallShowsATenantAnothersConnector() {
        for (String method : methods()) {
            assertRefused(tenant, method, requestsAbout("own_secret"));
            assertRefused(tenant, method, requestsAbout("absent"));
            if (!method.equals("trace")) {
                for (String request :
                        List.of("{}", "{'connector': 'own'}", "{'port': 'own/in'}", "{'port': 'own/x'}")) {
                    assertThat(tenant.post(method, request).body()).as(method).doesNotContain("own_secret", "shared");
                }
            }
        }
        assertThat(tenant.post("top", "{}")
                        .json()
                        .at("/servers/0/bufferedItems")
                        .isNumber())
                .isFalse();
    }

    @Test
    void aServiceIsToldOfItsOwnPortsAndClientsAndThatThereIsMore() {
        Answer why = service.post("why", "{'port': 'shared/in'}");

        assertThat(why.body()).contains("client msc-early at shared/in");
        assertThat(why.json().path("causes").findValuesAsText("kind")).contains("hidden");
    }

    @Test
    void aThrowawayNameIsOnlyForTheServiceThatUsedIt() {
        secured.cluster.deploy("box", "import reo.fifo; box(in, out) { fifo<4>(in, out) }");
        Function<String, Http> firm =
                name -> as(new Grants(List.of(name + "-*", "tmp-*"), NONE, List.of("box/out"), NONE));
        String take = "{'port': 'box/out', 'client': 'tmp-1', 'seq': 1}";
        String peek = "{'port': 'box/out', 'client': 'tmp-1', 'peek': true}";
        operator.post("put", "{'port': 'box/in', 'client': 'c', 'seq': 1, 'value': 'secret'}");
        assertThat(firm.apply("a").post("take", take).body()).contains("secret");

        assertThat(firm.apply("b").post("resume", peek).status()).isEqualTo(403);
        assertThat(firm.apply("b").post("take", take).status()).isEqualTo(403);
        assertThat(operator.post("resume", peek).body()).contains("secret");
        assertThat(firm.apply("a").post("resume", peek).body()).contains("secret");

        secured.cluster.admin().undeploy(new Undeploy("box", true));
        assertThat(firm.apply("b").post("take", take).body()).doesNotContain("secret");
        assertThat(firm.apply("a").post("take", take).body()).contains("secret");
    }

    @Test
    void aServiceSeesItsStepsAtAPortThatIsGone() {
        Settings recorded = Settings.DEFAULT.withHistory(new Recording(3_600_000, null));
        Consumer<String> deploy = port -> secured.cluster
                .admin()
                .deploy(new Deploy(
                        "gate",
                        Treo.compileText(
                                "gate",
                                "import reo.fifo; gate(%s, out) { fifo<9>(%<s, out) }".formatted(port),
                                Map.of()),
                        List.of(),
                        recorded,
                        false,
                        true));
        Http writer = as(new Grants(List.of("w"), List.of("gate/*"), NONE, NONE));
        deploy.accept("old");
        writer.post("put", "{'port': 'gate/old', 'client': 'w', 'seq': 1, 'value': 1}");
        deploy.accept("other");

        assertThat(writer.post("history", "{'connector': 'gate'}").body()).contains("gate/old");
    }

    @Test
    void aRefusedPutIsNotShownTheStoredItemThatItMet() throws InterruptedException {
        secured.cluster.deploy(
                "lookup",
                "import reo.fifo; import reo.binop; lookup(in, keys, out) { fifo<4>(keys, x) binop<\"b[a]\">(x, in, out) }");
        operator.post("put", "{'port': 'lookup/keys', 'client': 'c', 'seq': 1, 'value': 'secret'}");
        var _ = operator.postLater("take", "{'port': 'lookup/out', 'client': 'c', 'seq': 1, 'timeoutMs': 600000}");
        Http writer = as(new Grants(List.of("w"), List.of("lookup/in"), NONE, NONE));

        Answer put = writer.post("put", "{'port': 'lookup/in', 'client': 'w', 'seq': 1, 'value': {'x': 1}}");

        assertThat(put.field("reason")).contains("`b[a]` failed").doesNotContain("secret");
        assertThat(writer.post("why", "{'port': 'lookup/in'}").body()).doesNotContain("secret");
        await(() -> operator.post("why", "{'port': 'lookup/in'}"), "failed: secret");
    }

    @Test
    void metricsNameOnlyTheConnectorsThatATokenMonitorsOrAdministers() {
        Http scraper = as(new Grants(NONE, NONE, NONE, NONE, List.of("*")));

        assertThat(service.get("/metrics").body()).contains("tidelock_ready").doesNotContain("connector=");
        assertThat(tenant.get("/metrics").body()).contains("connector=\"own\"").doesNotContain("secret", "\"shared\"");
        assertThat(scraper.get("/metrics").body()).contains("connector=\"own_secret\"");
        methods().forEach(method -> assertRefused(scraper, method, requestsAbout("own")));
    }

    @Test
    void aMistakenNameSuggestsNothingThatIsAnothers() {
        Http guesser = as(new Grants(List.of("*"), List.of("own_secre/in"), List.of("shared/secre"), NONE));

        for (Answer answer : List.of(
                guesser.post("put", "{'port': 'own_secre/in', 'client': 'c', 'seq': 1, 'value': 1}"),
                guesser.post("take", "{'port': 'shared/secre', 'client': 'c', 'seq': 1}"),
                guesser.post("why", "{'port': 'shared/secre'}"),
                guesser.post("why", "{'port': 'own_secre/in'}"))) {
            assertThat(answer.status()).isEqualTo(404);
            assertThat(answer.body()).doesNotContain("secret");
        }
    }

    private List<String> methods() {
        try (var api = new AdminApi(secured.cluster.admin())) {
            List<String> methods = new ArrayList<>(api.methods());
            methods.add("trace");
            return methods;
        }
    }

    private static List<String> requestsAbout(String connector) {
        return List.of(
                "{'connector': '" + connector + "'}",
                "{'name': '" + connector + "'}",
                "{'port': '" + connector + "/in'}");
    }

    /** A request that does not suit the method is malformed. No other answer may tell whether its subject exists. */
    private static void assertRefused(Http caller, String method, List<String> requests) {
        for (String request : requests) {
            assertThat(caller.post(method, request).status())
                    .as(method + request)
                    .isIn(400, 403);
        }
    }

    /** One that comes before its predecessor waits. */
    private void put(String port, String client, int seq) {
        var _ = operator.postLater(
                "put",
                "{'port': '%s', 'client': '%s', 'seq': %d, 'value': 1, 'timeoutMs': 600000}"
                        .formatted(port, client, seq));
    }

    private static void await(Supplier<Answer> ask, String... texts) throws InterruptedException {
        for (int tries = 0;
                tries < 600 && !List.of(texts).stream().allMatch(ask.get().body()::contains);
                tries++) {
            Thread.sleep(100);
        }
        assertThat(ask.get().body()).contains(texts);
    }

    private Http as(Grants grants) {
        return secured.as(secured.issue(grants), 0);
    }
}
