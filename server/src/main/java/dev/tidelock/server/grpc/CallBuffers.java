package dev.tidelock.server.grpc;

import com.google.common.util.concurrent.RateLimiter;
import dev.tidelock.server.api.AnswerBudget;
import dev.tidelock.server.api.Outlet;
import dev.tidelock.server.metrics.Metrics;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.net.SocketAddress;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the network buffers of all gRPC calls together: unread requests, requests that have partly arrived, and
 * responses that the client has not taken in. HTTP/2 bounds each stream but not their sum, and a window once granted
 * cannot be taken back. So past the limit, the calls that have stalled for longest are cancelled. Large responses
 * wait for room in a budget of their own, so that clients which do read are only slowed. It handles a listening socket,
 * and any thread may ask.
 */
final class CallBuffers extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(CallBuffers.class);

    /** Room for the largest deploy. */
    private static final long LEAST_LIMIT_BYTES = 96 << 20;

    /** What one call holds is not known. If it is less than this, the excess grows, and with it the calls that go. */
    private static final int EXCESS_BYTES_PER_CALL = 512 << 10;

    /** A response up to this size needs no room. */
    static final int SMALL_RESPONSE_BYTES = 64 << 10;

    private record Route(
            @Nullable SocketAddress from, @Nullable SocketAddress to) {}

    private record Client(Outlet outlet, ConnectionStreams streams) {}

    private final StreamQuota quota;
    private final long limitBytes;
    private final Metrics metrics;
    private final BufferPool pool = new BufferPool(this::count);
    private final Set<CallWatch> calls = ConcurrentHashMap.newKeySet();
    private final RateLimiter warnings = RateLimiter.create(0.1);
    private final Map<Route, Client> clients = new ConcurrentHashMap<>();
    private final AnswerBudget responses;
    private final Unsent.Budget unsent;

    /** The JVM allows as much outside the heap as in it, and the traffic between servers needs its share. */
    CallBuffers(long heapBytes, Metrics metrics) {
        limitBytes = Math.max(LEAST_LIMIT_BYTES, heapBytes / 3);
        quota = new StreamQuota(heapBytes);
        responses = new AnswerBudget(limitBytes / 2);
        unsent = new Unsent.Budget(heapBytes);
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
                        Client client = clientOf(call);
                        if (client == null) {
                            call.close(Status.UNAVAILABLE.withDescription("the connection has closed"), new Metadata());
                            return new ServerCall.Listener<>() {};
                        }
                        return next.startCall(
                                CallWatch.current().watch(call, client.streams().seat()), headers);
                    }
                });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        if (accepted instanceof Channel channel) {
            Route route = new Route(channel.remoteAddress(), channel.localAddress());
            var client = new Client(new Outlet(), new ConnectionStreams(quota, channel));
            channel.pipeline().addFirst(client.outlet(), client.streams());
            clients.put(route, client);
            channel.closeFuture().addListener(_ -> clients.remove(route, client));
        }
        context.fireChannelRead(accepted);
    }

    /** Room for the large responses of the call that is starting on this thread. */
    AnswerBudget.Claim claim(ServerCall<?, ?> call) {
        CallWatch watch = CallWatch.current();
        Client client = clientOf(call);
        return responses.claim(
                client == null ? new Outlet() : client.outlet(), watch.seat()::isWindowShut, () -> shed(watch));
    }

    /** A queue for the responses of the call that is starting on this thread. */
    Unsent queue() {
        CallWatch watch = CallWatch.current();
        return new Unsent(unsent, () -> shed(watch));
    }

    private @Nullable Client clientOf(ServerCall<?, ?> call) {
        return clients.get(new Route(
                call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR),
                call.getAttributes().get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR)));
    }

    private void count() {
        long usedBytes = pool.pinnedDirectMemory();
        if (usedBytes > limitBytes) {
            shedLongestStalled(1 + (usedBytes - limitBytes) / EXCESS_BYTES_PER_CALL);
        }
    }

    private synchronized void shedLongestStalled(long most) {
        record Stall(CallWatch call, long nanos) {}
        long nowNanos = System.nanoTime();
        calls.stream()
                .filter(CallWatch::isStalled)
                .map(call -> new Stall(call, nowNanos - call.progressAtNanos()))
                .sorted(Comparator.comparingLong(Stall::nanos).reversed())
                .limit(most)
                .forEach(stall -> shed(stall.call()));
    }

    private void shed(CallWatch call) {
        call.cancel();
        metrics.streamShed();
        if (warnings.tryAcquire()) {
            LOG.warn(
                    "Ending stalled gRPC streams, since clients' buffers are near their limit of {} MiB",
                    limitBytes >> 20);
        }
    }
}
