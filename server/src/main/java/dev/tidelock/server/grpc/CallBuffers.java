package dev.tidelock.server.grpc;

import com.google.common.util.concurrent.RateLimiter;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.net.BbrRenewal;
import dev.tidelock.server.api.AnswerClaim;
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
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the network buffers of all gRPC calls together: unread requests, requests that have partly arrived, and
 * responses that the client has not taken in. HTTP/2 bounds each stream but not their sum, and a window once granted
 * cannot be taken back. So past the limit, the calls that have stalled for longest are cancelled. Large responses
 * wait for room in the pool of answers, so that clients which do read are only slowed. It handles a listening socket,
 * and any thread may ask.
 */
final class CallBuffers extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(CallBuffers.class);

    /** A response up to this size needs no room. */
    static final int SMALL_RESPONSE_BYTES = 64 << 10;

    private record Route(
            @Nullable SocketAddress from, @Nullable SocketAddress to) {}

    private record Client(Outlet outlet, ConnectionStreams streams) {}

    private final MemoryPlan plan;
    private final SessionRoom room;
    private final Metrics metrics;
    private final SharedPool.Claim allocated;
    private final BufferPool pool = new BufferPool(this::count);
    private final RateLimiter warnings = RateLimiter.create(0.1);
    private final Map<Route, Client> clients = new ConcurrentHashMap<>();

    CallBuffers(MemoryPlan plan, SessionRoom room, Metrics metrics) {
        this.room = room;
        this.plan = plan;
        this.metrics = metrics;
        this.allocated = plan.network.new Claim();
        metrics.watchStreamBuffers(() -> {
            count();
            return pool.pinnedDirectMemory();
        });
    }

    void install(NettyServerBuilder builder) {
        builder.withChildOption(ChannelOption.ALLOCATOR, pool)
                .addStreamTracerFactory(new ServerStreamTracer.Factory() {
                    @Override
                    public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
                        return new CallWatch(plan.network, CallBuffers.this::shed);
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
            var client = new Client(new Outlet(), new ConnectionStreams(plan.connections, room, channel));
            channel.pipeline().addFirst(client.outlet(), client.streams());
            BbrRenewal.addIfNeeded(channel);
            clients.put(route, client);
            channel.closeFuture().addListener(_ -> clients.remove(route, client));
        }
        context.fireChannelRead(accepted);
    }

    /** For the call that is starting on this thread. */
    StreamTransport carrier(ServerCall<?, ?> call) {
        CallWatch watch = CallWatch.current();
        Client client = clientOf(call);
        var answers = new AnswerClaim(
                plan.answers,
                client == null ? new Outlet() : client.outlet(),
                watch.seat()::isWindowShut,
                () -> shed(watch));
        return new StreamTransport(
                new Unsent(plan.answers, () -> shed(watch)),
                answers,
                watch::onSlowUpload,
                watch::ending,
                watch.seat()::heardAtNanos,
                client == null ? room.new Share(0) : client.streams().sessions);
    }

    /** For a connection that turns out not to speak HTTP/2. */
    FramedSessions framed(Channel channel, FramedSessions.Service service) {
        clients.remove(new Route(channel.remoteAddress(), channel.localAddress()));
        channel.pipeline().remove(ConnectionStreams.class);
        return new FramedSessions(
                service, channel.pipeline().get(Outlet.class), room.new Share(FramedSessions.STREAM_BYTES));
    }

    private @Nullable Client clientOf(ServerCall<?, ?> call) {
        return clients.get(new Route(
                call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR),
                call.getAttributes().get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR)));
    }

    private void count() {
        allocated.hold(pool.pinnedDirectMemory());
    }

    private void shed(CallWatch call) {
        call.cancel();
        noteShed();
    }

    void noteShed() {
        metrics.streamShed();
        if (warnings.tryAcquire()) {
            LOG.warn("Ending stalled gRPC streams, since clients' buffers are near their limit");
        }
    }
}
