package dev.tidelock.server.grpc;

import dev.tidelock.client.proto.PortsGrpc;
import dev.tidelock.client.proto.Request;
import dev.tidelock.server.api.Failure;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/**
 * Leaves a port's request undecoded if it is too large. gRPC has one limit for all methods, which must admit a deploy,
 * and a request of that size made of tiny values would take many times as much heap.
 */
final class RequestMarshaller implements MethodDescriptor.Marshaller<Request> {
    static final int REQUEST_BYTES = 8 << 20;

    /** Stands for a request that was not decoded. */
    static final Request TOO_LARGE = Request.newBuilder().build();

    private final MethodDescriptor.Marshaller<Request> protobuf =
            PortsGrpc.getSessionMethod().getRequestMarshaller();

    @SuppressWarnings("ReferenceEquality")
    static void requireWithinLimit(Request request) {
        if (request == TOO_LARGE) {
            throw Failure.TOO_LARGE.because("one request may have at most " + REQUEST_BYTES + " bytes");
        }
    }

    @Override
    public InputStream stream(Request request) {
        return protobuf.stream(request);
    }

    @Override
    public Request parse(InputStream message) {
        try {
            return message.available() > REQUEST_BYTES ? TOO_LARGE : protobuf.parse(message);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
