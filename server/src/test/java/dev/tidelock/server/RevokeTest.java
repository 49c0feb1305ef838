package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.Move;
import dev.tidelock.server.Http.Answer;
import dev.tidelock.server.security.Grants;
import dev.tidelock.server.security.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds from the moment at which a revocation is answered. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class RevokeTest {
    private final SecuredCluster secured;
    private final Http operator;

    RevokeTest(@TempDir Path folder) throws IOException {
        secured = new SecuredCluster(folder, 3, 2);
        operator = secured.as(secured.issue(Grants.ALL), 0);
        secured.cluster.deploy("news", "import reo.lossy; news(in, out) { lossy(in, out) }");
    }

    @AfterAll
    void stop() {
        secured.cluster.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void noServerLetsTheTokenInAndItsSavedTakeGetsNothingMore(int via) throws InterruptedException {
        Token token = secured.issue(Grants.ALL);
        String take = "{'port': 'news/out', 'client': 'reader-" + via + "', 'seq': 1, 'timeoutMs': %d}";
        CompletableFuture<Answer> waiting = secured.as(token, via).postLater("take", take.formatted(50_000));
        while (operator.post("why", "{'port': 'news/out'}").body().contains("no-take")
                || !operator.post("inspect", "{'connector': 'news'}").body().contains("reader-" + via)) {
            Thread.sleep(50);
        }

        assertThat(revoke(operator, token.id()).json().path("refusing")).hasSize(3);
        assertThat(operator.post("put", "{'port': 'news/in', 'client': 'writer-" + via + "', 'seq': 1, 'value': 1}")
                        .status())
                .isEqualTo(200);

        assertThat(waiting.join().status()).isEqualTo(503);
        assertThat(operator.post("take", take.formatted(0)).field("outcome")).isEqualTo("refused");
        for (int server = 0; server < 3; server++) {
            assertThat(secured.as(token, server).post("status", "{}").status()).isEqualTo(401);
        }
    }

    @Test
    void aLeaderRefusesATokenThatAServerWhichKnowsLessHasLetIn() throws IOException, InterruptedException {
        Token token = secured.issue(Grants.ALL);
        secured.cluster.deploy("queue", "import reo.fifo; queue(in, out) { fifo<9>(in, out) }");
        secured.cluster.admin().move(new Move("queue", "s1", false));
        Files.writeString(secured.credentials.revoked(), token.id());
        while (secured.as(token, 0).get("/metrics").status() != 401
                || secured.as(token, 1).get("/metrics").status() != 401) {
            Thread.sleep(50);
        }

        Answer put = secured.as(token, 2).post("put", "{'port': 'queue/in', 'client': 'c', 'seq': 1, 'value': 1}");

        assertThat(put.body()).contains("revoked");
    }

    @Test
    void onlyTheClustersAdminRevokesAndAWholeTokenIsNotEchoed() {
        Token tenant = secured.issue(new Grants(List.of(), List.of(), List.of(), List.of("news/*")));

        assertThat(revoke(secured.as(tenant, 0), tenant.id()).status()).isEqualTo(403);
        assertThat(revoke(operator, tenant.text()).status()).isEqualTo(400);
        assertThat(revoke(operator, tenant.text()).body())
                .doesNotContainIgnoringCase(tenant.text().substring(0, 20));
        assertThat(operator.post("revoke", "{}").status()).isEqualTo(400);
        assertThat(operator.post("dismiss", "{}").status()).isEqualTo(400);
    }

    private static Answer revoke(Http caller, String id) {
        return caller.post("revoke", "{'jti': '" + id + "'}");
    }
}
