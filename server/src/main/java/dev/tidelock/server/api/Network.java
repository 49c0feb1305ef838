package dev.tidelock.server.api;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/** The threads that serve clients, shared by gRPC and HTTP. They are few, so that each wakes to a batch of work. */
public final class Network implements AutoCloseable {
    private static final int MOST_THREADS = 4;

    private final int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MOST_THREADS);
    private final EventLoopGroup threads = new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("tidelock-api"),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());

    public EventLoopGroup threads() {
        return threads;
    }

    public int threadCount() {
        return threadCount;
    }

    public Class<? extends ServerChannel> channelType() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    /** The one of these threads that is calling. */
    public EventExecutor current() {
        for (EventExecutor thread : threads) {
            if (thread.inEventLoop()) {
                return thread;
            }
        }
        throw new IllegalStateException(Thread.currentThread() + " is not a network thread");
    }

    @Override
    public void close() {
        threads.shutdownGracefully(20, 2000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
    }
}
