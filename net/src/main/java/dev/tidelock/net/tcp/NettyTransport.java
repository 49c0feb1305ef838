package dev.tidelock.net.tcp;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import dev.tidelock.net.Loop;
import dev.tidelock.net.ServerLoop;
import dev.tidelock.net.Sockets;
import dev.tidelock.net.Stalls;
import dev.tidelock.net.Transport;
import dev.tidelock.net.TransportOptions;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The transport over TCP. A server sends, replies included, only on connections that it dialled itself. */
public final class NettyTransport implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(NettyTransport.class);

    private final String serverId;
    private final String address;
    private final ServerLoop loops;
    final ChannelGroup channels;
    volatile boolean closed;
    private final Dialler dialler;
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();
    private final Map<Integer, MessageHandler> messageHandlers = new ConcurrentHashMap<>();
    private final Map<Integer, RequestHandler> requestHandlers = new ConcurrentHashMap<>();
    private final List<Consumer<String>> lossListeners = new CopyOnWriteArrayList<>();
    private final Stalls stalls = new Stalls(System::nanoTime);
    private volatile String clusterId;

    public NettyTransport(ServerLoop loop, TransportOptions options) throws IOException {
        serverId = options.serverId();
        clusterId = options.clusterId();
        MutualTls tls = options.tls() == null ? null : MutualTls.load(options.tls());
        dialler = new Dialler(options, tls);
        loops = loop;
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
                .group(loops)
                .channel(Sockets.listening())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(2048, 16 << 10, 256 << 10))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(tls.accept(channel.alloc()));
                        }
                        channel.pipeline().addLast(new AcceptedConnection(NettyTransport.this));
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
    public void removeAddress(String serverId) {
        peer(serverId).setAddress(null);
    }

    @Override
    public CompletableFuture<String> identify(String address, Duration timeout) {
        var identity = new CompletableFuture<String>();
        var listener = new DialledConnection.Listener() {
            @Override
            public void opened(DialledConnection connection, Hello hello) {
                setAddress(hello.serverId(), address);
                identity.complete(hello.serverId());
                connection.close("it has been identified");
            }

            @Override
            public void ended(String reason) {
                identity.completeExceptionally(new IOException("cannot reach " + address + ": " + reason));
            }
        };
        dial(address, loops.next(), new DialledConnection(this, timeout.toMillis(), 0, listener));
        return identity;
    }

    @Override
    public void send(String serverId, int channel, ByteString message) {
        check(channel, message.size());
        peer(serverId).send(new Frame(channel, Frame.Kind.MESSAGE, 0, message));
    }

    @Override
    public Loop loop() {
        return loops;
    }

    @Override
    public long suspectedFromNanos(String serverId) {
        long heardNanos = peer(serverId).heardNanos;
        return heardNanos < 0 ? 0 : heardNanos + stalls.patienceNanos(TimeUnit.MILLISECONDS.toNanos(500));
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
        channels.close().awaitUninterruptibly(5, TimeUnit.SECONDS);
        peers.values().forEach(peer -> peer.requests.failAll("this server is stopping"));
    }

    String clusterId() {
        return clusterId;
    }

    Hello hello(long lostRepliesUpTo) {
        return new Hello(clusterId, serverId, address, lostRepliesUpTo);
    }

    Peer peer(String id) {
        Peer known = peers.get(id);
        return known != null ? known : peers.computeIfAbsent(id, _ -> new Peer(this, id, loops));
    }

    void dial(String address, EventLoop loop, DialledConnection connection) {
        dialler.dial(address, loop, connection);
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
