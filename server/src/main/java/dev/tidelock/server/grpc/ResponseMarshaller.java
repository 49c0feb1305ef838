package dev.tidelock.server.grpc;

import dev.tidelock.client.proto.PortsGrpc;
import dev.tidelock.server.ports.PortResponse;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Lets gRPC encode a port's response straight into its network buffers. */
final class ResponseMarshaller implements MethodDescriptor.Marshaller<PortResponse> {
    @Override
    public InputStream stream(PortResponse response) {
        return new Encoding(response);
    }

    @Override
    public PortResponse parse(InputStream message) {
        return PortResponse.of(PortsGrpc.getSessionMethod().parseResponse(message));
    }

    @SuppressWarnings("InputStreamSlowMultibyteRead") // It is never read.
    private static final class Encoding extends InputStream implements Drainable, KnownLength {
        private final PortResponse response;
        private final int bytes;

        Encoding(PortResponse response) {
            this.response = response;
            bytes = response.encodedBytes();
        }

        @Override
        public int available() {
            return bytes;
        }

        @Override
        public int drainTo(OutputStream target) throws IOException {
            response.writeTo(target);
            return bytes;
        }

        @Override
        public int read() {
            throw new UnsupportedOperationException("gRPC drains a response");
        }
    }
}
