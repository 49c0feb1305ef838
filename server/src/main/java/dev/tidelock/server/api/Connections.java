package dev.tidelock.server.api;

import com.google.common.util.concurrent.RateLimiter;
import com.sun.management.UnixOperatingSystemMXBean;
import dev.tidelock.cluster.Commons;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps clients' connections from taking the heap and the open files that the shards need. At the limit, a new one takes
 * the place of the one that has been idle longest, or else is closed. It handles the listening sockets, on any thread.
 */
@ChannelHandler.Sharable
public final class Connections extends ChannelInboundHandlerAdapter {
    /** Sent through a connection's pipeline to ask it to close, if it is still idle. */
    public static final Object CROWDED = new Object();

    private static final Logger LOG = LoggerFactory.getLogger(Connections.class);

    /** The most that a connection takes while it holds nothing. One that takes more needs more places. */
    public static final long PLACE_BYTES = 8 << 10;

    private static final long HEAP_BYTES_EACH = 4 * PLACE_BYTES;

    private static final long FEWEST_SPARE_FILES = 384;
    private static final long SMALLEST_LIMIT = 64;

    private final LongSupplier limit;
    private final RateLimiter warnings = RateLimiter.create(1.0 / 60);

    // Guarded by this.
    private final SequencedSet<Channel> idle = new LinkedHashSet<>();
    private int open;

    public Connections(LongSupplier limit) {
        this.limit = limit;
    }

    static long limitOfProcess() {
        long files = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
        long spare = Math.max(FEWEST_SPARE_FILES, files / 8);
        return Math.max(
                SMALLEST_LIMIT,
                Math.min(
                        files - spare,
                        Commons.OF_PROCESS.allowed(Runtime.getRuntime().maxMemory() / HEAP_BYTES_EACH)));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel channel = (Channel) accepted;
        if (admit()) {
            var _ = channel.closeFuture().addListener(_ -> closed(channel));
            context.fireChannelRead(channel);
        } else {
            channel.unsafe().closeForcibly();
        }
    }

    /** An idle connection has no whole request, so closing it costs its client only a new one. */
    public synchronized void setIdle(Channel channel, boolean isIdle) {
        if (isIdle && channel.isActive()) {
            idle.addLast(channel);
        } else {
            idle.remove(channel);
        }
    }

    /** Takes further places for an open connection, or gives some back. One that gets none must close. */
    public synchronized boolean resize(int morePlaces) {
        for (int taken = 0; taken < morePlaces; taken++) {
            if (!admit()) {
                count(-taken);
                return false;
            }
        }
        count(Math.min(0, morePlaces));
        return true;
    }

    private synchronized boolean admit() {
        if (open >= limit.getAsLong()) {
            if (warnings.tryAcquire()) {
                LOG.warn("Clients have {} connections, the most that the heap and the limit on open files allow", open);
            }
            if (idle.isEmpty()) {
                return false;
            }
            idle.removeFirst().pipeline().fireUserEventTriggered(CROWDED);
        }
        count(1);
        return true;
    }

    private void count(int places) {
        open += places;
        Commons.OF_PROCESS.count(places * PLACE_BYTES);
    }

    private synchronized void closed(Channel channel) {
        count(-1);
        idle.remove(channel);
    }
}
