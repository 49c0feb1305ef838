package dev.tidelock.server;

import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.PortsGrpc;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.client.proto.Takes;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A {@code Ports.Session} stream with no client library in between. It reads only when asked. */
final class RawStream implements AutoCloseable {
    private final ManagedChannel channel;
    private final ClientCall<Request, Response> call;
    private final BlockingQueue<Response> responses = new LinkedBlockingQueue<>();

    RawStream(String address, String port, String client) {
        this(address, Open.newBuilder().setPort(port).setClient(client), CallOptions.DEFAULT);
    }

    RawStream(String address, Open.Builder open, CallOptions options) {
        this(NettyChannelBuilder.forTarget("dns:///" + address).usePlaintext(), new Metadata(), open, options);
    }

    RawStream(NettyChannelBuilder server, Metadata headers, Open.Builder open, CallOptions options) {
        channel = server.flowControlWindow(1 << 20).build();
        call = channel.newCall(PortsGrpc.getSessionMethod(), options);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(Response response) {
                        responses.add(response);
                    }
                },
                headers);
        send(Request.newBuilder().setOpen(open));
    }

    static Request.Builder puts(long firstSeq, String... values) {
        return Request.newBuilder()
                .addPuts(Puts.newBuilder()
                        .setFirstSeq(firstSeq)
                        .addAllValues(
                                Stream.of(values).map(ByteString::copyFromUtf8).toList()));
    }

    static Request.Builder takes(long firstSeq, int count) {
        return Request.newBuilder()
                .addTakes(Takes.newBuilder().setFirstSeq(firstSeq).setCount(count));
    }

    void send(Request.Builder request) {
        call.sendMessage(request.build());
    }

    void halfClose() {
        call.halfClose();
    }

    void cancel() {
        call.cancel("the test cancels", null);
    }

    boolean isWritable() {
        return call.isReady();
    }

    /** The next response, even an empty one. */
    Response nextOfAnyKind() throws InterruptedException {
        call.request(1);
        return Objects.requireNonNull(responses.poll(20, TimeUnit.SECONDS), "no response came");
    }

    /** The next response that says something. */
    Response next() throws InterruptedException {
        Response response = nextOfAnyKind();
        while (response.equals(Response.getDefaultInstance())) {
            response = nextOfAnyKind();
        }
        return response;
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
