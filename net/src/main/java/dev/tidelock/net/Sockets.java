package dev.tidelock.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A server's sockets. They are Linux's own where that can be, since far less code then runs for each message. */
public final class Sockets {
    public static final ChannelFactory<ServerChannel> LISTENERS = Sockets::newListener;

    /** In each group. They are few, so that each wakes to a batch of work. */
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

    private Sockets() {}

    public static EventLoopGroup newThreads(ThreadFactory factory, IoHandlerFactory handlers) {
        return new MultiThreadIoEventLoopGroup(THREADS, factory, handlers);
    }

    static IoHandlerFactory handlers() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    private static ServerChannel newListener() {
        ServerChannel listener = Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
        listener.config().setRecvByteBufAllocator(new AcceptQuota());
        return listener;
    }

    /** Whether bytes of the connection have left this machine so lately; false if the system does not say. */
    public static boolean hasSentWithin(Channel channel, long nanos) {
        EpollTcpInfo info = tcpInfo(channel);
        return info != null && TimeUnit.MILLISECONDS.toNanos(info.lastDataSent()) < nanos;
    }

    /** What TCP takes the connection's round trip to be; 0 if the system does not say. */
    public static long roundTripNanos(Channel channel) {
        EpollTcpInfo info = tcpInfo(channel);
        return info == null ? 0 : TimeUnit.MICROSECONDS.toNanos(info.rtt());
    }

    private static @Nullable EpollTcpInfo tcpInfo(Channel channel) {
        try {
            return channel instanceof EpollSocketChannel socket ? socket.tcpInfo() : null;
        } catch (ChannelException closed) {
            return null;
        }
    }

    public static Class<? extends Channel> dialling() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }
}
