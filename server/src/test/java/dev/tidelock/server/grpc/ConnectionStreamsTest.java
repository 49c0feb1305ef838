package dev.tidelock.server.grpc;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.proto.AdminGrpc;
import dev.tidelock.client.proto.PortsGrpc;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Connections;
import dev.tidelock.server.metrics.Metrics;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client speaks HTTP/2 itself, since gRPC's closes each stream that has ended. */
@Timeout(60)
class ConnectionStreamsTest {
    private static final int SEATS = 64;
    private static final int STRAYS = SEATS / 8;
    private static final int STREAMS = 500;
    private static final String SESSION = "/" + PortsGrpc.getSessionMethod().getFullMethodName();
    private static final int HEADERS = 1;
    private static final int RESET = 3;
    private static final int SETTINGS = 4;

    private final EventLoopGroup thread = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    /** Three quarters of its pool of connections are that many seats. */
    private final MemoryPlan plan = new MemoryPlan(2_570_000);

    private final Semaphore served = new Semaphore(0);
    private final Server server = start();

    ConnectionStreamsTest() throws IOException {}

    @AfterEach
    void stop() throws InterruptedException {
        server.shutdownNow().awaitTermination();
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }

    @Test
    void streamsPastTheLimitAreResetAndOthersAreLeftAlone() throws Exception {
        try (Socket hoarder = open(SESSION, STREAMS)) {
            assertThat(resets(hoarder, STREAMS - SEATS - STRAYS)).allMatch(stream -> stream > 2 * SEATS);
            assertThat(served.drainPermits()).isEqualTo(SEATS);

            try (Socket _ = open(SESSION, 1)) {
                served.acquire();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/tidelock.v1.Ports/NoSuchMethod", "/tidelock.v1.Admin/Call"})
    void soAreThoseThatHaveEndedOrNeverSendARequest(String path) throws IOException {
        try (Socket hoarder = open(path, STREAMS)) {
            assertThat(resets(hoarder, STREAMS - STRAYS)).hasSize(STREAMS - STRAYS);
        }
    }

    @Test
    void aConnectionWithNoStreamMakesWayForANewOne() throws Exception {
        try (Socket _ = open(SESSION, 1)) {
            served.acquire();
            try (Socket _ = open(SESSION, 0);
                    Socket _ = open(SESSION, 1)) {
                assertThat(served.tryAcquire(20, TimeUnit.SECONDS)).isTrue();
            }
        }
    }

    private Server start() throws IOException {
        var buffers = new CallBuffers(
                plan, new SessionRoom(plan.connections, _ -> {}), new Metrics(_ -> List.of(), () -> true));
        var builder = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .bossEventLoopGroup(thread)
                .workerEventLoopGroup(thread)
                .channelFactory(() -> {
                    var listening = new NioServerSocketChannel();
                    listening.pipeline().addLast(new Connections(new SharedPool(() -> 1 << 20), () -> 2), buffers);
                    return listening;
                })
                .directExecutor()
                .addService(new AdminGrpc.AdminImplBase() {})
                .addService(ServerServiceDefinition.builder(PortsGrpc.SERVICE_NAME)
                        .addMethod(PortsGrpc.getSessionMethod(), (call, _) -> {
                            seat(call);
                            return new ServerCall.Listener<>() {};
                        })
                        .build());
        buffers.install(builder);
        return builder.build().start();
    }

    private void seat(ServerCall<?, ?> call) {
        try {
            CallWatch.current().seat().require();
            served.release();
        } catch (ApiException e) {
            call.close(Status.RESOURCE_EXHAUSTED, new Metadata());
        }
    }

    private Socket open(String path, int streams) throws IOException {
        var headers = new ByteArrayOutputStream();
        List<String> fields = List.of(
                ":method",
                "POST",
                ":scheme",
                "http",
                ":path",
                path,
                ":authority",
                "localhost",
                "content-type",
                "application/grpc",
                "te",
                "trailers");
        for (int index = 0; index < fields.size(); index++) {
            headers.write(new byte[index % 2 == 0 ? 1 : 0]);
            headers.write(fields.get(index).length());
            headers.write(fields.get(index).getBytes(US_ASCII));
        }
        var bytes = new ByteArrayOutputStream();
        var out = new DataOutputStream(bytes);
        out.writeBytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
        write(out, SETTINGS, 0, 0, new byte[0]);
        for (int number = 0; number < streams; number++) {
            write(out, HEADERS, 4, 2 * number + 1, headers.toByteArray());
        }
        var socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
        socket.setSoTimeout(50_000);
        bytes.writeTo(socket.getOutputStream());
        return socket;
    }

    private static void write(DataOutputStream out, int kind, int flags, int stream, byte[] body) throws IOException {
        out.writeInt(body.length << 8 | kind);
        out.write(flags);
        out.writeInt(stream);
        out.write(body);
    }

    private static Set<Integer> resets(Socket socket, int count) throws IOException {
        var in = new DataInputStream(socket.getInputStream());
        Set<Integer> streams = new HashSet<>();
        while (streams.size() < count) {
            int lengthAndKind = in.readInt();
            in.skipNBytes(1);
            int stream = in.readInt();
            in.skipNBytes(lengthAndKind >>> 8);
            if ((lengthAndKind & 0xff) == RESET) {
                streams.add(stream);
            }
        }
        return streams;
    }
}
