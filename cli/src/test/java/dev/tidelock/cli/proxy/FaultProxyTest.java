package dev.tidelock.cli.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.cli.proxy.Network.Link;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FaultProxyTest {
    private static final Link A_TO_B = new Link("a", "b");
    private static final Duration DELAY = Duration.ofMillis(20);

    private final ServerSocket a = listen();
    private final ServerSocket b = listen();
    private volatile Set<Link> blocked = Set.of();
    private final FaultProxy proxy = new FaultProxy(
            0, () -> new Network(Map.of(address(a), "a", address(b), "b"), Map.of(A_TO_B, DELAY), blocked));

    FaultProxyTest() throws IOException {}

    @AfterEach
    void close() throws IOException {
        proxy.close();
        a.close();
        b.close();
    }

    @Test
    void delaysBothDirections() throws IOException {
        try (Socket dialled = connect("a", b);
                Socket accepted = b.accept()) {
            long startNanos = System.nanoTime();
            dialled.getOutputStream().write(1);
            accepted.getOutputStream().write(accepted.getInputStream().read());
            assertThat(dialled.getInputStream().read()).isEqualTo(1);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .isGreaterThan(DELAY.multipliedBy(2).minusMillis(1));
        }
    }

    @Test
    void deliversMoreThanItsWindowInOrderAndThenTheEnd() throws Exception {
        byte[] sent = new byte[40 << 20];
        new Random(1).nextBytes(sent);
        Socket dialled = connect("a", b);
        try (Socket accepted = b.accept()) {
            FutureTask<byte[]> received = new FutureTask<>(accepted.getInputStream()::readAllBytes);
            Thread.startVirtualThread(received);
            try (dialled) {
                dialled.getOutputStream().write(sent);
            }
            assertThat(received.get()).isEqualTo(sent);
        }
    }

    @Test
    void oneWayPartitionHoldsBytesAndTheCloseUntilHealed() throws IOException {
        Socket dialled = connect("a", b);
        try (Socket accepted = b.accept()) {
            block(Set.of(A_TO_B));
            try (dialled) {
                accepted.getOutputStream().write(6);
                assertThat(dialled.getInputStream().read()).isEqualTo(6);
                dialled.getOutputStream().write(7);
            }
            assertSilent(accepted);

            try (Socket reverse = connect("b", a);
                    Socket reverseAccepted = a.accept()) {
                reverse.getOutputStream().write(8);
                assertThat(reverseAccepted.getInputStream().read()).isEqualTo(8);
                reverseAccepted.getOutputStream().write(9);
                assertSilent(reverse);
            }

            block(Set.of());
            assertThat(accepted.getInputStream().readAllBytes()).containsExactly(7);
        }
    }

    @Test
    void dialAcrossAPartitionIsAnsweredOnlyWhenHealed() throws IOException {
        block(Set.of(A_TO_B));
        try (Socket dialled = request("a", b)) {
            assertSilent(dialled);
            block(Set.of());
            assertThat(readAnswer(dialled)).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void connectsOnlyTheClustersOwnServers() throws IOException {
        try (ServerSocket outsider = listen();
                Socket toOutsider = request("a", outsider);
                Socket fromOutsider = request("z", b)) {
            assertThat(readAnswer(toOutsider)).startsWith("HTTP/1.1 403");
            assertThat(readAnswer(fromOutsider)).startsWith("HTTP/1.1 403");
        }
    }

    @Test
    void reportsAServerThatIsDown() throws IOException {
        b.close();
        try (Socket dialled = request("a", b)) {
            assertThat(readAnswer(dialled)).startsWith("HTTP/1.1 502");
        }
    }

    private void block(Set<Link> links) {
        blocked = links;
        proxy.reload();
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(300);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(0);
    }

    private Socket connect(String from, ServerSocket to) throws IOException {
        Socket socket = request(from, to);
        assertThat(readAnswer(socket)).startsWith("HTTP/1.1 200");
        return socket;
    }

    private Socket request(String from, ServerSocket to) throws IOException {
        Socket socket = new Socket(proxy.address().getAddress(), proxy.address().getPort());
        String user = Base64.getEncoder().encodeToString((from + ":").getBytes(UTF_8));
        socket.getOutputStream()
                .write("CONNECT 127.0.0.1:%d HTTP/1.1\r\nProxy-Authorization: Basic %s\r\n\r\n"
                        .formatted(to.getLocalPort(), user)
                        .getBytes(UTF_8));
        return socket;
    }

    private static String readAnswer(Socket socket) throws IOException {
        StringBuilder answer = new StringBuilder();
        while (answer.indexOf("\r\n\r\n") < 0) {
            int next = socket.getInputStream().read();
            assertThat(next).as("the byte after '%s'", answer).isNotNegative();
            answer.append((char) next);
        }
        return answer.toString();
    }

    private static ServerSocket listen() throws IOException {
        return new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    }

    private static InetSocketAddress address(ServerSocket socket) {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), socket.getLocalPort());
    }
}
