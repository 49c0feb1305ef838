package dev.tidelock.server.grpc;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidelock.client.frames.Frames;
import dev.tidelock.client.frames.Multiplexer;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Connections;
import dev.tidelock.server.api.Outlet;
import dev.tidelock.server.ports.ShardSession;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The server's end of a connection that speaks {@link Frames}. Each of its streams is a {@link FramedCall}. It belongs to the connection's thread. */
final class FramedSessions extends Multiplexer {
    private static final Logger LOG = LoggerFactory.getLogger(FramedSessions.class);

    /** The most that an open stream takes while it holds nothing. */
    static final long STREAM_BYTES = 3 << 10;

    /** A connection is pinged after so many looks that found it quiet, and closed after twice as many. A pause of this server counts as one. */
    private static final int QUIET_LOOKS = 4;

    private static final int LONGEST_AUTHORITY_BYTES = 1024;

    /**
     * What all such connections of one listener share.
     *
     * @param onShed told of each stream that is ended for its buffers
     */
    record Service(GrpcServer.Streams streams, MemoryPlan plan, IntSupplier pingAfterMillis, Runnable onShed) {}

    final Service service;
    final Outlet outlet;
    final SessionRoom.Share sessions;

    private final SharedPool.Claim seats;
    private @Nullable Future<?> keepalive;
    private String authority = "";
    private volatile long heardAtNanos;
    private int quietLooks;
    private boolean reset;

    FramedSessions(Service service, Outlet outlet, SessionRoom.Share sessions) {
        this.service = service;
        this.outlet = outlet;
        this.sessions = sessions;
        this.seats = service.plan().connections.new Claim();
    }

    String authority() {
        return authority;
    }

    long heardAtNanos() {
        return heardAtNanos;
    }

    /** Whether a closed connection was closed by its client. */
    boolean wasClosedByClient() {
        return reset || !wasClosedHere();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        super.handlerAdded(context);
        long millis = TimeUnit.SECONDS.toMillis(GrpcServer.KEEPALIVE_SECONDS) / QUIET_LOOKS;
        keepalive = context.executor().scheduleWithFixedDelay(this::look, millis, millis, TimeUnit.MILLISECONDS);
    }

    private void look() {
        if (++quietLooks == QUIET_LOOKS + 1) {
            send(Frames.PING, 0);
        } else if (quietLooks > 2 * QUIET_LOOKS) {
            close();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        heardAtNanos = System.nanoTime();
        quietLooks = 0;
        super.channelRead(context, bytes);
    }

    @Override
    protected void onGreeted() {
        sendPreface();
    }

    @Override
    protected void onControl(int type, int stream, ByteBuf payload) {
        if (type == Frames.HELLO && payload.readableBytes() <= LONGEST_AUTHORITY_BYTES) {
            authority = payload.toString(UTF_8);
        } else if (type == Frames.OPEN && stream(stream) == null) {
            open(stream, payload.isReadable() ? payload.toString(US_ASCII) : null);
        } else if (type != Frames.PONG) {
            throw new CorruptedFrameException("a frame of type " + type + " is out of place");
        }
    }

    private void open(int id, @Nullable String authorization) {
        try {
            long seatedBytes = STREAM_BYTES * streams();
            if (streams() >= GrpcServer.STREAMS_PER_CONNECTION) {
                throw SessionRoom.connectionIsFull(streams());
            } else if (!seats.tryHold("", seatedBytes, seatedBytes + STREAM_BYTES)) {
                throw sessions.noSeat(streams());
            }
        } catch (ApiException e) {
            refuse(id, ShardSession.lastResponse(e));
            return;
        }
        Connections.setIdle(channel(), false);
        new FramedCall(this, id).start(authorization);
    }

    /** It keeps nothing of the stream. */
    private void refuse(int id, Response reason) {
        send(Frames.OPEN, id);
        send(Frames.LAST, id, reason.toByteArray());
        send(Frames.END, id);
    }

    /** A stream has ended. */
    void countSeats() {
        seats.hold(STREAM_BYTES * streams());
    }

    @Override
    protected void onPartOfFrame(int stream) {
        if (stream(stream) instanceof FramedCall.Stream uploading) {
            uploading.onArrival();
        }
    }

    @Override
    protected int pongNumber() {
        return service.pingAfterMillis().getAsInt();
    }

    @Override
    protected void onIdle() {
        Connections.setIdle(channel(), true);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event.equals(Connections.CROWDED) && streams() == 0) {
            close();
        }
    }

    /** Only gRPC writes through here, to say that the server stops. */
    @Override
    public void write(ChannelHandlerContext context, Object command, ChannelPromise promise) {
        close(context, promise);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        reset |= cause instanceof IOException && !wasClosedHere();
        LOG.debug("Closing a client's connection", cause);
        close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (keepalive != null) {
            keepalive.cancel(false);
        }
        super.channelInactive(context);
    }
}
