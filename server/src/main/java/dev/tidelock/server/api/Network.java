package dev.tidelock.server.api;

import com.google.common.collect.ImmutableList;
import dev.tidelock.client.Coalescing;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.net.Loop;
import dev.tidelock.net.ServerLoop;
import dev.tidelock.net.Sockets;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/** The threads that serve clients, shared by gRPC and HTTP. */
public final class Network implements AutoCloseable {
    private final ServerLoop loop;
    private final EventLoopGroup threads;
    private final ImmutableList<EventExecutor> each;
    private final Liveness liveness;
    private final Connections connections =
            new Connections(MemoryPlan.ofServer().connections, Connections::mostFilesOfProcess);

    public Network(ServerLoop loop) {
        this.loop = loop;
        threads = loop.hasSpareCores()
                ? Sockets.newThreads(
                        new DefaultThreadFactory("tidelock-api"), Coalescing.handlers(connections::areMany))
                : loop;
        each = ImmutableList.copyOf(threads);
        liveness = new Liveness(loop.wakingClock());
    }

    public Loop loop() {
        return loop;
    }

    public Liveness liveness() {
        return liveness;
    }

    public Connections connections() {
        return connections;
    }

    /** Always the same thread for the same key. */
    public EventExecutor threadFor(long key) {
        return each.get(Math.floorMod(key, each.size()));
    }

    public EventLoopGroup threads() {
        return threads;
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
        if (!threads.equals(loop)) {
            threads.shutdownGracefully(20, 2000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
        }
    }
}
