package dev.tidelock.net.tcp;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import dev.tidelock.net.Bugs;
import dev.tidelock.net.Greeting;
import dev.tidelock.net.Levels;
import dev.tidelock.net.ServerLoop;
import dev.tidelock.net.Sockets;
import dev.tidelock.net.StallLog;
import dev.tidelock.net.Transport;
import dev.tidelock.net.TransportOptions;
import dev.tidelock.net.WakingClock;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The transport over TCP. It has one connection to each peer, and one tick that watches them all. */
public final class NettyTransport implements Transport {

    private final String serverId;
    private final String address;
    private final ServerLoop loop;
    final ChannelGroup channels;
    final RelayFinder relayFinder;
    private final Dialler dialler;
    private final boolean proxied;
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();
    private final Map<Integer, MessageHandler> messageHandlers = new ConcurrentHashMap<>();
    private final List<Consumer<String>> lossListeners = new CopyOnWriteArrayList<>();
    private final Stalls stalls = new Stalls(System::nanoTime);
    private final StallLog stallLog = new StallLog("This server");
    private final long run = new SecureRandom().nextLong();
    private final WakingClock clock;
    private final Runnable stopTicking;
    private final List<Consumer<Greeting>> strangerListeners = new CopyOnWriteArrayList<>();
    private final List<IntConsumer> laterLevelListeners = new CopyOnWriteArrayList<>();
    private volatile String clusterId;
    private volatile Levels levels;
    private volatile boolean closed;
    private long collectedMillis = StallLog.collectingMillis();

    public NettyTransport(ServerLoop loop, TransportOptions options) throws IOException {
        proxied = options.proxy() != null;
        serverId = options.serverId();
        clusterId = options.clusterId();
        levels = options.levels();
        MutualTls tls = options.tls() == null ? null : MutualTls.load(options.tls());
        dialler = new Dialler(options, tls);
        relayFinder = new RelayFinder(serverId, peers);
        messageHandlers.put(RelayFinder.CHANNEL, relayFinder::hear);
        this.loop = loop;
        clock = loop.wakingClock();
        stopTicking = clock.onTick(this::tick);
        channels = new DefaultChannelGroup(loop, true);
        Channel listener = listen(options.listen(), tls);
        int port = ((InetSocketAddress) listener.localAddress()).getPort();
        address = Objects.requireNonNullElse(
                options.advertisedAddress(),
                HostAndPort.fromParts(options.listen().getHostString(), port).toString());
        listener.config().setAutoRead(true);
    }

    private Channel listen(InetSocketAddress at, @Nullable MutualTls tls) throws IOException {
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channelFactory(Sockets.LISTENERS)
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
    public Levels levels() {
        return levels;
    }

    @Override
    public synchronized void requireLevel(int level) {
        levels = levels.requiring(level);
    }

    @Override
    public void onLaterLevel(IntConsumer listener) {
        laterLevelListeners.add(listener);
    }

    /** A server that has no cluster yet does not speak for one. */
    void noteLevel(Hello hello) {
        if (!hello.clusterId().isEmpty() && hello.suits(clusterId) && !levels.canRead(hello.levels())) {
            laterLevelListeners.forEach(
                    listener -> listener.accept(hello.levels().required()));
        }
    }

    boolean suits(Hello hello) {
        return hello.suits(clusterId) && hello.suits(levels);
    }

    void requireSuits(Hello hello) throws IOException {
        hello.requireSuits(clusterId, levels);
    }

    @Override
    public void setAddress(String serverId, String address) {
        peer(serverId).setAddress(address);
    }

    @Override
    public CompletableFuture<String> identify(String address, Duration timeout) {
        var inquiry = new Inquiry(this, address, timeout, id -> setAddress(id, address));
        dial(address, inquiry);
        return inquiry.serverId;
    }

    @Override
    public CompletableFuture<Greeting> inquire(String address, Duration timeout) {
        var inquiry = new Inquiry(this, address, timeout, _ -> {});
        dial(address, inquiry);
        return inquiry.greeting;
    }

    @Override
    public CompletableFuture<Boolean> isListening(String address, Duration timeout) {
        if (proxied) {
            return CompletableFuture.completedFuture(false);
        }
        // It outlasts the wait, so that its own end is not taken for an answer.
        var inquiry = new Inquiry(this, address, timeout.multipliedBy(2), _ -> {});
        dial(address, inquiry);
        return inquiry.greeting
                .handle((_, _) -> false)
                .completeOnTimeout(true, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(silent -> silent && inquiry.opened);
    }

    @Override
    public void onStranger(Consumer<Greeting> listener) {
        strangerListeners.add(listener);
    }

    void refused(Hello hello) {
        if (!hello.suits(clusterId)) {
            strangerListeners.forEach(listener -> listener.accept(hello.greeting()));
        }
    }

    @Override
    public void send(String serverId, int channel, ByteString message) {
        Objects.checkIndex(channel, Hello.AMENDMENT_CHANNEL);
        checkArgument(
                message.size() <= MAX_MESSAGE_BYTES,
                "a message of %s bytes is over the limit of %s",
                message.size(),
                MAX_MESSAGE_BYTES);
        peer(serverId).send(new Frame(channel, message));
    }

    @Override
    public ServerLoop loop() {
        return loop;
    }

    @Override
    public long suspectedFromNanos(String serverId) {
        return peer(serverId).peerLiveness.suspectedFromNanos();
    }

    @Override
    public void onMessage(int channel, MessageHandler handler) {
        messageHandlers.put(channel, handler);
    }

    @Override
    public void onPeerLost(Consumer<String> listener) {
        lossListeners.add(listener);
    }

    @Override
    public void disconnect(String serverId, String reason) {
        onLoop(() -> peer(serverId).lose(reason));
    }

    @Override
    public String whyLost(String serverId) {
        return peer(serverId).whyLost;
    }

    @Override
    public void close() {
        closed = true;
        stopTicking.run();
        onLoop(() -> peers.values().forEach(Peer::flush));
        channels.close().awaitUninterruptibly(5, TimeUnit.SECONDS);
    }

    String clusterId() {
        return clusterId;
    }

    boolean isClosed() {
        return closed;
    }

    Hello hello(long losses, String target) {
        return new Hello(clusterId, serverId, address, run, losses, target, levels, ByteString.EMPTY);
    }

    /** See {@link Peer#steadyAddress}. */
    @Nullable
    String steadyAddress(String id) {
        Peer peer = peers.get(id);
        return peer == null ? null : peer.steadyAddress();
    }

    Peer peer(String id) {
        Peer known = peers.get(id);
        return known != null
                ? known
                : peers.computeIfAbsent(id, _ -> new Peer(this, id, new PeerLiveness(clock, stalls)));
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

    private void tick(long lateNanos) {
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

    void dispatch(String from, int channel, byte[] message) {
        MessageHandler handler = messageHandlers.get(channel);
        try {
            if (handler != null) {
                handler.handle(from, message);
            }
        } catch (RuntimeException e) {
            Bugs.report("The handler of channel " + channel + " failed on a message from " + from, e);
        }
    }
}
