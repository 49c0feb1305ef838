package dev.tidelock.server.grpc;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.AdminGrpc;
import dev.tidelock.client.proto.PortsGrpc;
import dev.tidelock.client.proto.Request;
import dev.tidelock.cluster.load.ClientLocator;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.net.Sockets;
import dev.tidelock.server.admin.AdminApi;
import dev.tidelock.server.api.HealthCheck;
import dev.tidelock.server.api.Network;
import dev.tidelock.server.metrics.Metrics;
import dev.tidelock.server.ports.Forwarder;
import dev.tidelock.server.ports.PortResponse;
import dev.tidelock.server.ports.Ports;
import dev.tidelock.server.relief.Relief;
import dev.tidelock.server.security.Authenticator;
import dev.tidelock.server.security.CertificateWatch;
import dev.tidelock.server.security.Token;
import dev.tidelock.server.tunnel.Tunnels;
import io.grpc.Codec;
import io.grpc.DecompressorRegistry;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.InternalNettyServerCredentials;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.ServerChannel;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** Serves {@code Ports}, also {@linkplain FramedSessions in frames}, and {@code Admin}, health checks and reflection. Calls run on the network threads, and never block them. */
public final class GrpcServer implements Closeable {
    static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    static final MethodDescriptor<Request, PortResponse> SESSION = PortsGrpc.getSessionMethod().toBuilder(
                    new RequestMarshaller(), new ResponseMarshaller())
            .build();

    // A fixed window bounds what a paused stream holds, and saves the pings by which gRPC would tune it.
    private static final int WINDOW_BYTES = 2 << 20;
    static final int STREAMS_PER_CONNECTION = 16_384;
    // Finds a client that has vanished without closing, so that its leases can run out.
    static final long KEEPALIVE_SECONDS = 10;

    // They would print a stack trace for each client that speaks the wrong protocol, and for each stream that is reset
    // with responses unsent or as a stray. The fields keep the settings alive.
    private static final Logger CONNECTION_LOG = Logger.getLogger("io.grpc.netty.NettyServerTransport.connections");
    private static final Logger STREAM_LOG = Logger.getLogger("io.grpc.netty.NettyServerHandler");

    static {
        CONNECTION_LOG.setLevel(Level.WARNING);
        STREAM_LOG.setFilter(entry -> !(entry.getThrown() instanceof Http2Exception cause
                && (cause.error() == Http2Error.STREAM_CLOSED || cause.error() == Http2Error.ENHANCE_YOUR_CALM)));
    }

    /** Starts a client's stream, whether it came by gRPC, in frames or through another server. */
    @FunctionalInterface
    interface Streams {
        PortStream start(
                ServerCall<Request, PortResponse> call,
                StreamTransport streamTransport,
                @Nullable String authorization,
                Runnable requireSeat);
    }

    private final Server server;

    private GrpcServer(Server server) {
        this.server = server;
    }

    public static GrpcServer start(
            InetSocketAddress address,
            @Nullable CertificateWatch certificate,
            Network network,
            Authenticator authenticator,
            Ports ports,
            Forwarder forwarder,
            Relief relief,
            ClientLocator clientLocator,
            Tunnels tunnels,
            AdminApi admin,
            Metrics metrics,
            HealthCheck health)
            throws IOException {
        MemoryPlan plan = MemoryPlan.ofServer();
        var room = new SessionRoom(plan.connections, plan::noteFull);
        var buffers = new CallBuffers(plan, room, metrics);
        var roundTrips = new RoundTrips(clientLocator);
        Streams streams = (call, streamTransport, authorization, requireSeat) -> {
            var stream = new PortStream(
                    call,
                    ports,
                    forwarder,
                    relief,
                    metrics,
                    new WaitingPuts(plan.streamedPuts),
                    streamTransport,
                    leader -> tunnels.open(
                            leader.id(),
                            ByteString.copyFromUtf8(Strings.nullToEmpty(authorization)),
                            network.current()),
                    network,
                    roundTrips,
                    clientLocator.contact());
            stream.start(() -> {
                requireSeat.run();
                return authenticator.admit(authorization);
            });
            return stream;
        };
        tunnels.onAccept((tunnel, authorization) -> {
            var call = new RelayedCall(tunnel, network.current(), plan);
            call.start(streams.start(call, call.carrier(room), authorization.toStringUtf8(), call::requireSeat));
        });
        var portsService = ServerServiceDefinition.builder(PortsGrpc.SERVICE_NAME)
                .addMethod(
                        SESSION,
                        (call, headers) -> streams.start(
                                call,
                                buffers.carrier(call),
                                headers.get(AUTHORIZATION),
                                CallWatch.current().seat()::require))
                .build();

        var adminService = new AdminService(admin, authenticator, network);
        var framed = new FramedSessions.Service(
                streams, plan, () -> PingAdvice.millis(metrics.openStreams()), buffers::noteShed);
        var protocols = new ProtocolSwitch(
                certificate == null
                        ? null
                        : GrpcSslContexts.configure(certificate.forClients()).build(),
                channel -> buffers.framed(channel, framed));
        NettyServerBuilder builder = NettyServerBuilder.forAddress(
                        address, InternalNettyServerCredentials.create(protocols))
                // gRPC would end each connection that does not speak HTTP/2.
                .handshakeTimeout(Long.MAX_VALUE, TimeUnit.MILLISECONDS)
                .bossEventLoopGroup(network.threads())
                .workerEventLoopGroup(network.threads())
                .channelFactory(() -> {
                    ServerChannel listening = Sockets.LISTENERS.newChannel();
                    listening
                            .pipeline()
                            .addLast(
                                    network.connections(),
                                    roundTrips,
                                    new ClientActivity(clientLocator.contact()),
                                    buffers);
                    return listening;
                })
                .directExecutor()
                .flowControlWindow(WINDOW_BYTES)
                .maxConcurrentCallsPerConnection(STREAMS_PER_CONNECTION)
                .maxInboundMetadataSize(Token.HEADER_BYTES)
                .maxInboundMessageSize(
                        Math.clamp(plan.heapBytes() / 10, 2 * RequestMarshaller.REQUEST_BYTES, AdminApi.REQUEST_BYTES))
                // The size of a compressed request would not be known before it is decoded.
                .decompressorRegistry(DecompressorRegistry.emptyInstance().with(Codec.Identity.NONE, false))
                .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .permitKeepAliveTime(100, TimeUnit.MILLISECONDS)
                .permitKeepAliveWithoutCalls(true)
                .addService(Reflection.withSchema(portsService, PortsGrpc.getServiceDescriptor()))
                .addService(Reflection.withSchema(adminService.definition(), AdminGrpc.getServiceDescriptor()))
                .addService(Reflection.withSchema(
                        new HealthService(health, network).definition(), HealthGrpc.getServiceDescriptor()))
                .addService(Reflection.service(adminService));
        buffers.install(builder);
        return new GrpcServer(builder.build().start());
    }

    public int port() {
        return server.getPort();
    }

    @Override
    public void close() {
        server.shutdownNow();
        try {
            server.awaitTermination(2, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
