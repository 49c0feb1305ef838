package dev.tidelock.server.api;

import static java.util.Objects.requireNonNullElse;

import com.google.common.util.concurrent.RateLimiter;
import com.sun.management.UnixOperatingSystemMXBean;
import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.engine.Pool;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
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
    private static final AttributeKey<Long> IDLE_SINCE_NANOS = AttributeKey.valueOf("idleSinceNanos");

    /** The most that a connection takes while it holds nothing.  */
    public static final long PLACE_BYTES = 8 << 10;

    /** As the owner of them all, so that they leave some of the pool to streams. */
    private static final String OWNER = "connections";

    private static final long FEWEST_SPARE_FILES = 384;
    private static final long SMALLEST_LIMIT = 64;
    private static final int MANY = 600;

    private final SharedPool memory;
    private final SharedPool files;
    private final AtomicInteger open = new AtomicInteger();
    private final RateLimiter warnings = RateLimiter.create(1.0 / 60);

    public Connections(SharedPool memory, LongSupplier mostFiles) {
        this.memory = memory;
        this.files = new SharedPool(mostFiles);
    }

    static long mostFilesOfProcess() {
        long files = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
        return Math.max(SMALLEST_LIMIT, files - Math.max(FEWEST_SPARE_FILES, files / 8));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel channel = (Channel) accepted;
        SharedPool.Claim file = new IdleClaim(files, channel, () -> makeWay(channel));
        SharedPool.Claim place = new IdleClaim(memory, channel, () -> makeWay(channel));
        if (file.tryHold("", 0, 1) && tryHold(place, PLACE_BYTES)) {
            for (SharedPool.Claim claim : List.of(file, place)) {
                claim.awaitClient();
                var _ = channel.closeFuture().addListener(_ -> claim.release());
            }
            open.incrementAndGet();
            var _ = channel.closeFuture().addListener(_ -> open.decrementAndGet());
            context.fireChannelRead(channel);
        } else {
            warn();
            file.release();
            channel.unsafe().closeForcibly();
        }
    }

    /** Whether they are a crowd, whose messages each carry little. This takes no lock. */
    boolean areMany() {
        return open.get() > MANY;
    }

    /** An idle connection has no whole request, so closing it costs its client only a new one. This takes no lock. */
    public static void setIdle(Channel channel, boolean isIdle) {
        channel.attr(IDLE_SINCE_NANOS).set(isIdle ? System.nanoTime() : Pool.Evictable.NOT_STALLED);
    }

    /** For what an open connection holds beyond {@link #PLACE_BYTES}. */
    public SharedPool.Claim newClaim() {
        return memory.new Claim();
    }

    /** A connection that is refused must close. */
    public boolean tryHold(SharedPool.Claim claim, long bytes) {
        return claim.tryHold(OWNER, 0, bytes);
    }

    private void warn() {
        if (warnings.tryAcquire()) {
            LOG.warn(
                    "Clients have {} connections, the most that the heap and the limit on open files allow",
                    files.usedBytes());
        }
    }

    private void makeWay(Channel channel) {
        warn();
        channel.pipeline().fireUserEventTriggered(CROWDED);
    }

    /** It counts as stalled from the moment at which its connection is idle. */
    private static final class IdleClaim extends SharedPool.Claim {
        private final Channel channel;

        IdleClaim(SharedPool pool, Channel channel, Runnable onEvicted) {
            pool.super(onEvicted);
            this.channel = channel;
        }

        @Override
        protected long stalledSinceNanos(long sinceNanos, long nowNanos, SharedPool.Claim rival) {
            return requireNonNullElse(channel.attr(IDLE_SINCE_NANOS).get(), NOT_STALLED);
        }
    }
}
