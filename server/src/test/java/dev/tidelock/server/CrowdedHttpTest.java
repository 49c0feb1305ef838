package dev.tidelock.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.net.ServerLoop;
import dev.tidelock.server.admin.AdminApi;
import dev.tidelock.server.api.HealthCheck;
import dev.tidelock.server.api.Network;
import dev.tidelock.server.http.HttpServer;
import dev.tidelock.server.http.Routes;
import dev.tidelock.server.metrics.Metrics;
import dev.tidelock.server.ports.Forwarder;
import dev.tidelock.server.ports.Ports;
import dev.tidelock.server.security.Authenticator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CrowdedHttpTest {
    private static final String WHOLE = "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n";
    private static final String HALF = "POST /v1/status HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n";

    @AutoClose
    private final ServerLoop loop = ServerLoop.start();

    @Test
    void aRequestThatStallsBehindAnAnsweredOneMakesWay() throws IOException {
        StubMember member = StubMember.start("s1");
        try (var network = new Network(loop);
                var admin = new AdminApi(member.admin());
                var server = listen(member, network, admin);
                var client = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
            client.setSoTimeout(30_000);
            client.getOutputStream().write((WHOLE + HALF).getBytes(US_ASCII));
            assertThat(client.getInputStream().readNBytes(12))
                    .asString(US_ASCII)
                    .endsWith("200");
            // The thread that wrote the answer has yet to note that.
            network.threads().forEach(thread -> thread.submit(() -> {}).syncUninterruptibly());

            var rival = network.connections().newClaim();
            var _ = network.connections().tryHold(rival, Long.MAX_VALUE / 16);
            rival.release();

            assertThat(client.getInputStream().readAllBytes())
                    .asString(US_ASCII)
                    .contains("healthy");
        } finally {
            member.stopServer();
        }
    }

    private static HttpServer listen(StubMember member, Network network, AdminApi admin) throws IOException {
        var metrics = new Metrics(member::readings, () -> true);
        Forwarder forwarder = Forwarder.toItself(new Ports(member, metrics), network);
        var routes = new Routes(
                "localhost",
                Authenticator.OPEN,
                forwarder,
                admin,
                metrics,
                new HealthCheck(network.loop(), member::health));
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return HttpServer.start(address, null, network, routes, admin, metrics);
    }
}
