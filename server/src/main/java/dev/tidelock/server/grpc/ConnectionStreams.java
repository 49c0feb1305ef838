package dev.tidelock.server.grpc;

import static java.util.Objects.requireNonNull;

import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.api.Connections;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Counts one connection's HTTP/2 streams towards the pool of connections, on that connection's thread. One that is being served
 * has a <i>seat</i>. The others are <i>strays</i>: they were refused, have yet to say what they want, or have ended without their
 * client closing them. gRPC keeps all of such a stream. So a connection that may not grow, and has more than a few, is not read
 * until they have been reset. One with no stream is idle, and makes way for other {@link Connections}.
 */
final class ConnectionStreams extends ChannelDuplexHandler {
    /** The most that an open stream takes while it holds nothing. */
    static final long STREAM_BYTES = 4 << 10;

    private static final int FREE_STRAYS = 4;
    private static final long RETRY_MILLIS = 100;

    /** One stream's claim to be served. */
    final class Seat {
        private final int stream;
        private final @Nullable Http2Stream state;

        private Seat(int stream) {
            this.stream = stream;
            state = requireNonNull(http2()).connection().stream(stream);
        }

        /** @throws dev.tidelock.server.api.ApiException if there is none */
        void require() {
            long seatedBytes = STREAM_BYTES * seated.size();
            if (!claim.tryHold("", seatedBytes, seatedBytes + STREAM_BYTES * (1 + strays))) {
                throw sessions.noSeat(seated.size());
            }
            seated.add(stream);
        }

        /** For a call that is bounded elsewhere and ends by itself, as an undeploy does. */
        void take() {
            seated.add(stream);
            count();
        }

        /** Whether the client lets nothing more of this stream be sent. Another thread may get a stale answer. */
        boolean isWindowShut() {
            Http2ConnectionHandler handler = http2;
            return handler == null
                    || state == null
                    || handler.encoder().flowController().windowSize(state) <= 0;
        }

        long heardAtNanos() {
            return heardAtNanos;
        }

        void leave() {
            seated.remove(stream);
            count();
            if (!reviewDue) {
                reviewDue = true;
                channel.eventLoop().execute(ConnectionStreams.this::review);
            }
        }
    }

    final SessionRoom.Share sessions;

    private final SharedPool.Claim claim;
    private final Channel channel;
    private final Set<Integer> seated = new HashSet<>(0);

    /** Null until the protocol has been negotiated. */
    private @Nullable Http2ConnectionHandler http2;

    private volatile long heardAtNanos;
    private int strays;
    private boolean reviewDue;
    private boolean paused;

    ConnectionStreams(SharedPool connections, SessionRoom room, Channel channel) {
        this.sessions = room.new Share(STREAM_BYTES);
        this.claim = connections.new Claim();
        this.channel = channel;
        Connections.setIdle(channel, true);
    }

    /** That of the stream whose headers are being read. */
    Seat seat() {
        return new Seat(requireNonNull(http2()).connection().remote().lastStreamCreated());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        heardAtNanos = System.nanoTime();
        context.fireChannelRead(bytes);
        review();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        context.fireChannelInactive();
        review();
    }

    /** It does not wait for the client's consent, as gRPC would. GOAWAY says that a call on its way has done nothing. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!event.equals(Connections.CROWDED)) {
            context.fireUserEventTriggered(event);
            return;
        }
        Http2ConnectionHandler handler = http2();
        if (handler != null) {
            if (handler.connection().numActiveStreams() > 0) {
                return;
            }
            var _ = handler.goAway(
                    channel.pipeline().context(handler),
                    handler.connection().remote().lastStreamCreated(),
                    Http2Error.NO_ERROR.code(),
                    Unpooled.EMPTY_BUFFER,
                    channel.newPromise());
            channel.flush();
        }
        var _ = context.close();
    }

    /** The HTTP/2 handler asks for more by itself. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (!paused) {
            context.read();
        }
    }

    private void review() {
        reviewDue = false;
        if (recount() && !paused) {
            pause(true);
            // Behind gRPC's own task, which writes the refusals.
            channel.eventLoop().execute(this::resetStrays);
        }
    }

    /** Returns whether this connection has too many strays. */
    private boolean recount() {
        Http2ConnectionHandler handler = channel.isActive() ? http2() : null;
        int now = handler == null ? 0 : Math.max(0, handler.connection().numActiveStreams() - seated.size());
        if (now != strays) {
            strays = now;
            count();
        }
        return strays > FREE_STRAYS && !claim.mayGrow();
    }

    private void count() {
        claim.hold(STREAM_BYTES * (seated.size() + strays));
    }

    private void resetStrays() {
        if (recount()) {
            Http2ConnectionHandler handler = requireNonNull(http2);
            ChannelHandlerContext context = channel.pipeline().context(handler);
            straysOf(handler).stream()
                    .sorted(Comparator.comparing(ConnectionStreams::hasEnded))
                    .skip(FREE_STRAYS)
                    .filter(stream -> !stream.isResetSent())
                    .forEach(stream -> reset(handler, context, stream));
            channel.flush();
        }
        // A stream goes only once its reset is written, which takes a client that reads.
        if (recount()) {
            var _ = channel.eventLoop().schedule(this::resetStrays, RETRY_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            pause(false);
        }
    }

    /** Oldest first. */
    private List<Http2Stream> straysOf(Http2ConnectionHandler handler) {
        List<Http2Stream> found = new ArrayList<>();
        try {
            handler.connection().forEachActiveStream(stream -> seated.contains(stream.id()) || found.add(stream));
        } catch (Http2Exception e) {
            throw new IllegalStateException("only a visitor throws this", e);
        }
        return found;
    }

    private static void reset(Http2ConnectionHandler handler, ChannelHandlerContext context, Http2Stream stream) {
        if (hasEnded(stream)) {
            var _ = handler.resetStream(context, stream.id(), Http2Error.NO_ERROR.code(), context.newPromise());
        } else {
            // This way gRPC hears of it. It is not REFUSED_STREAM, which would promise that the call has done nothing.
            handler.onError(
                    context,
                    false,
                    Http2Exception.streamError(stream.id(), Http2Error.ENHANCE_YOUR_CALM, "too many streams"));
        }
    }

    private static boolean hasEnded(Http2Stream stream) {
        return stream.state() == Http2Stream.State.HALF_CLOSED_LOCAL;
    }

    private void pause(boolean now) {
        paused = now;
        channel.config().setAutoRead(!now);
    }

    private @Nullable Http2ConnectionHandler http2() {
        if (http2 == null) {
            http2 = channel.pipeline().get(Http2ConnectionHandler.class);
            if (http2 != null) {
                watchIdleness(http2.connection());
            }
        }
        return http2;
    }

    private void watchIdleness(Http2Connection connection) {
        Connections.setIdle(channel, connection.numActiveStreams() == 0);
        connection.addListener(new Http2ConnectionAdapter() {
            @Override
            public void onStreamActive(Http2Stream stream) {
                Connections.setIdle(channel, false);
            }

            @Override
            public void onStreamClosed(Http2Stream stream) {
                Connections.setIdle(channel, connection.numActiveStreams() == 0);
            }
        });
    }
}
