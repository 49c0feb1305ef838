package dev.tidelock.client;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SelectStrategy;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.IntSupplier;
import java.nio.channels.spi.SelectorProvider;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Spaces the wake-ups of a network thread that a crowd keeps busy, as a network card spaces its interrupts. Being woken costs
 * about as much as a message. The client's threads and a server's use it; it is no part of the client's API. See journal/crowds.md.
 */
public final class Coalescing implements SelectStrategy {
    private static final long GAP_NANOS = 3_000_000;

    private final BooleanSupplier crowded;
    private long wokeNanos = System.nanoTime();

    Coalescing(BooleanSupplier crowded) {
        this.crowded = crowded;
    }

    /** For a group of threads, each of which asks {@code crowded}. They use epoll if its native library is there. */
    public static IoHandlerFactory handlers(BooleanSupplier crowded) {
        SelectStrategyFactory strategies = () -> new Coalescing(crowded);
        return Epoll.isAvailable()
                ? EpollIoHandler.newFactory(0, strategies)
                : NioIoHandler.newFactory(SelectorProvider.provider(), strategies);
    }

    @Override
    public int calculateStrategy(IntSupplier poll, boolean hasTasks) throws Exception {
        if (hasTasks) {
            return poll.get();
        }
        if (!crowded.getAsBoolean()) {
            return SELECT;
        }
        LockSupport.parkNanos(wokeNanos + GAP_NANOS - System.nanoTime());
        wokeNanos = System.nanoTime();
        // If a task has come meanwhile, Netty would not look at the sockets.
        int ready = poll.get();
        return ready > 0 ? ready : SELECT;
    }
}
