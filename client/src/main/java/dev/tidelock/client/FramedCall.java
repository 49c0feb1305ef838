package dev.tidelock.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.tidelock.client.frames.FramedStream;
import dev.tidelock.client.frames.Frames;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A call of {@code Ports.Session} on a {@link FramedChannel}. It reads all responses as they come, and keeps its requests until it has
 * a token and a way. Owned by the connection's loop.
 */
final class FramedCall extends ClientCall<Request, Response> {
    private static final FramedStream.Side<Response> SIDE = new FramedStream.Side<>(
            Response.parser(), Frames.REQUEST_WINDOW, Frames.RESPONSE_WINDOW, 32 << 10, Servers.MAX_MESSAGE_BYTES);

    private final FramedChannel channel;

    private Listener<Response> listener = new Listener<>() {};
    private @Nullable List<Request> early = new ArrayList<>(1);

    /** Empty if none is to be sent. Null until it is known, and once it has been. */
    private @Nullable String authorization;

    private @Nullable Stream stream;
    private @Nullable ClientCall<Request, Response> grpc;
    private boolean closed;

    FramedCall(FramedChannel channel) {
        this.channel = channel;
    }

    @Override
    public void start(Listener<Response> responses, Metadata headers) {
        listener = responses;
        channel.add(this);
        channel.servers.authorize(
                channel.authority(),
                header -> {
                    authorization = header;
                    channel.serve(this);
                },
                status -> {
                    channel.remove(this);
                    fail(status);
                });
    }

    boolean hasToken() {
        return authorization != null;
    }

    void open(FramedConnection connection) {
        int id = connection.nextStream();
        stream = new Stream(connection, id);
        stream.register();
        stream.request(Integer.MAX_VALUE);
        connection.send(Frames.OPEN, id, requireNonNull(authorization).getBytes(US_ASCII));
        sendEarly();
    }

    void passTo(ClientCall<Request, Response> call) {
        grpc = call;
        call.start(listener, new Metadata());
        call.request(Integer.MAX_VALUE);
        sendEarly();
    }

    private void sendEarly() {
        List<Request> requests = requireNonNull(early);
        early = null;
        authorization = null;
        requests.forEach(this::sendMessage);
    }

    void fail(Status status) {
        if (!closed) {
            closed = true;
            channel.servers.loop().executor().execute(() -> listener.onClose(status, new Metadata()));
        }
    }

    @Override
    public void sendMessage(Request request) {
        if (stream != null) {
            stream.send(request);
        } else if (grpc != null) {
            grpc.sendMessage(request);
        } else {
            requireNonNull(early).add(request);
        }
    }

    @Override
    public boolean isReady() {
        return stream != null ? stream.isReady() : grpc != null && grpc.isReady();
    }

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {
        closed = true;
        channel.remove(this);
        if (stream != null) {
            stream.abort();
        } else if (grpc != null) {
            grpc.cancel(message, cause);
        }
    }

    @Override
    public void request(int count) {}

    @Override
    public void halfClose() {
        throw new UnsupportedOperationException("a session ends its stream by cancelling it");
    }

    void onPong(Response pong) {
        if (stream != null && stream.listens && !closed) {
            channel.traffic.noteArrival();
            listener.onMessage(pong);
        }
    }

    /**
     * Once its own ping has been answered, its server has read all that it sent, and a further one only asks whether that server is
     * there. The connection can ask that for all its streams. A relayed stream's pings must go on to the leader.
     */
    final class Stream extends FramedStream<Response> {
        private final FramedConnection connection;
        private boolean direct;
        private boolean pinged;
        private boolean pingAnswered;
        private boolean listens;

        Stream(FramedConnection connection, int id) {
            super(connection, id, SIDE);
            this.connection = connection;
        }

        @SuppressWarnings("ReferenceEquality")
        void send(Request request) {
            boolean ping = request == Link.PING;
            if (ping && pingAnswered && direct) {
                listens = true;
                connection.pingFor(FramedCall.this, channel.servers.loop().tick());
                return;
            }
            stopListening();
            pinged = ping;
            pingAnswered = false;
            int bytes = request.getSerializedSize();
            channel.traffic.noteSent(bytes);
            send(request, bytes, Request::writeTo);
        }

        private void stopListening() {
            if (listens) {
                listens = false;
                connection.stopListening(FramedCall.this);
            }
        }

        void onAccepted() {
            listener.onHeaders(new Metadata());
        }

        @Override
        protected void onMessage(Response response) {
            direct |= response.hasOpened() && !response.getOpened().getRelayed();
            pingAnswered = pinged && !holdsBuffers();
            listener.onMessage(response);
        }

        @Override
        protected void onReady() {
            listener.onReady();
        }

        @Override
        protected void onArrival() {
            channel.traffic.noteArrival();
        }

        @Override
        protected void onFailure(Exception cause) {
            fail(Status.CANCELLED
                    .withDescription("a response could not be read")
                    .withCause(cause));
        }

        @Override
        protected void onTooLarge() {
            fail(Status.RESOURCE_EXHAUSTED.withDescription("a response is too large"));
            abort();
        }

        @Override
        protected void onEnd(End how) {
            stopListening();
            if (!closed) {
                fail(
                        how == End.BY_PEER
                                ? Status.CANCELLED.withDescription("the server has ended the stream")
                                : Status.UNAVAILABLE
                                        .withDescription("the connection has closed")
                                        .withCause(connection.failure()));
            }
        }
    }
}
