package dev.tidelock.client;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.InternalNettyChannelBuilder;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The servers that one connection knows of, its channels to them, and which of them have been failing. */
final class Servers {
    static final int MAX_MESSAGE_BYTES = 256 << 20;
    private static final int FLOW_WINDOW_BYTES = 8 << 20;
    private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long STANDBY_REDIAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final Duration IDLE = Duration.ofSeconds(30);
    private static final Duration STANDBY_IDLE = Duration.ofHours(1);
    /** TCP would try ever more seldom, and so be slow to find a server that has come back. */
    static final int CONNECT_MILLIS = 3_500;

    private final ClusterOptions options;
    private final Loop loop;
    private final @Nullable SslContext tls;
    private final @Nullable Tokens tokens;
    private final CopyOnWriteArrayList<String> known;

    private final List<Runnable> closers = new CopyOnWriteArrayList<>();

    // Owned by the loop.
    private final Map<String, FramedChannel> channels = new HashMap<>();
    private final Map<String, Long> troubledAtNanos = new HashMap<>();

    /** Leaders whose latest stream was relayed, and when to dial each again. Other sessions need not wait to find that out. */
    final Map<String, Long> relayedTo = new HashMap<>();

    Servers(ClusterOptions options, Loop loop) {
        this.options = options;
        this.loop = loop;
        this.tls = options.authority() == null ? null : trusting(options.authority());
        this.tokens = Tokens.of(options);
        this.known = new CopyOnWriteArrayList<>(options.addresses());
        for (String address : known) {
            if (tokens != null && !isPrivate(address)) {
                throw new TidelockException(
                        TidelockException.Code.BAD_REQUEST,
                        "the token would travel to " + address + " in clear text: set TIDELOCK_CA, or the authority,"
                                + " to the cluster's ca.pem");
            }
        }
    }

    ClusterOptions options() {
        return options;
    }

    Loop loop() {
        return loop;
    }

    /** Every address that was given or learnt. Any thread may ask. */
    List<String> known() {
        return List.copyOf(known);
    }

    void learn(Collection<String> addresses) {
        known.addAllAbsent(addresses.stream().filter(Servers::isDiallable).toList());
    }

    /** gRPC throws on a host that a URI does not allow, such as one with an underscore. */
    static boolean isDiallable(String address) {
        try {
            HostAndPort server = HostAndPort.fromString(address);
            return new URI(null, null, server.getHost(), server.getPort(), null, null, null).getHost() != null;
        } catch (URISyntaxException e) {
            return false;
        }
    }

    /** The known addresses, with those that have been silent or unreachable last. */
    List<String> healthiestFirst() {
        List<String> addresses = new ArrayList<>(known);
        addresses.sort((a, b) -> Boolean.compare(isTroubled(a), isTroubled(b)));
        return addresses;
    }

    boolean isTroubled(String address) {
        return troubledAtNanos.containsKey(address);
    }

    boolean hasChannel(String address) {
        return channels.containsKey(address);
    }

    boolean isConnected(String address) {
        return hasChannel(address) && channel(address).state() == ConnectivityState.READY;
    }

    boolean mayDial(String address, long nowNanos) {
        Long troubledAt = troubledAtNanos.get(address);
        return channels.containsKey(address)
                || ((troubledAt == null || nowNanos - troubledAt >= REDIAL_NANOS) && isDiallable(address));
    }

    void answered(String address) {
        troubledAtNanos.remove(address);
    }

    void silent(String address) {
        troubledAtNanos.put(address, System.nanoTime());
    }

    /**
     * Gives up on a channel, whose other streams may run on. The next stream dials afresh, and so escapes gRPC's
     * reconnection back-off, which grows to two minutes. A first failure may be that of an old socket alone, so only
     * further ones to connect make it wait.
     */
    void broken(String address, FramedChannel channel) {
        if (channels.remove(address, channel)) {
            boolean waits = isTroubled(address) && channel.state() != ConnectivityState.READY;
            troubledAtNanos.put(address, System.nanoTime() - (waits ? 0 : REDIAL_NANOS));
        }
        channel.shutdown();
    }

    FramedChannel channel(String address) {
        return channels.computeIfAbsent(address, key -> new FramedChannel(this, key, IDLE));
    }

    @Nullable
    SslContext tls() {
        return tls;
    }

    /** Gives the value of a stream's authorization header, which is empty if it is to have none. It answers in a later task of the loop. */
    void authorize(String address, Consumer<String> fetched, Consumer<Status> failed) {
        Executor later = loop.executor();
        if (tokens == null || !isPrivate(address)) {
            later.execute(() -> fetched.accept(""));
        } else {
            tokens.fetch(
                    header -> later.execute(() -> fetched.accept(header)),
                    status -> later.execute(() -> failed.accept(status)));
        }
    }

    ManagedChannel dialGrpc(String address, Duration idle) {
        NettyChannelBuilder builder = builder(address);
        if (InetAddresses.isInetAddress(HostAndPort.fromString(address).getHost())) {
            // There is no name to look up, and gRPC would start a thread for each dial of a crowd.
            builder.offloadExecutor(loop.executor());
        }
        return builder.executor(loop.executor())
                .idleTimeout(idle.toSeconds(), TimeUnit.SECONDS)
                .build();
    }

    /** Keeps a connection ready to a server that a failover would need. Call it every few seconds. */
    void standBy(String address) {
        FramedChannel channel = channels.get(address);
        ConnectivityState state = channel == null ? ConnectivityState.IDLE : channel.state();
        Long troubledAt = troubledAtNanos.get(address);
        if (channel != null && state == ConnectivityState.TRANSIENT_FAILURE) {
            broken(address, channel);
        } else if (state == ConnectivityState.READY) {
            answered(address);
        } else if (state == ConnectivityState.IDLE
                && isDiallable(address)
                && (troubledAt == null || System.nanoTime() - troubledAt >= STANDBY_REDIAL_NANOS)) {
            if (channel != null) {
                channel.shutdown();
            }
            channels.put(address, new FramedChannel(this, address, STANDBY_IDLE));
            channel(address).connect();
        }
    }

    /** Shakes hands with a server that will soon be needed. */
    void connectAhead(String address) {
        if (isDiallable(address)) {
            if (channel(address).state() == ConnectivityState.TRANSIENT_FAILURE) {
                broken(address, channel(address));
            }
            answered(address);
            channel(address).connect();
        }
    }

    /** Any thread may build a channel of its own. */
    NettyChannelBuilder builder(String address) {
        HostAndPort server = HostAndPort.fromString(address);
        NettyChannelBuilder builder = NettyChannelBuilder.forAddress(server.getHost(), server.getPort())
                .eventLoopGroup(loop.executor())
                .channelType(Loop.SOCKET_TYPE)
                // The JVM's proxy is meant for the internet. It could also see a token that is sent to loopback without
                // TLS.
                .proxyDetector(target -> null)
                .disableRetry()
                .disableServiceConfigLookUp()
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                .idleTimeout(IDLE.toSeconds(), TimeUnit.SECONDS)
                // A fixed window also turns off the pings with which gRPC would size it, one for most messages.
                .flowControlWindow(FLOW_WINDOW_BYTES)
                .maxInboundMessageSize(MAX_MESSAGE_BYTES);
        // Each channel would search the whole class path for the library that these need.
        InternalNettyChannelBuilder.setStatsEnabled(builder, false);
        InternalNettyChannelBuilder.setTracingEnabled(builder, false);
        // A server may name any address. One without TLS that is not on loopback is dialled without the token.
        if (tokens != null && isPrivate(address)) {
            builder.intercept(tokens);
        }
        return tls == null ? builder.usePlaintext() : builder.sslContext(tls);
    }

    /** Any thread may call. */
    void onClose(Runnable closer) {
        closers.add(closer);
    }

    void close() {
        closers.forEach(Runnable::run);
        channels.values().forEach(FramedChannel::shutdownNow);
        channels.clear();
    }

    /** Whether nobody on the network can read what is sent there. A name other than localhost may lead anywhere. */
    private boolean isPrivate(String address) {
        String host = HostAndPort.fromString(address).getHost();
        return tls != null
                || host.equalsIgnoreCase("localhost")
                || (InetAddresses.isInetAddress(host)
                        && InetAddresses.forString(host).isLoopbackAddress());
    }

    private static SslContext trusting(Path authority) {
        try (InputStream certificate = Files.newInputStream(authority)) {
            return GrpcSslContexts.forClient().trustManager(certificate).build();
        } catch (IOException | IllegalArgumentException e) {
            throw new IllegalArgumentException("cannot read a PEM certificate from " + authority + ": " + e, e);
        }
    }
}
