package dev.tidelock.server.grpc;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tidelock.client.frames.FramedStream;
import dev.tidelock.client.frames.Frames;
import dev.tidelock.client.proto.Request;
import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.server.api.AnswerClaim;
import dev.tidelock.server.ports.PortResponse;
import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Presents one stream of {@link FramedSessions} as a gRPC call, so that a {@link PortStream} serves it. It belongs to the connection's thread. */
final class FramedCall extends ServerCall<Request, PortResponse> {
    private static final Logger LOG = LoggerFactory.getLogger(FramedCall.class);

    private static final FramedStream.Side<Request> SIDE = new FramedStream.Side<>(
            Request.parser(),
            Frames.RESPONSE_WINDOW,
            Frames.REQUEST_WINDOW,
            ResponseWriter.UNSENT_BYTES,
            RequestMarshaller.REQUEST_BYTES);

    private final FramedSessions connection;
    private final int id;
    private final Stream stream;
    private final SlowUpload upload = new SlowUpload();

    private Listener<Request> listener = new Listener<>() {};
    private CallWatch.Ending ending = CallWatch.Ending.OTHERWISE;

    /** Null unless the stream holds buffers. */
    private SharedPool.@Nullable Claim buffers;

    /** When a piece of a request last came, or a response was last queued, while it held buffers. */
    private volatile long progressAtNanos;

    private boolean ended;

    FramedCall(FramedSessions connection, int id) {
        this.connection = connection;
        this.id = id;
        this.stream = new Stream();
    }

    void start(@Nullable String authorization) {
        stream.register();
        SharedPool answers = connection.service.plan().answers;
        Runnable shed = this::shed;
        var transport = new StreamTransport(
                new Unsent(answers, shed),
                new AnswerClaim(answers, connection.outlet, stream::isWindowShut, shed),
                upload::onSlow,
                () -> ending,
                connection::heardAtNanos,
                connection.sessions);
        listener = connection.service.streams().start(this, transport, authorization, () -> {});
    }

    /** Any thread may call. */
    private void shed() {
        connection.service.onShed().run();
        connection.channel().eventLoop().execute(stream::abort);
    }

    @Override
    public void request(int count) {
        stream.request(count);
    }

    @Override
    public void sendHeaders(Metadata headers) {
        connection.send(Frames.OPEN, id);
    }

    @Override
    public void sendMessage(PortResponse response) {
        stream.send(response, response.encodedBytes(), PortResponse::writeTo);
        upload.answered();
        if (!isReady()) {
            progressAtNanos = System.nanoTime();
        }
    }

    @Override
    public boolean isReady() {
        return stream.isReady();
    }

    @Override
    public void close(Status status, Metadata trailers) {
        connection.channel().eventLoop().execute(stream::end);
    }

    @Override
    public boolean isCancelled() {
        return ended;
    }

    @Override
    public String getAuthority() {
        return connection.authority();
    }

    @Override
    public Attributes getAttributes() {
        return Attributes.newBuilder()
                .set(Grpc.TRANSPORT_ATTR_REMOTE_ADDR, connection.channel().remoteAddress())
                .build();
    }

    @Override
    public MethodDescriptor<Request, PortResponse> getMethodDescriptor() {
        return GrpcServer.SESSION;
    }

    final class Stream extends FramedStream<Request> {
        Stream() {
            super(connection, FramedCall.this.id, SIDE);
        }

        @Override
        protected void onMessage(Request request) {
            listener.onMessage(request);
        }

        @Override
        protected void onReady() {
            listener.onReady();
        }

        @Override
        protected void onArrival() {
            long nowNanos = connection.heardAtNanos();
            upload.arrived(nowNanos);
            if (buffers != null) {
                progressAtNanos = nowNanos;
            }
        }

        @Override
        protected void onTooLarge() {
            listener.onMessage(RequestMarshaller.TOO_LARGE);
        }

        @Override
        protected void onFailure(Exception cause) {
            if (!(cause instanceof InvalidProtocolBufferException)) {
                LOG.error("Could not serve a request", cause);
            }
        }

        @Override
        protected void onBuffers() {
            if (holdsBuffers() && buffers == null) {
                progressAtNanos = System.nanoTime();
                buffers = new BufferClaim(
                        connection.service.plan().network, () -> progressAtNanos, FramedCall.this::shed);
                buffers.awaitClient();
            } else if (!holdsBuffers() && buffers != null) {
                buffers.release();
                buffers = null;
            }
        }

        @Override
        protected void onEnd(End how) {
            ended = true;
            ending = switch (how) {
                case HERE -> CallWatch.Ending.OTHERWISE;
                case BY_PEER -> CallWatch.Ending.CANCELLED;
                case WITH_CONNECTION ->
                    connection.wasClosedByClient() ? CallWatch.Ending.DISCONNECTED : CallWatch.Ending.OTHERWISE;
            };
            onBuffers();
            connection.countSeats();
            listener.onComplete();
        }
    }
}
