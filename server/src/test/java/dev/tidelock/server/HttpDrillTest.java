package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HttpDrillTest {
    @Test
    @Timeout(120)
    void aServerIsReadyOnlyOnceItHasForwardedRequestsOfItsOwn() throws IOException, InterruptedException {
        var mayBegin = new CompletableFuture<Boolean>();
        var completed = new CompletableFuture<Integer>();
        StubMember member = StubMember.start("s1", (drill, mustStop) -> {
            mayBegin.join();
            completed.complete(drill.run(mustStop));
        });
        try {
            var http = new Http(URI.create(member.self().http()));
            assertThat(http.get("/readyz").status()).isEqualTo(503);
            assertThat(http.get("/readyz").body()).contains("warming up");
            assertThat(http.get("/healthz").status()).isEqualTo(200);

            mayBegin.complete(true);

            assertThat(completed.join()).isGreaterThan(200);
            while (http.get("/readyz").status() != 200) {
                Thread.sleep(10);
            }
        } finally {
            mayBegin.complete(true);
            member.stopServer();
        }
    }
}
