package dev.tidelock.net.tcp;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import dev.tidelock.net.Loop;
import dev.tidelock.net.ServerLoop;
import dev.tidelock.net.Sockets;
import dev.tidelock.net.StallLog;
import dev.tidelock.net.Stalls;
import dev.tidelock.net.Transport;
import dev.tidelock.net.TransportOptions;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The transport over TCP. It has one connection to each peer, and one tick that watches them all. */
public final class NettyTransport implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(NettyTransport.class);

    private final String serverId;
    private final String address;
    private final ServerLoop loop;
    final ChannelGroup channels;
    private final Dialler dialler;
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();
    private final Map<Integer, MessageHandler> messageHandlers = new ConcurrentHashMap<>();
    private final Map<Integer, RequestHandler> requestHandlers = new ConcurrentHashMap<>();
    private final List<Consumer<String>> lossListeners = new CopyOnWriteArrayList<>();
    private final Stalls stalls = new Stalls(System::nanoTime);
    private final StallLog stallLog = new StallLog("This server");
    private final long run = new SecureRandom().nextLong();
    private final WakingClock clock;
    private final Loop.Alarm ticks;
    private volatile String clusterId;
    private volatile boolean closed;
    private long collectedMillis = StallLog.collectingMillis();

    public NettyTransport(ServerLoop loop, TransportOptions options) throws IOException {
        serverId = options.serverId();
        clusterId = options.clusterId();
        MutualTls tls = options.tls() == null ? null : MutualTls.load(options.tls());
        dialler = new Dialler(options, tls);
        this.loop = loop;
        clock = new WakingClock(loop::nowNanos);
        ticks = loop.alarm(this::tick);
        channels = new DefaultChannelGroup(loop, true);
        Channel listener = listen(options.listen(), tls);
        int port = ((InetSocketAddress) listener.localAddress()).getPort();
        address = Objects.requireNonNullElse(
                options.advertisedAddress(),
                HostAndPort.fromParts(options.listen().getHostString(), port).toString());
        listener.config().setAutoRead(true);
        ticks.set(clock.nextTickNanos());
    }

    private Channel listen(InetSocketAddress at, @Nullable MutualTls tls) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(Sockets.listening())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Connection.configure(channel);
                        if (tls != null) {
                            channel.pipeline().addLast(tls.accept(channel.alloc()));
                        }
                        channel.pipeline().addLast(PeerConnection.accepted(NettyTransport.this));
                    }
                })
                .bind(at)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            close();
            throw new IOException(
                    "cannot listen for other servers on " + at.getHostString() + ":" + at.getPort() + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
        channels.add(bound.channel());
        return bound.channel();
    }

    @Override
    public String serverId() {
        return serverId;
    }

    @Override
    public String address() {
        return address;
    }

    @Override
    public void setClusterId(String clusterId) {
        this.clusterId = clusterId;
    }

    @Override
    public void setAddress(String serverId, String address) {
        peer(serverId).setAddress(address);
    }

    @Override
    public CompletableFuture<String> identify(String address, Duration timeout) {
        var inquiry = new Inquiry(this, address, timeout);
        dial(address, inquiry);
        return inquiry.serverId;
    }

    @Override
    public void send(String serverId, int channel, ByteString message) {
        check(channel, message.size());
        peer(serverId).send(new Frame(channel, Frame.Kind.MESSAGE, 0, message));
    }

    @Override
    public ServerLoop loop() {
        return loop;
    }

    @Override
    public long suspectedFromNanos(String serverId) {
        return peer(serverId).liveness.suspectedFromNanos();
    }

    @Override
    public CompletableFuture<byte[]> request(String serverId, int channel, byte[] request, Duration timeout) {
        check(channel, request.length);
        Peer peer = peer(serverId);
        var reply = new CompletableFuture<byte[]>();
        peer.send(new Frame(channel, Frame.Kind.REQUEST, peer.requests.register(reply, timeout), request));
        return reply;
    }

    private static void check(int channel, int bytes) {
        Objects.checkIndex(channel, Frame.CHANNELS);
        checkArgument(
                bytes <= MAX_MESSAGE_BYTES, "a message of %s bytes is over the limit of %s", bytes, MAX_MESSAGE_BYTES);
    }

    @Override
    public void onMessage(int channel, MessageHandler handler) {
        messageHandlers.put(channel, handler);
    }

    @Override
    public void onRequest(int channel, RequestHandler handler) {
        requestHandlers.put(channel, handler);
    }

    @Override
    public void onPeerLost(Consumer<String> listener) {
        lossListeners.add(listener);
    }

    @Override
    public Stalls stalls() {
        return stalls;
    }

    @Override
    public void close() {
        closed = true;
        ticks.close();
        onLoop(() -> peers.values().forEach(Peer::flush));
        channels.close().awaitUninterruptibly(5, TimeUnit.SECONDS);
        peers.values().forEach(peer -> peer.requests.failAll("this server is stopping"));
    }

    String clusterId() {
        return clusterId;
    }

    boolean isClosed() {
        return closed;
    }

    Hello hello(long losses) {
        return new Hello(clusterId, serverId, address, run, losses);
    }

    Peer peer(String id) {
        Peer known = peers.get(id);
        return known != null ? known : peers.computeIfAbsent(id, _ -> new Peer(this, id, new Liveness(clock, stalls)));
    }

    void dial(String address, Connection connection) {
        dialler.dial(address, loop, connection);
    }

    void onLoop(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException stopped) {
            closed = true;
        }
    }

    /** Any thread. */
    void atEndOfCycle(Runnable task) {
        if (loop.inEventLoop()) {
            loop.atEndOfCycle(task);
        } else {
            onLoop(() -> loop.atEndOfCycle(task));
        }
    }

    long nextTickNanos() {
        return clock.nextTickNanos();
    }

    private void tick() {
        long lateNanos = clock.tick();
        ticks.set(clock.nextTickNanos());
        long collected = StallLog.collectingMillis();
        stalls.note(lateNanos);
        stallLog.note(lateNanos, collected - collectedMillis);
        collectedMillis = collected;
        peers.values().forEach(Peer::tick);
    }

    void peerLost(String id) {
        if (!closed) {
            lossListeners.forEach(listener -> listener.accept(id));
        }
    }

    void dispatch(Peer from, Frame frame) {
        switch (frame.kind()) {
            case MESSAGE -> handleMessage(from, frame);
            case REQUEST -> handleRequest(from, frame);
            case REPLY, FAILURE -> from.requests.answer(frame);
        }
    }

    private void handleMessage(Peer from, Frame frame) {
        MessageHandler handler = messageHandlers.get(frame.channel());
        try {
            if (handler != null) {
                handler.handle(from.id, frame.array());
            }
        } catch (RuntimeException e) {
            LOG.error("The handler of channel {} failed on a message from {}", frame.channel(), from.id, e);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage only enqueues.
    private void handleRequest(Peer from, Frame frame) {
        int channel = frame.channel();
        long id = frame.requestId();
        RequestHandler handler = requestHandlers.getOrDefault(
                channel, (_, _) -> CompletableFuture.failedFuture(new IOException(serverId + " is not ready")));
        CompletableFuture.completedFuture(frame.array())
                .thenCompose(request -> handler.handle(from.id, request))
                .thenApply(reply -> {
                    check(channel, reply.length);
                    return new Frame(channel, Frame.Kind.REPLY, id, reply);
                })
                .exceptionally(failure -> new Frame(
                        channel, Frame.Kind.FAILURE, id, describe(failure).getBytes(UTF_8)))
                .thenAccept(from::send);
    }

    private static String describe(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    }
}
