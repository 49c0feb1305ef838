package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StuckLoopTest {
    @Test
    void everyHealthCheckFailsWhileTheLoopStandsStill() throws IOException, InterruptedException {
        StubMember member = StubMember.start("s1");
        var http = new Http(URI.create(member.self().http()));
        ManagedChannel grpc = Grpc.newChannelBuilder(member.self().address(), InsecureChannelCredentials.create())
                .build();
        var stuck = new CountDownLatch(1);
        var mended = new CountDownLatch(1);
        try {
            assumeTrue(member.loop.join().hasSpareCores(), "on fewer cores the loop itself answers, or does not");
            member.loop.join().execute(() -> {
                stuck.countDown();
                Uninterruptibles.awaitUninterruptibly(mended);
            });
            stuck.await();

            assertThat(checks(http, grpc)).containsExactly(503, 503, ServingStatus.NOT_SERVING);
            assertThat(http.get("/metrics").body()).contains("tidelock_ready 0");

            mended.countDown();
            while (!checks(http, grpc).equals(List.of(200, 200, ServingStatus.SERVING))) {
                Thread.sleep(20);
            }
        } finally {
            mended.countDown();
            grpc.shutdownNow();
            member.stopServer();
        }
    }

    private static List<Object> checks(Http http, ManagedChannel grpc) {
        return List.of(
                http.get("/healthz").status(),
                http.get("/readyz").status(),
                HealthGrpc.newBlockingStub(grpc)
                        .check(HealthCheckRequest.getDefaultInstance())
                        .getStatus());
    }
}
