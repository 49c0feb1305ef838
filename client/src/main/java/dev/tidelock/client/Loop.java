package dev.tidelock.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One of the process's network threads. It runs the sockets, timers and callbacks of the connections that it is given.
 *
 * <p>Silence is counted in its ticks, not in time, so that a pause of this process counts as a single tick.
 */
final class Loop {
    static final int TICK_MILLIS = 25;

    /** Epoll, whose timers are finer than a millisecond, is used if its native library is on the class path. */
    static final Class<? extends SocketChannel> SOCKET_TYPE =
            Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;

    private static final String THREAD_NAME = "tidelock-client";
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int THREADS =
            Integer.getInteger("tidelock.client.threads", Math.min(CORES, Math.max(8, Math.min(16, CORES * 3 / 8))));
    private static final EventLoopGroup GROUP = new MultiThreadIoEventLoopGroup(
            THREADS,
            new DefaultThreadFactory(THREAD_NAME, true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    private static final Map<EventLoop, Loop> LOOPS = new ConcurrentHashMap<>();

    private final EventLoop executor;
    private final Set<Runnable> tickers = new CopyOnWriteArraySet<>();
    private @Nullable Future<?> ticking;

    private Loop(EventLoop executor) {
        this.executor = executor;
    }

    static Loop next() {
        return LOOPS.computeIfAbsent(GROUP.next(), Loop::new);
    }

    static void refuseToBlock() {
        if (Thread.currentThread().getName().startsWith(THREAD_NAME)) {
            throw new IllegalStateException("a callback runs on a network thread, and must not make a blocking call");
        }
    }

    static int ticks(int millis) {
        return millis / TICK_MILLIS;
    }

    EventLoop executor() {
        return executor;
    }

    /** Call on this thread. */
    void addTicker(Runnable ticker) {
        tickers.add(ticker);
        if (ticking == null) {
            ticking = executor.scheduleWithFixedDelay(
                    () -> tickers.forEach(Runnable::run), TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Call on this thread. */
    void removeTicker(Runnable ticker) {
        tickers.remove(ticker);
        if (tickers.isEmpty() && ticking != null) {
            ticking.cancel(false);
            ticking = null;
        }
    }
}
