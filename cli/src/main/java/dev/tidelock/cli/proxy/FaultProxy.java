package dev.tidelock.cli.proxy;

import dev.tidelock.cli.proxy.Network.Link;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * An HTTP CONNECT proxy on loopback that delays and partitions the traffic between the servers of a local cluster. A
 * server gives its id as the proxy user name.
 */
public final class FaultProxy implements AutoCloseable {
    /** A POST here makes the proxy ask for its network again. It carries no data, so it needs no credentials. */
    public static final String RELOAD_PATH = "/reload";

    /** Java's own selector rounds timers to whole milliseconds. */
    private static final boolean EPOLL = Epoll.isAvailable();

    /** By default it would read once for each wake-up, and megabytes would queue in the sockets. */
    private static final RecvByteBufAllocator READ_SIZES =
            new AdaptiveRecvByteBufAllocator(4 << 10, 16 << 10, 256 << 10).maxMessagesPerRead(16);

    private static final int REQUEST_BYTES_MAX = 1024;

    private final Supplier<Network> source;
    private final Set<Tunnel> tunnels = ConcurrentHashMap.newKeySet();
    private final EventLoopGroup loops;
    private final Channel listener;
    private volatile Network network;

    public FaultProxy(int port, Supplier<Network> source) {
        this.source = source;
        network = source.get();
        loops = new MultiThreadIoEventLoopGroup(
                Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 8),
                EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        listener = new ServerBootstrap()
                .group(loops)
                .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, READ_SIZES)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Tunnel tunnel = new Tunnel(FaultProxy.this, channel);
                        tunnels.add(tunnel);
                        channel.pipeline()
                                .addLast(new HttpServerCodec(), new HttpObjectAggregator(REQUEST_BYTES_MAX), tunnel);
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), port)
                .syncUninterruptibly()
                .channel();
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    /** Applies the source's current partitions to all connections, and its delays to new ones. */
    public synchronized void reload() {
        network = source.get();
        tunnels.forEach(Tunnel::networkChanged);
    }

    public void awaitClose() throws InterruptedException {
        listener.closeFuture().await();
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    Network network() {
        return network;
    }

    boolean isBlocked(Link link) {
        return network.blocked().contains(link);
    }

    void forget(Tunnel tunnel) {
        tunnels.remove(tunnel);
    }

    Bootstrap dialOn(EventLoop loop) {
        return new Bootstrap()
                .group(loop)
                .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.RECVBUF_ALLOCATOR, READ_SIZES)
                .handler(new ChannelInboundHandlerAdapter());
    }
}
