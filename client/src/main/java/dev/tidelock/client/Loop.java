package dev.tidelock.client;

import com.google.common.collect.Iterables;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One of the process's network threads. It runs the sockets, timers and callbacks of the connections that it is given.
 *
 * <p>Silence is counted in its ticks, not in time, so that a pause of this process counts as a single tick.
 */
final class Loop {
    static final int TICK_MILLIS = 25;
    static final int LONGEST_SLEEP_TICKS = 30;

    /** Epoll, whose timers are finer than a millisecond, is used if its native library is on the class path. */
    static final Class<? extends SocketChannel> SOCKET_TYPE =
            Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;

    private static final String THREAD_NAME = "tidelock-client";
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    static final int THREADS =
            Integer.getInteger("tidelock.client.threads", Math.min(CORES, Math.max(8, Math.min(16, CORES * 3 / 8))));
    private static final int CROWD_PER_THREAD = 150;
    private static final AtomicInteger ALL_TICKERS = new AtomicInteger();
    private static final EventLoopGroup GROUP = new MultiThreadIoEventLoopGroup(
            THREADS, new DefaultThreadFactory(THREAD_NAME, true), Coalescing.handlers(Loop::isCrowded));
    private static final Map<EventLoop, Loop> LOOPS = new ConcurrentHashMap<>();

    private final EventLoop executor;
    /** A timing wheel. A ticker that was woken early also stays in its old slot, where it is no longer due. */
    private final List<Queue<Ticker>> wheel = Stream.<Queue<Ticker>>generate(ArrayDeque::new)
            .limit(LONGEST_SLEEP_TICKS + 2)
            .toList();

    private final AtomicLong tick = new AtomicLong();
    private int tickers;
    private @Nullable Future<?> ticking;

    private Loop(EventLoop executor) {
        this.executor = executor;
    }

    static Loop next() {
        return LOOPS.computeIfAbsent(GROUP.next(), Loop::new);
    }

    static Loop at(int index) {
        return LOOPS.computeIfAbsent((EventLoop) Iterables.get(GROUP, index), Loop::new);
    }

    private static boolean isCrowded() {
        return ALL_TICKERS.get() > CROWD_PER_THREAD * THREADS;
    }

    static boolean mayBlock() {
        return !Thread.currentThread().getName().startsWith(THREAD_NAME);
    }

    static void refuseToBlock() {
        if (!mayBlock()) {
            throw new IllegalStateException("a callback runs on a network thread, and must not make a blocking call");
        }
    }

    static int ticks(int millis) {
        return millis / TICK_MILLIS;
    }

    EventLoop executor() {
        return executor;
    }

    /** The number of the latest tick. Any thread may ask. */
    long tick() {
        return tick.get();
    }

    // The rest is for a Ticker, on this thread.
    void visitAt(long dueTick, Ticker ticker) {
        slot(dueTick).add(ticker);
    }

    void tickerStarted() {
        ALL_TICKERS.incrementAndGet();
        if (tickers++ == 0) {
            ticking = executor.scheduleWithFixedDelay(this::advance, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    void tickerStopped() {
        ALL_TICKERS.decrementAndGet();
        if (--tickers == 0 && ticking != null) {
            ticking.cancel(false);
            wheel.forEach(Queue::clear);
        }
    }

    private void advance() {
        Queue<Ticker> due = slot(tick.incrementAndGet());
        for (Ticker ticker = due.poll(); ticker != null; ticker = due.poll()) {
            ticker.runIfDue();
        }
    }

    private Queue<Ticker> slot(long dueTick) {
        return wheel.get((int) (dueTick % wheel.size()));
    }
}
