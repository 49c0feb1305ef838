package dev.tidelock.net;

import static dev.tidelock.net.Await.PATIENCE;
import static dev.tidelock.net.Await.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssertAlternative;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransportTest {
    @AutoClose
    private final ServerLoop loop = ServerLoop.start();

    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final int ECHO = 0;
    private static final int ECHOED = 9;
    private static final byte[] PING = {1, 2, 3};

    private final List<Transport> started = new ArrayList<>();

    private final Queue<Ping> pings = new ConcurrentLinkedQueue<>();

    private record Ping(Transport from, String to, CompletableFuture<byte[]> echo) {}

    @TempDir
    Path folder;

    @AfterEach
    void closeAll() {
        started.forEach(Transport::close);
    }

    private Transport start(String id) throws IOException {
        return start(new TransportOptions("harbour", id, ANY_PORT));
    }

    private Transport start(String id, TransportOptions.@Nullable Tls tls, @Nullable TestProxy proxy)
            throws IOException {
        Transport transport = start(new TransportOptions(
                "harbour", id, ANY_PORT, null, tls, proxy == null ? null : proxy.address(), Levels.ONLY_FIRST));
        if (proxy != null) {
            proxy.name(transport.address(), id);
        }
        return transport;
    }

    private Transport start(TransportOptions options) throws IOException {
        Transport transport = Transport.start(loop, options);
        transport.onMessage(ECHO, (from, message) -> transport.send(from, ECHOED, message));
        transport.onMessage(ECHOED, (from, message) -> echoes(transport, from).forEach(echo -> echo.complete(message)));
        transport.onPeerLost(peer -> echoes(transport, peer)
                .forEach(echo -> echo.completeExceptionally(new IOException(transport.whyLost(peer)))));
        started.forEach(earlier -> earlier.setAddress(options.serverId(), transport.address()));
        started.add(transport);
        return transport;
    }

    private Stream<CompletableFuture<byte[]>> echoes(Transport from, String to) {
        return pings.stream()
                .filter(ping -> ping.from().equals(from) && ping.to().equals(to))
                .map(Ping::echo);
    }

    /** Fails if the connection is lost first. */
    private CompletableFuture<byte[]> ping(Transport from, String to) {
        var ping = new Ping(from, to, new CompletableFuture<>());
        loop.execute(() -> {
            pings.add(ping);
            from.send(to, ECHO, PING);
        });
        return ping.echo();
    }

    private void assertAnswers(Transport from, String to) {
        eventually(() -> assertThat(ping(from, to)).succeedsWithin(PATIENCE).isEqualTo(PING));
    }

    private static ThrowableAssertAlternative<?> failureOf(CompletableFuture<?> future) {
        return assertThat(future).failsWithin(PATIENCE).withThrowableThat().havingCause();
    }

    @Test
    void aSecondServerWithAnIdIsIgnoredUntilTheFirstIsGone() throws IOException {
        Transport first = start("b");
        Transport second = start("b");
        Transport a = start("a");
        List<Byte> senders = new CopyOnWriteArrayList<>();
        List<String> lostByFirst = new CopyOnWriteArrayList<>();
        List<String> lostBySecond = new CopyOnWriteArrayList<>();
        a.onMessage(1, (_, message) -> senders.add(message[0]));
        first.onPeerLost(lostByFirst::add);
        second.onPeerLost(lostBySecond::add);
        assertAnswers(first, "a");

        eventually(() -> {
            first.send("a", 1, new byte[] {1});
            second.send("a", 1, new byte[] {2});
            assertThat(lostBySecond).hasSizeGreaterThan(2);
        });
        assertThat(senders).containsOnly((byte) 1);
        assertThat(lostByFirst).isEmpty();

        first.close();
        assertAnswers(second, "a");
    }

    @Test
    void oneCycleReadsAllThatHasGatheredInASocket() throws IOException {
        Transport a = start("a");
        Transport b = start("b");
        int messages = 40;

        eventually(() -> {
            // Small messages shrink the size of a read to less than half of the burst.
            IntStream.range(0, 20).forEach(_ -> assertAnswers(a, "b"));
            var received = new AtomicInteger();
            var inFirstCycle = new CompletableFuture<Integer>();
            b.onMessage(1, (_, _) -> {
                received.incrementAndGet();
                loop.execute(() -> inFirstCycle.complete(received.get()));
            });
            loop.execute(() -> IntStream.range(0, messages).forEach(_ -> a.send("b", 1, new byte[1000])));

            assertThat(inFirstCycle).succeedsWithin(PATIENCE).isEqualTo(messages);
        });
    }

    @Test
    void messagesOfEverySizeArriveWholeAndInOrder() throws IOException {
        Transport a = start("a");
        List<byte[]> received = new CopyOnWriteArrayList<>();
        start("b").onMessage(1, (_, message) -> received.add(message));
        var random = new Random(1);
        List<byte[]> sent = IntStream.range(0, 2000)
                .mapToObj(i -> new byte[i % 5 == 0 ? 0 : random.nextInt(1 << random.nextInt(19))])
                .toList();
        for (byte[] message : sent) {
            random.nextBytes(message);
            a.send("b", 1, message);
        }
        eventually(() -> assertThat(received.size()).isEqualTo(sent.size()));
        assertThat(received.toArray()).isEqualTo(sent.toArray());
    }

    @Test
    void aMessageSentAtOnceKeepsItsPlaceAmongOthers() throws IOException {
        Transport a = start("a");
        Transport b = start("b");
        List<Byte> received = new CopyOnWriteArrayList<>();
        a.onMessage(1, (_, message) -> received.add(message[0]));
        b.onMessage(1, (from, message) -> {
            b.send(from, 1, new byte[] {1});
            b.send(from, 1, message);
        });
        assertAnswers(a, "b");

        a.send("b", 1, new byte[] {2});
        a.send("b", 1, new byte[] {3});

        eventually(() -> assertThat(received).containsExactly((byte) 1, (byte) 2, (byte) 1, (byte) 3));
    }

    @Test
    void aSmallMessageOvertakesAHugeOneOnAnotherChannel() throws IOException {
        Transport a = start("a");
        Transport b = start("b");
        List<Integer> sizes = new CopyOnWriteArrayList<>();
        b.onMessage(1, (_, message) -> sizes.add(message.length));
        b.onMessage(2, (_, message) -> sizes.add(message.length));
        a.send("b", 1, new byte[64 << 20]);
        a.send("b", 2, PING);
        eventually(() -> assertThat(sizes).containsExactly(PING.length, 64 << 20));
        assertThatThrownBy(() -> a.send("b", 1, new byte[Transport.MAX_MESSAGE_BYTES + 1]))
                .hasMessageContaining("over the limit");
    }

    @Test
    void aServerReachesItselfButNotOneWithoutAnAddress() throws IOException {
        Transport a = start("a");
        assertAnswers(a, "a");
        failureOf(ping(a, "nobody")).withMessageContaining("its address is not known");
    }

    @Test
    void aSeedIsIdentifiedUnlessItBelongsToAnotherCluster() throws IOException {
        Transport seed = start("seed");
        Transport joiner = start(new TransportOptions("", "joiner", ANY_PORT));
        assertThat(joiner.identify(seed.address(), PATIENCE))
                .succeedsWithin(PATIENCE)
                .isEqualTo("seed");
        assertAnswers(joiner, "seed");
        joiner.setClusterId("airport");
        failureOf(joiner.identify(seed.address(), PATIENCE)).withMessageContaining("belongs to cluster harbour");
        failureOf(joiner.identify("no-port", PATIENCE)).withMessageContaining("HOST:PORT");
    }

    @Test
    void onlyAPortThatIsOpenAndSilentIsTakenForAProcessThatStandsStill() throws IOException {
        Transport asker = start("asker");
        Transport stranger = start(new TransportOptions("airport", "stranger", ANY_PORT));
        assertThat(asker.isListening(stranger.address(), PATIENCE).join()).isFalse();

        try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String address = HostAndPort.fromParts(silent.getInetAddress().getHostAddress(), silent.getLocalPort())
                    .toString();
            Await.eventually(() -> assertThat(
                            asker.isListening(address, Duration.ofMillis(300)).join())
                    .isTrue());
        }
    }

    @Test
    void serversThatMetWithNoClusterPartOnceTheyHaveJoinedDifferentOnes() throws IOException {
        Transport a = start(new TransportOptions("", "a", ANY_PORT));
        Transport b = start(new TransportOptions("", "b", ANY_PORT));
        a.setAddress("b", b.address());
        assertAnswers(a, "b");
        a.setClusterId("harbour");
        assertAnswers(a, "b");
        b.setClusterId("airport");
        failureOf(ping(a, "b"));
    }

    @Test
    void anotherServerAtAnAddressGetsNothing() throws IOException {
        Transport a = start("a");
        a.setAddress("b", start("c").address());
        failureOf(ping(a, "b")).withMessageContaining("server c answers at its address");
    }

    @Test
    void aClosedPeerIsReportedAndFoundAgainAtItsNewAddress() throws IOException {
        Transport a = start("a");
        Transport b = start("b");
        List<String> lost = new CopyOnWriteArrayList<>();
        a.onPeerLost(lost::add);
        assertAnswers(a, "b");
        b.close();
        eventually(() -> assertThat(lost).containsExactly("b"));
        assertThat(a.suspectedFromNanos("b")).isLessThan(loop.nowNanos());
        failureOf(ping(a, "b")).withMessageContaining("refused");
        start("b");
        assertAnswers(a, "b");
    }

    @Test
    void aSilentConnectionIsGivenUpAndDialledAgain() throws IOException {
        try (var proxy = new TestProxy(Duration.ZERO)) {
            Transport a = start("a", null, proxy);
            start("b", null, proxy);
            assertAnswers(a, "b");
            proxy.isolate("b");
            failureOf(ping(a, "b")).withMessageContaining("fell silent");
            proxy.heal();
            assertAnswers(a, "b");
        }
    }

    @Test
    void aConnectionThatCarriesOnlyOneWayIsReportedLost() throws IOException {
        try (var proxy = new TestProxy(Duration.ZERO)) {
            Transport a = start("a", null, proxy);
            start("b", null, proxy);
            assertAnswers(a, "b");
            proxy.cut((from, _) -> from.equals("b"));
            failureOf(ping(a, "b")).isInstanceOf(IOException.class);
            proxy.heal();
            assertAnswers(a, "b");
        }
    }

    @ParameterizedTest(name = "TLS: {0}")
    @ValueSource(booleans = {false, true})
    void aBrokenLinkIsBypassedThroughAThirdServerUntilItHeals(boolean secure) throws Exception {
        X509Bundle authority = authority();
        TransportOptions.Tls tls = secure ? files(authority, authority, true) : null;
        try (var proxy = new TestProxy(Duration.ZERO)) {
            proxy.cut((from, to) -> !from.equals("c") && !to.equals("c"));
            Transport a = start("a", tls, proxy);
            Transport b = start("b", tls, proxy);
            Transport c = start("c", tls, proxy);
            assertAnswers(a, "c");
            assertAnswers(b, "c");
            assertAnswers(a, "b");

            // More than the sockets hold, so the third server has to wait for room.
            byte[] large = new byte[16 << 20];
            new Random(1).nextBytes(large);
            var arrived = new CompletableFuture<byte[]>();
            a.onMessage(ECHO, (from, message) -> {
                if (message.length == large.length) {
                    arrived.complete(message);
                } else {
                    a.send(from, ECHOED, message);
                }
            });
            eventually(() -> {
                b.send("a", ECHO, large);
                assertThat(ping(b, "a")).succeedsWithin(PATIENCE);
                assertThat(arrived).isCompleted();
            });
            assertThat(Arrays.equals(arrived.join(), large)).isTrue();

            List<String> reasons = new CopyOnWriteArrayList<>();
            a.onPeerLost(peer -> reasons.add(a.whyLost(peer)));
            b.onPeerLost(peer -> reasons.add(b.whyLost(peer)));
            proxy.heal();
            eventually(() -> assertThat(reasons).isNotEmpty());
            c.close();
            assertAnswers(a, "b");
        }
    }

    @Test
    void serversThatDialEachOtherAtOnceLoseNothing() throws IOException {
        try (var proxy = new TestProxy(Duration.ofMillis(4))) {
            List<String> lost = new CopyOnWriteArrayList<>();
            List<List<Byte>> inboxes = new ArrayList<>();
            List<Byte> sent = IntStream.range(0, 20).mapToObj(i -> (byte) i).toList();
            for (int pair = 0; pair < 20; pair++) {
                List<Transport> both = List.of(start("a" + pair, null, proxy), start("b" + pair, null, proxy));
                both.getLast().setAddress("a" + pair, both.getFirst().address());
                for (Transport transport : both) {
                    List<Byte> inbox = new CopyOnWriteArrayList<>();
                    inboxes.add(inbox);
                    transport.onMessage(1, (_, message) -> inbox.add(message[0]));
                    transport.onPeerLost(lost::add);
                }
                // The two take turns to be first, by a lead that sweeps across the handshake.
                List<Transport> order = pair % 2 == 0 ? both : both.reversed();
                for (byte number : sent) {
                    order.getFirst().send(order.getLast().serverId(), 1, new byte[] {number});
                    LockSupport.parkNanos(number == 0 ? pair * 400_000L : 500_000);
                    order.getLast().send(order.getFirst().serverId(), 1, new byte[] {number});
                }
            }
            eventually(() -> assertThat(inboxes).containsOnly(sent));
            assertThat(lost).isEmpty();
        }
    }

    @Test
    void aRestartedServerReplacesAConnectionWhoseEndWasNeverSeen() throws IOException {
        for (List<String> ids : List.of(List.of("a", "b"), List.of("d", "c"))) {
            try (var proxy = new TestProxy(Duration.ZERO)) {
                Transport stayer = start(ids.getFirst(), null, proxy);
                Transport first = start(ids.getLast(), null, proxy);
                List<String> lost = new CopyOnWriteArrayList<>();
                stayer.onPeerLost(lost::add);
                assertAnswers(stayer, first.serverId());
                proxy.isolate(first.serverId());
                first.close();
                int port = HostAndPort.fromString(first.address()).getPort();
                Transport second = start(new TransportOptions(
                        "harbour", first.serverId(), new InetSocketAddress(InetAddress.getLoopbackAddress(), port)));
                second.setAddress(stayer.serverId(), stayer.address());
                assertThat(ping(second, stayer.serverId())).succeedsWithin(PATIENCE);
                assertThat(lost).containsExactly(first.serverId());
            }
        }
    }

    @Test
    void aServerThatOnlyListensIsTrustedUntilItIsCutOff() throws IOException {
        try (var proxy = new TestProxy(Duration.ZERO)) {
            Transport a = start("a", null, proxy);
            start("b", null, proxy);
            List<String> lost = new CopyOnWriteArrayList<>();
            a.onPeerLost(lost::add);
            assertAnswers(a, "b");
            Await.throughout(Duration.ofSeconds(2), () -> {
                a.send("b", 1, PING);
                assertThat(loop.nowNanos()).isLessThan(a.suspectedFromNanos("b"));
            });
            proxy.isolate("b");
            eventually(() -> {
                a.send("b", 1, PING);
                assertThat(a.suspectedFromNanos("b")).isLessThan(loop.nowNanos());
            });
            assertThat(lost).isEmpty();
        }
    }

    @Test
    void aStallOfThisServerCastsNoSuspicion() throws IOException {
        Transport a = start("a");
        start("b");
        assertAnswers(a, "b");
        var trusted = CompletableFuture.supplyAsync(
                () -> {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
                    return loop.nowNanos() < a.suspectedFromNanos("b");
                },
                loop);
        assertThat(trusted).succeedsWithin(PATIENCE).isEqualTo(true);
    }

    @Test
    void releasesTalkUntilOneRequiresALevelThatTheOtherLacks() throws IOException {
        Transport earlier = start("a");
        Transport later = start(new TransportOptions("harbour", "b", ANY_PORT, null, null, null, new Levels(1, 2)));
        List<Integer> heard = new CopyOnWriteArrayList<>();
        earlier.onLaterLevel(heard::add);
        assertAnswers(earlier, "b");

        later.requireLevel(2);
        failureOf(ping(earlier, "b")).isInstanceOf(IOException.class);
        failureOf(later.identify(earlier.address(), PATIENCE)).withMessageContaining("its release cannot read level 2");
        eventually(
                () -> failureOf(ping(earlier, "b")).withMessageContaining("this server's release cannot read level 2"));

        for (String cluster : List.of("", "another")) {
            Transport outsider =
                    start(new TransportOptions(cluster, "c", ANY_PORT, null, null, null, new Levels(3, 3)));
            failureOf(outsider.identify(earlier.address(), PATIENCE)).isInstanceOf(IOException.class);
        }
        assertThat(heard).containsOnly(2);
    }

    @Test
    void aClientOnTheWrongPortIsHungUpOn() throws IOException {
        int port = HostAndPort.fromString(start("a").address()).getPort();
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        assertThatThrownBy(() -> start(new TransportOptions(
                        "harbour", "b", new InetSocketAddress(InetAddress.getLoopbackAddress(), port))))
                .hasMessageContaining("cannot listen for other servers");
    }

    @Test
    void tlsAdmitsOnlyServersOfTheSameAuthority() throws Exception {
        X509Bundle authority = authority();
        try (var proxy = new TestProxy(Duration.ZERO)) {
            List<Transport> outsiders = List.of(
                    start("plain", null, null),
                    start("client", files(authority, authority, false), null),
                    start("stranger", files(authority, authority(), true), null));
            Transport a = start("a", files(authority, authority, true), proxy);
            Transport b = start("b", files(authority, authority, true), null);
            proxy.name(b.address(), "b");
            assertAnswers(a, "b");
            for (Transport outsider : outsiders) {
                failureOf(outsider.identify(b.address(), PATIENCE)).isInstanceOf(IOException.class);
                failureOf(b.identify(outsider.address(), PATIENCE)).isInstanceOf(IOException.class);
            }
        }
    }

    @Test
    void aRenewedCertificateIsShownWhenDiallingAndWhenDialled() throws Exception {
        X509Bundle authority = authority();
        TransportOptions.Tls tls = files(authority, authority(), true);
        Transport a = start("a", tls, null);
        Transport b = start("b", files(authority, authority, true), null);
        failureOf(a.identify(b.address(), PATIENCE)).isInstanceOf(IOException.class);
        failureOf(b.identify(a.address(), PATIENCE)).isInstanceOf(IOException.class);

        tls.identity().renew(files(authority, authority, true).identity().current());
        assertThat(a.identify(b.address(), PATIENCE)).succeedsWithin(PATIENCE).isEqualTo("b");
        assertThat(b.identify(a.address(), PATIENCE)).succeedsWithin(PATIENCE).isEqualTo("a");
    }

    private static X509Bundle authority() throws Exception {
        return new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }

    private TransportOptions.Tls files(X509Bundle trusted, X509Bundle issuer, boolean server) throws Exception {
        var builder = new CertificateBuilder().subject("CN=holder").addExtendedKeyUsageClientAuth();
        X509Bundle own = (server ? builder.addExtendedKeyUsageServerAuth() : builder).buildIssuedBy(issuer);
        return new TransportOptions.Tls(
                pem(trusted.getCertificatePEM()),
                new RenewableIdentity(TlsIdentity.read(pem(own.getCertificatePEM()), pem(own.getPrivateKeyPEM()))));
    }

    private Path pem(String text) throws IOException {
        return Files.writeString(Files.createTempFile(folder, "tls", ".pem"), text);
    }
}
