package dev.tidelock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.client.fake.FakeCluster;
import dev.tidelock.client.proto.Request;
import io.grpc.Context;
import io.grpc.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest extends ClientFixture {
    @ParameterizedTest
    @ValueSource(strings = {"killed", "paused", "deposed"})
    void putsWhoseAnswersWereLostHappenOnce(String fate) throws InterruptedException {
        PortWriter writer = connection.writer("queue/in");
        cluster.loseAnswers();
        List<CompletableFuture<Outcome>> puts = new ArrayList<>(putAll(writer, items(0, 100)));
        Thread.sleep(BRIEFLY.toMillis());
        switch (fate) {
            case "killed" -> cluster.kill(0);
            case "paused" -> cluster.pause(0);
            default -> cluster.elect(FakeCluster.NO_LEADER);
        }
        puts.addAll(putAll(writer, items(100, 200)));
        Thread.sleep(500);
        cluster.elect(1);

        assertAllComplete(puts);
        assertThat(emptyQueue("reader")).isEqualTo(items(0, 200));
    }

    @Test
    void aWaitingReaderLeavesAPausedServer() {
        CompletableFuture<Outcome> take = connection.reader("queue/out").takeAsync();
        cluster.pause(0);
        cluster.elect(1);

        connection.writer("queue/in").put(item(1));

        assertThat(((Outcome.Completed) take.join()).item()).isEqualTo(item(1));
    }

    @Test
    void aWaitingReaderPingsAsSeldomAsItsServerAsksAndStillLeavesIt() throws InterruptedException {
        cluster.advisePingsAfter(1_000);
        CompletableFuture<Outcome> take = connection.reader("queue/out").takeAsync();
        long startNanos = System.nanoTime();
        Thread.sleep(1_000);
        long pings = cluster.requests().stream().filter(Request::getPing).count();
        assertThat(pings)
                .isLessThanOrEqualTo(
                        1 + Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());

        cluster.pause(0);
        cluster.elect(1);
        try (Tidelock other = Tidelock.connect(cluster.addresses().get(1))) {
            other.writer("queue/in").put(item(1));
        }
        assertThat(((Outcome.Completed) take.join()).item()).isEqualTo(item(1));
    }

    @Test
    void aServerThatWasLeftForItsSilenceIsDialledAfreshWhenItLeadsAgain() {
        PortWriter writer = connection.writer("queue/in");
        writer.put(item(1));
        cluster.pause(0);
        cluster.elect(1);
        writer.put(item(2));
        int before = cluster.connectionsAccepted(0);

        cluster.resume(0);
        cluster.elect(0);

        assertThat(writer.put(item(3))).isInstanceOf(Outcome.Completed.class);
        assertThat(cluster.connectionsAccepted(0)).isGreaterThan(before);
    }

    @Test
    void anOldConnectionThatCarriesNothingIsReplacedLongBeforeASilentStreamWouldBe() throws InterruptedException {
        PortWriter writer = connection.writer("queue/in");
        writer.put(item(1));
        cluster.elect(1);
        writer.put(item(2));
        int before = cluster.connectionsAccepted(0);

        cluster.pause(0);
        cluster.elect(0);
        List<CompletableFuture<Outcome>> puts = putAll(writer, items(3, 4));
        for (int i = 0; i < 600 && cluster.connectionsAccepted(0) == before; i++) {
            Thread.sleep(10);
        }

        assertThat(cluster.connectionsAccepted(0)).isGreaterThan(before);
        cluster.elect(1);
        assertThat(puts.get(0).join()).isInstanceOf(Outcome.Completed.class);
    }

    @Test
    void aSilentServerThatStillLeadsIsSentNothingTwice() throws InterruptedException {
        PortWriter writer = connection.writer("wire/in");
        cluster.loseAnswers();
        putAll(writer, items(0, 1));
        Thread.sleep(1_500);

        List<Request> requests = cluster.requests();
        assertThat(requests).filteredOn(Request::hasOpen).hasSizeGreaterThan(2);
        assertThat(requests).filteredOn(request -> request.getPutsCount() > 0).hasSize(1);
        cluster.elect(0);
    }

    @Test
    void aSilentServerIsPingedAgainSoThatARebootedMachineResetsTheConnection() throws InterruptedException {
        PortWriter writer = connection.writer("wire/in");
        cluster.loseAnswers();
        putAll(writer, items(0, 1));
        Thread.sleep(3_000);

        assertThat(cluster.requests()).filteredOn(Request::getPing).hasSizeGreaterThan(1);
        cluster.elect(0);
    }

    @Test
    void anAnnouncedLeaderIsDialledWhileTheOldOneStillServes() throws IOException {
        PortWriter writer = connection.writer("queue/in");
        try (ServerSocket next = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            next.setSoTimeout(10_000);
            cluster.announce("127.0.0.1:" + next.getLocalPort());
            next.accept().close();
        }
        assertThat(writer.put(item(1))).isInstanceOf(Outcome.Completed.class);
    }

    @Test
    void aSearchAsksBothOtherCopiesAndNamesTheLostLeader() throws InterruptedException {
        PortWriter writer = connection.writer("wire/in");
        int before = cluster.requests().size();
        cluster.loseAnswers();
        putAll(writer, items(0, 1));
        Thread.sleep(1_500);

        assertThat(cluster.requests().stream().skip(before).filter(Request::hasOpen))
                .hasSizeGreaterThan(1)
                .anyMatch(request -> request.getOpen()
                        .getLostLeader()
                        .equals(cluster.addresses().get(0)));
        assertThat(cluster.connectionsAccepted(1)).isOne();
        assertThat(cluster.connectionsAccepted(2)).isOne();
        cluster.elect(0);
    }

    @Test
    void aBusySessionFailsOverOnAConnectionThatItHadReady() throws InterruptedException {
        PortWriter writer = connection.writer("queue/in");
        PortReader reader = connection.reader("queue/out");
        int before = cluster.requests().size();
        for (int i = 0; i < 3_000 && cluster.connectionsAccepted(1) == 0; i++) {
            List<CompletableFuture<Outcome>> puts = putAll(writer, items(0, 10));
            puts.forEach(put -> reader.take());
            Thread.sleep(10);
        }
        assertThat(cluster.requests().stream().skip(before)).noneMatch(Request::hasOpen);
        assertThat(cluster.connectionsAccepted(1)).isOne();

        cluster.elect(1);

        assertThat(writer.put(item(1))).isInstanceOf(Outcome.Completed.class);
        assertThat(cluster.connectionsAccepted(1)).isOne();
    }

    @Test
    void oneOfACrowdHasAConnectionReadyToTheLikelierSuccessorAlone() throws InterruptedException {
        cluster.advisePingsAfter(1_000);
        try (Tidelock direct = Tidelock.connect(cluster.addresses().get(0))) {
            PortWriter writer = direct.writer("queue/in");
            for (int i = 0; i < 100 && cluster.connectionsAccepted(1) == 0; i++) {
                writer.put(item(i));
                writer.saveDone().join();
                Thread.sleep(100);
            }
        }
        assertThat(cluster.connectionsAccepted(1)).isOne();
        assertThat(cluster.connectionsAccepted(2)).isZero();
    }

    @Test
    void anUnknownPutIsSettledByRepeatingIt() {
        PortWriter writer = connection.writer("queue/in");
        cluster.loseAnswers();

        Outcome outcome = writer.put(item(1), BRIEFLY);
        assertThat(outcome).isInstanceOf(Outcome.Unknown.class);
        cluster.elect(1);

        assertThat(writer.repeat(outcome.seq(), null)).isInstanceOf(Outcome.Completed.class);
        assertThat(emptyQueue("reader")).containsExactly(item(1));
    }

    @Test
    void theItemOfAnUnknownTakeGoesToTheNextTake() {
        assertAllComplete(putAll(connection.writer("queue/in"), items(1, 3)));
        PortReader reader = connection.reader("queue/out");
        cluster.loseAnswers();

        assertThat(reader.take(BRIEFLY)).isInstanceOf(Outcome.Unknown.class);
        cluster.elect(1);

        assertThat(((Outcome.Completed) reader.take()).item()).isEqualTo(item(1));
    }

    @Test
    void sessionsAndAdminCallsPassOverAServerThatNeverSpeaks() throws IOException {
        try (ServerSocket mute = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                Tidelock other = Tidelock.connect("127.0.0.1:" + mute.getLocalPort() + ","
                        + cluster.addresses().get(1))) {
            assertThat(other.writer("queue/in").put(item(1))).isInstanceOf(Outcome.Completed.class);
            assertThat(other.admin().call("status", "{}")).contains("servers");
        }
    }

    @Test
    void adminCallsReportErrorsAndStreamSteps() {
        List<String> steps = new ArrayList<>();
        connection.admin().trace("queue", step -> steps.add(step) && steps.size() < 2);

        assertThat(steps).containsExactly("1", "2");
        assertFails(Code.NOT_FOUND, () -> connection.admin().call("dance", "{}"));
    }

    @Test
    void anAdminCallOutlivesTheGrpcCallThatItsCallerServes() {
        try (var served = Context.current().withCancellation()) {
            served.cancel(null);
            served.run(() -> assertThat(connection.admin().call("status", "{}")).contains("servers"));
        }
    }

    @Test
    void grpcsAmbiguousStatusesAreToldApart() {
        assertThat(Stream.of(
                        Status.RESOURCE_EXHAUSTED.withDescription("this server is busy"),
                        Status.RESOURCE_EXHAUSTED.withDescription("gRPC message exceeds maximum size 1: 2"),
                        Status.UNKNOWN.withCause(new ClosedChannelException()),
                        Status.UNKNOWN))
                .extracting(status -> TidelockException.of(status).code())
                .containsExactly(Code.TOO_MANY, Code.TOO_LARGE, Code.UNREACHABLE, Code.INTERNAL);
    }

    @Test
    void aClusterThatIsDownIsUnreachable() {
        cluster.kill(0);
        ClusterOptions options = ClusterOptions.fromEnvironment(
                        Map.of("TIDELOCK_CLUSTER", cluster.addresses().get(0)))
                .withConnectTimeout(Duration.ofMillis(300));

        try (Tidelock other = Tidelock.connect(options)) {
            assertFails(Code.UNREACHABLE, () -> other.writer("queue/in"));
            assertFails(Code.UNREACHABLE, () -> other.admin().call("status", "{}"));
        }
    }
}
