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
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/** A server's sockets. They are Linux's own where that can be, since far less code then runs for each message. */
public final class Sockets {
    public static final ChannelFactory<ServerChannel> LISTENERS = Sockets::newListener;

    /** In each group. They are few, so that each wakes to a batch of work. */
    private static final int THREADS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

    /** The coarsest step in which Linux counts time for TCP. */
    public static final long JIFFY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** In Linux's {@code tcp_info}, of which Netty reads only the start. */
    private static final int BYTES_RECEIVED_AT = 128;

    private static final RawUnixChannelOption TCP_INFO =
            new RawUnixChannelOption("tidelock.TCP_INFO", 6, 11, BYTES_RECEIVED_AT + Long.BYTES);

    private Sockets() {}

    public static EventLoopGroup newThreads(ThreadFactory factory) {
        return new MultiThreadIoEventLoopGroup(THREADS, factory, handlers());
    }

    static IoHandlerFactory handlers() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    private static ServerChannel newListener() {
        ServerChannel listener = Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
        listener.config().setRecvByteBufAllocator(new AcceptQuota());
        return listener;
    }

    /** What TCP takes the connection's round trip to be; 0 if the system does not say. */
    public static long roundTripNanos(Channel channel) {
        return TimeUnit.MICROSECONDS.toNanos(ask(channel, EpollTcpInfo::rtt));
    }

    /** Whether the system says when the connection's bytes came. */
    public static boolean areDated(Channel channel) {
        return channel instanceof EpollSocketChannel;
    }

    /** How long ago the connection's latest bytes reached this machine, to a jiffy; 0 if the system does not say. */
    public static long sinceReceivedNanos(Channel channel) {
        return TimeUnit.MILLISECONDS.toNanos(ask(channel, EpollTcpInfo::lastDataRecv));
    }

    /** How long ago a connection that has sent nothing yet was made, to a jiffy; 0 if the system does not say. */
    public static long sinceMadeNanos(Channel channel) {
        return TimeUnit.MILLISECONDS.toNanos(ask(channel, EpollTcpInfo::lastDataSent));
    }

    /** How many of the connection's bytes have reached this machine, read or not; 0 if the system does not say. */
    public static long receivedBytes(Channel channel) {
        try {
            ByteBuffer info = channel instanceof EpollSocketChannel socket
                    ? socket.config().getOption(TCP_INFO)
                    : null;
            return info == null
                    ? 0
                    : info.clear().order(ByteOrder.nativeOrder()).getLong(BYTES_RECEIVED_AT);
        } catch (ChannelException closed) {
            return 0;
        }
    }

    private static long ask(Channel channel, ToLongFunction<EpollTcpInfo> figure) {
        try {
            return channel instanceof EpollSocketChannel socket ? figure.applyAsLong(socket.tcpInfo()) : 0;
        } catch (ChannelException closed) {
            return 0;
        }
    }

    public static Class<? extends Channel> dialling() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }
}
