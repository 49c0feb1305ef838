package dev.tidelock.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import dev.tidelock.client.proto.Open;
import io.grpc.CallOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a stream that its client ends withdraws requests. These also pin down how gRPC reports each ending. */
class StreamEndingsTest {
    private final StubMember member = StubMember.start("s1");
    private final StubShard shard = member.shard;

    @AutoClose
    private final ServerSocket relay = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

    @AutoClose
    private final Socket toServer = new Socket();

    private volatile boolean silent;

    StreamEndingsTest() throws IOException {}

    @AfterEach
    void stop() {
        member.stopServer();
    }

    @ParameterizedTest
    @CsvSource({"false, close", "true, detach"})
    void aCancelWithdrawsUnlessTheClientReconnects(boolean reconnects, String ending) throws Exception {
        try (RawStream stream = open(reconnects, CallOptions.DEFAULT)) {
            stream.cancel();
            assertThat(shard.next()).isEqualTo(ending);
        }
    }

    @ParameterizedTest
    @CsvSource({"false, close", "true, detach"})
    void soDoesAHalfClose(boolean reconnects, String ending) throws Exception {
        try (RawStream stream = open(reconnects, CallOptions.DEFAULT)) {
            stream.halfClose();
            assertThat(shard.next()).isEqualTo(ending);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theDeathOfTheClientsProcessWithdraws(boolean withUnreadData) throws Exception {
        try (var _ = open(true, CallOptions.DEFAULT)) {
            toServer.setSoLinger(withUnreadData, 0);
            toServer.close();
            assertThat(shard.next()).isEqualTo("close");
        }
    }

    @Test
    void theClientsDeadlineWithdraws() throws Exception {
        try (var _ = open(false, CallOptions.DEFAULT.withDeadlineAfter(4, TimeUnit.SECONDS))) {
            silent = true;
            assertThat(shard.next()).isEqualTo("close");
        }
    }

    @Test
    void aSilentConnectionWithdrawsNothing() throws Exception {
        try (var _ = open(false, CallOptions.DEFAULT)) {
            silent = true;
            assertThat(shard.heard.poll(1, TimeUnit.MINUTES)).isEqualTo("detach");
        }
    }

    @Test
    void aServerThatStopsWithdrawsNothing() throws Exception {
        try (var _ = open(false, CallOptions.DEFAULT)) {
            member.stopServer();
            assertThat(shard.next()).isEqualTo("detach");
        }
    }

    private RawStream open(boolean reconnects, CallOptions options) throws IOException, InterruptedException {
        HostAndPort server = HostAndPort.fromString(member.self().address());
        toServer.connect(new InetSocketAddress(server.getHost(), server.getPort()));
        var stream = new RawStream(
                HostAndPort.fromParts(relay.getInetAddress().getHostAddress(), relay.getLocalPort())
                        .toString(),
                Open.newBuilder()
                        .setPort("orders/out")
                        .setClient("c")
                        .setProtocol(1)
                        .setReconnects(reconnects),
                options);
        Socket toClient = relay.accept();
        Thread.startVirtualThread(() -> copy(toClient, toServer));
        Thread.startVirtualThread(() -> copy(toServer, toClient));
        assertThat(shard.next()).isEqualTo("open orders/out c");
        return stream;
    }

    private void copy(Socket from, Socket to) {
        byte[] bytes = new byte[4096];
        try (from) {
            for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
                if (!silent) {
                    to.getOutputStream().write(bytes, 0, count);
                }
            }
        } catch (IOException closed) {
            // The test has ended the connection.
        }
    }
}
