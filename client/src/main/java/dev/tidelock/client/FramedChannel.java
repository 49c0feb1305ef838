package dev.tidelock.client;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import dev.tidelock.client.proto.PortsGrpc;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * The way to one server for all of a connection's sessions. It speaks {@link dev.tidelock.client.frames.Frames}. If something else
 * answers, such as an earlier release or a proxy for HTTP/2, it speaks gRPC from then on. Owned by the connection's loop.
 */
final class FramedChannel {
    /** Addresses that have lately answered in another protocol. A crowd need not find that out one by one. */
    private static final Cache<String, Boolean> GRPC_ONLY =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(10)).build();

    final Servers servers;
    final Traffic traffic = new Traffic();

    private final String address;
    private final Duration idle;

    /** Those that have no stream yet. */
    private final Set<FramedCall> waiting = new LinkedHashSet<>(0);

    private ConnectivityState state = ConnectivityState.IDLE;
    private Status failure = Status.UNAVAILABLE;
    private @Nullable Channel socket;
    private @Nullable FramedConnection connection;
    private @Nullable ManagedChannel grpc;
    private @Nullable Future<?> idling;
    private boolean shutDown;

    FramedChannel(Servers servers, String address, Duration idle) {
        this.servers = servers;
        this.address = address;
        this.idle = idle;
        if (servers.options().grpcOnly() || GRPC_ONLY.getIfPresent(address) != null) {
            grpc = servers.dialGrpc(address, idle);
        }
    }

    String authority() {
        return address;
    }

    /** The states are gRPC's. After {@code TRANSIENT_FAILURE} it need not try again. */
    ConnectivityState state() {
        return shutDown ? ConnectivityState.SHUTDOWN : grpc == null ? state : grpc.getState(false);
    }

    /** A call of {@code Ports.Session}. Its listener is never called within one of its methods. */
    ClientCall<Request, Response> newCall() {
        return grpc == null ? new FramedCall(this) : grpc.newCall(PortsGrpc.getSessionMethod(), traffic.callOptions());
    }

    void connect() {
        if (grpc != null) {
            grpc.getState(true);
        } else if (state() == ConnectivityState.IDLE) {
            state = ConnectivityState.CONNECTING;
            resolve(HostAndPort.fromString(address));
            reviewIdleness();
        }
    }

    /** Its calls run on. */
    void shutdown() {
        shutDown = true;
        if (grpc != null && waiting.isEmpty()) {
            grpc.shutdown();
        }
        reviewIdleness();
    }

    void shutdownNow() {
        shutDown = true;
        if (grpc != null) {
            grpc.shutdownNow();
        }
        fail(Status.UNAVAILABLE.withDescription("the connection has been closed"));
        hangUp();
    }

    void add(FramedCall call) {
        waiting.add(call);
        connect();
        reviewIdleness();
    }

    void remove(FramedCall call) {
        if (waiting.remove(call)) {
            reviewIdleness();
        }
    }

    /** Gives a waiting call that has its token a stream or its end, if that can be told yet. */
    void serve(FramedCall call) {
        if (!waiting.contains(call) || !call.hasToken()) {
            return;
        }
        if (grpc != null) {
            call.passTo(newCall());
        } else if (connection != null) {
            call.open(connection);
        } else if (state != ConnectivityState.CONNECTING) {
            call.fail(failure);
        } else {
            return;
        }
        remove(call);
    }

    private void resolve(HostAndPort server) {
        if (InetAddresses.isInetAddress(server.getHost())) {
            dial(server, List.of(InetAddresses.forString(server.getHost())));
            return;
        }
        Futures.POOL.execute(() -> {
            try {
                List<InetAddress> hosts = List.of(InetAddress.getAllByName(server.getHost()));
                servers.loop().executor().execute(() -> dial(server, hosts));
            } catch (UnknownHostException e) {
                Status unknown = Status.UNAVAILABLE.withDescription("Unable to resolve host " + server.getHost());
                servers.loop().executor().execute(() -> fail(unknown.withCause(e)));
            }
        });
    }

    private void dial(HostAndPort server, List<InetAddress> hosts) {
        if (state != ConnectivityState.CONNECTING || socket != null) {
            return;
        }
        ChannelFuture dialled = new Bootstrap()
                .group(servers.loop().executor())
                .channel(Loop.SOCKET_TYPE)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Servers.CONNECT_MILLIS)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(ChannelOption.RECVBUF_ALLOCATOR, readSizes())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        SslContext tls = servers.tls();
                        if (tls != null) {
                            channel.pipeline().addLast(verifying(tls, channel, server));
                        }
                        channel.pipeline().addLast(new FramedConnection(FramedChannel.this));
                    }
                })
                .connect(hosts.get(0), server.getPort());
        socket = dialled.channel();
        dialled.addListener(result -> {
            if (!result.isSuccess() && dialled.channel().equals(socket)) {
                socket = null;
                if (hosts.size() > 1) {
                    dial(server, hosts.subList(1, hosts.size()));
                } else {
                    fail(Status.UNAVAILABLE.withDescription("io exception").withCause(result.cause()));
                }
            }
        });
    }

    private static SslHandler verifying(SslContext tls, Channel channel, HostAndPort server) {
        SslHandler handler = tls.newHandler(channel.alloc(), server.getHost(), server.getPort());
        SSLParameters parameters = handler.engine().getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        handler.engine().setSSLParameters(parameters);
        return handler;
    }

    void greeted(FramedConnection ready) {
        connection = ready;
        state = ConnectivityState.READY;
        serveAll();
    }

    /** Without a greeting, the cause may be anything from a certificate to a proxy, and gRPC either gets past it or names it. */
    void closed(FramedConnection ended, boolean spokeOtherwise) {
        if (!ended.channel().equals(socket)) {
            return;
        }
        boolean wasGreeted = connection != null;
        socket = null;
        connection = null;
        state = ConnectivityState.IDLE;
        if (!wasGreeted) {
            if (spokeOtherwise) {
                GRPC_ONLY.put(address, true);
            }
            grpc = servers.dialGrpc(address, idle);
            grpc.getState(true);
        }
        serveAll();
        reviewIdleness();
    }

    private void fail(Status status) {
        state = ConnectivityState.TRANSIENT_FAILURE;
        failure = status;
        serveAll();
    }

    private void serveAll() {
        List.copyOf(waiting).forEach(this::serve);
    }

    void reviewIdleness() {
        if (idling != null) {
            idling.cancel(false);
            idling = null;
        }
        if (!waiting.isEmpty() || (connection != null && connection.streams() > 0)) {
            return;
        }
        if (shutDown) {
            hangUp();
            if (grpc != null) {
                grpc.shutdown();
            }
        } else if (state == ConnectivityState.CONNECTING || state == ConnectivityState.READY) {
            idling = servers.loop().executor().schedule(this::hangUp, idle.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private void hangUp() {
        Channel open = socket;
        socket = null;
        connection = null;
        state = ConnectivityState.IDLE;
        if (open != null) {
            var unused = open.close();
        }
    }

    /**
     * Each read of a full socket also sends a window update, so a fast reader's may grow past Netty's 64 KiB. An allocator that
     * replaces a channel's own would read only once in each cycle of the loop.
     */
    private static RecvByteBufAllocator readSizes() {
        return new AdaptiveRecvByteBufAllocator(64, 2 << 10, 512 << 10).maxMessagesPerRead(8);
    }
}
