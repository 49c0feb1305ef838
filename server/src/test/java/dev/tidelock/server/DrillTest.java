package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.net.ServerLoop;
import dev.tidelock.server.admin.AdminApi;
import dev.tidelock.server.api.Network;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DrillTest {
    @AutoClose
    private final ServerLoop loop = ServerLoop.start();

    @Test
    void itsMadeUpItemsReallyFlowUnlessItMustStop() throws IOException {
        StubMember member = StubMember.start("s1");
        try (var network = new Network(loop);
                var admin = new AdminApi(member.admin())) {
            assertThat(new Drill(member.self(), network, admin).run(() -> false))
                    .isGreaterThan(1_000);
            assertThat(new Drill(member.self(), network, admin).run(() -> true)).isZero();
        } finally {
            member.stopServer();
        }
    }
}
