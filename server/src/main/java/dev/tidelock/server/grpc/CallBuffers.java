package dev.tidelock.server.grpc;

import com.google.common.util.concurrent.RateLimiter;
import dev.tidelock.server.metrics.Metrics;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.ChannelOption;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the network buffers of all gRPC calls together: unread requests, requests that have partly arrived, and
 * responses that the client has not taken in. HTTP/2 bounds each stream but not their sum, and a window once granted
 * cannot be taken back. So past the limit, the calls that have stalled for longest are cancelled. Large responses
 * wait before it comes to that, so that clients which do read are only slowed. Any thread.
 */
final class CallBuffers {
    private static final Logger LOG = LoggerFactory.getLogger(CallBuffers.class);

    /** Room for the largest deploy. */
    private static final long LEAST_LIMIT_BYTES = 96 << 20;

    /** What one call holds is not known. If it is less than this, the excess grows, and with it the calls that go. */
    private static final int EXCESS_BYTES_PER_CALL = 512 << 10;

    private static final int SMALL_RESPONSE_BYTES = 64 << 10;

    /** How long a call may stall while responses wait for its buffers. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final long limitBytes;
    private final Metrics metrics;
    private final BufferPool pool = new BufferPool(this::count);
    private final Set<CallWatch> calls = ConcurrentHashMap.newKeySet();
    private final RateLimiter warnings = RateLimiter.create(0.1);
    private volatile boolean crowded;

    /** The JVM allows as much outside the heap as in it, and the traffic between servers needs its share. */
    CallBuffers(long heapBytes, Metrics metrics) {
        limitBytes = Math.max(LEAST_LIMIT_BYTES, heapBytes / 3);
        this.metrics = metrics;
        metrics.watchStreamBuffers(pool::pinnedDirectMemory);
    }

    void install(NettyServerBuilder builder) {
        builder.withChildOption(ChannelOption.ALLOCATOR, pool)
                .addStreamTracerFactory(new ServerStreamTracer.Factory() {
                    @Override
                    public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
                        return new CallWatch(calls);
                    }
                })
                .intercept(new ServerInterceptor() {
                    @Override
                    public <Q, A> ServerCall.Listener<Q> interceptCall(
                            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
                        return next.startCall(CallWatch.current().watch(call), headers);
                    }
                });
    }

    /** Whether a response may be encoded now. If not, ask again soon. */
    boolean admits(int responseBytes) {
        if (responseBytes <= SMALL_RESPONSE_BYTES || !crowded) {
            return true;
        }
        count();
        if (crowded) {
            shed(1, PATIENCE_NANOS);
        }
        return !crowded;
    }

    private void count() {
        long usedBytes = pool.pinnedDirectMemory();
        crowded = usedBytes > limitBytes / 4 * 3;
        if (usedBytes > limitBytes) {
            shed(1 + (usedBytes - limitBytes) / EXCESS_BYTES_PER_CALL, 0);
        }
    }

    private synchronized void shed(long most, long leastStallNanos) {
        record Stall(CallWatch call, long nanos) {}
        long nowNanos = System.nanoTime();
        List<Stall> longest = calls.stream()
                .filter(CallWatch::isStalled)
                .map(call -> new Stall(call, nowNanos - call.progressAtNanos()))
                .filter(stall -> stall.nanos() >= leastStallNanos)
                .sorted(Comparator.comparingLong(Stall::nanos).reversed())
                .limit(most)
                .toList();
        for (Stall stall : longest) {
            stall.call().cancel();
            metrics.streamShed();
        }
        if (!longest.isEmpty() && warnings.tryAcquire()) {
            LOG.warn(
                    "Ending stalled gRPC streams, since clients' buffers are near their limit of {} MiB",
                    limitBytes >> 20);
        }
    }
}
