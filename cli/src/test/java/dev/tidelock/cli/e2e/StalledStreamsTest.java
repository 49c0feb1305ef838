package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.tidelock.client.Outcome;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.PortsGrpc;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.client.proto.Takes;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestInstance.Lifecycle;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** One client whose many streams stand still, with more bytes in them than the server has memory. */
@TestInstance(Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
class StalledStreamsTest {
    private static final int STREAMS = 200;
    private static final String LARGE = '"' + "x".repeat(2_000_000) + '"';

    @AutoClose
    private final TestCluster cluster = TestCluster.start(1);

    private final Cli cli = cluster.cli();
    private final ManagedChannel channel = NettyChannelBuilder.forTarget("dns:///" + cluster.addresses())
            .usePlaintext()
            .flowControlWindow(64 << 10)
            .build();

    private final List<ClientCall<Request, Response>> stalled = new ArrayList<>();
    private final Set<ClientCall<Request, Response>> ended = ConcurrentHashMap.newKeySet();

    StalledStreamsTest() throws IOException, InterruptedException {}

    @BeforeAll
    void shrinkTheServer() throws InterruptedException {
        cluster.killAll();
        cli.with("TIDELOCK_JAVA_OPTS", "-Xmx256m").ok("up", "--dir", cluster.directory());
        cli.ok("deploy", "examples/shapes/latest.treo");
        cli.ok("deploy", "examples/shapes/channel.treo");
        cli.pipe(LARGE, "put", "latest/in").exits(0);
    }

    @AfterEach
    void nothingStaysHeld() throws IOException {
        for (ClientCall<Request, Response> call : stalled) {
            call.cancel("the test is over", null);
        }
        stalled.clear();
        assertThat(cluster.log("s1")).doesNotContain("\tat ");
        await().atMost(Cli.PATIENCE).until(() -> cluster.metric("s1", "stream_buffer_bytes"), bytes -> bytes < 1 << 20);
    }

    @AfterAll
    void disconnect() {
        channel.shutdownNow();
    }

    @Test
    void readersThatDoNotReadAreEnded() throws IOException {
        Request take = Request.newBuilder()
                .addTakes(Takes.newBuilder().setFirstSeq(1).setCount(1))
                .build();
        double shedBefore = cluster.metric("s1", "streams_shed_total");
        stallAll("latest/out", List.of(take));
        await().atMost(Cli.PATIENCE)
                .until(() -> cluster.metric("s1", "streams_shed_total"), shed -> shed >= shedBefore + STREAMS / 4.0);
        assertThatTheServerServes();
    }

    @Test
    void writersThatAreHeldBackAreEndedOrReadToTheirEnd() {
        ByteString value = ByteString.copyFrom(new byte[100_000]);
        List<Request> puts = IntStream.rangeClosed(1, 24)
                .mapToObj(seq -> Request.newBuilder()
                        .addPuts(Puts.newBuilder()
                                .setFirstSeq(seq)
                                .setOpaque(true)
                                .addValues(value))
                        .build())
                .toList();
        stallAll("channel/in", puts);
        assertThatTheServerServes();
        // The end of a stream is heard only after its heartbeats.
        stalled.forEach(call -> call.request(Integer.MAX_VALUE));
        await().atMost(Cli.PATIENCE)
                .until(() -> stalled.stream().allMatch(call -> call.isReady() || ended.contains(call)));
        await().atMost(Cli.PATIENCE).until(() -> cluster.metric("s1", "stream_buffer_bytes"), bytes -> bytes < 8 << 20);
        assertThatTheServerServes();
    }

    @Test
    void clientsThatDoReadAndWriteAllGetThrough() {
        try (Tidelock client = cluster.connect()) {
            Payload large = Payload.json(LARGE);
            assertThatAllComplete(() -> client.reader("latest/out"), PortReader::takeAsync);
            assertThatAllComplete(() -> client.writer("latest/in"), writer -> writer.putAsync(large));
        }
    }

    private static <S> void assertThatAllComplete(Supplier<S> open, Function<S, CompletableFuture<Outcome>> operation) {
        List<S> sessions = Stream.generate(open).limit(STREAMS).toList();
        assertThat(sessions.stream()
                        .map(operation)
                        .map(outcome -> outcome.thenApply(Outcome.Completed.class::isInstance))
                        .map(completed -> completed.orTimeout(Cli.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                        .toList())
                .allMatch(CompletableFuture::join);
    }

    /** Sends the requests, and reads nothing. */
    private void stall(String port, String client, List<Request> requests) {
        ClientCall<Request, Response> call = channel.newCall(PortsGrpc.getSessionMethod(), CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        ended.add(call);
                    }
                },
                new Metadata());
        call.sendMessage(Request.newBuilder()
                .setOpen(Open.newBuilder().setPort(port).setClient(client))
                .build());
        requests.forEach(call::sendMessage);
        stalled.add(call);
    }

    private void stallAll(String port, List<Request> requests) {
        for (int i = 0; i < STREAMS; i++) {
            stall(port, "stalled-" + i, requests);
        }
    }

    private void assertThatTheServerServes() {
        assertThat(cli.ok("take", "latest/out", "--timeout=1m").lines().equals(List.of(LARGE)))
                .as("a new reader gets the large item")
                .isTrue();
    }
}
