package dev.tidelock.server.grpc;

import com.google.protobuf.CodedOutputStream;
import dev.tidelock.client.proto.PortsGrpc;
import dev.tidelock.server.ports.PortResponse;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** Lets gRPC encode a port's response straight into its network buffers. */
final class ResponseMarshaller implements MethodDescriptor.Marshaller<PortResponse> {
    private static final FastThreadLocal<Encoder> ENCODERS = new FastThreadLocal<>() {
        @Override
        protected Encoder initialValue() {
            return new Encoder();
        }
    };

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
            ENCODERS.get().encode(response, target);
            return bytes;
        }

        @Override
        public int read() {
            throw new UnsupportedOperationException("gRPC drains a response");
        }
    }

    /** A write to gRPC costs more than copying an item twice, so each thread gathers items in a buffer that stays in its cache. */
    private static final class Encoder extends OutputStream {
        private static final int BUFFER_BYTES = 16 << 10;
        private static final OutputStream NOWHERE = nullOutputStream();

        private final CodedOutputStream buffer = CodedOutputStream.newInstance(this, BUFFER_BYTES);
        private OutputStream target = NOWHERE;

        void encode(PortResponse response, OutputStream call) throws IOException {
            target = call;
            try {
                response.writeTo(buffer);
                buffer.flush();
            } finally {
                // What a failure has left must not reach another call.
                target = NOWHERE;
                buffer.flush();
            }
        }

        @Override
        public void write(int one) throws IOException {
            target.write(one);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            target.write(bytes, offset, length);
        }
    }
}
