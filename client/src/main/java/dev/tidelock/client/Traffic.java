package dev.tidelock.client;

import io.grpc.CallOptions;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import java.util.concurrent.atomic.AtomicLong;

/** Counts what arrives for some calls, also parts of a message, so that a slow transfer is not taken for silence. */
final class Traffic extends ClientStreamTracer.Factory {
    /** A server learns of a request in frames of this size. */
    private static final int FRAME_BYTES = 16 << 10;

    private final AtomicLong arrivals = new AtomicLong();
    private volatile boolean sendsLarge;

    /** Whether its requests may take a while to draw a first word from the server. */
    boolean sendsLarge() {
        return sendsLarge;
    }

    void noteArrival() {
        arrivals.incrementAndGet();
    }

    void noteSent(long bytes) {
        if (bytes >= FRAME_BYTES) {
            sendsLarge = true;
        }
    }

    /** For each call of gRPC that is to count. */
    CallOptions callOptions() {
        return CallOptions.DEFAULT.withStreamTracerFactory(this);
    }

    /** It has no unit: only a change means something. */
    long arrivals() {
        return arrivals.get();
    }

    @Override
    public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
        return new ClientStreamTracer() {
            @Override
            public void outboundWireSize(long bytes) {
                noteSent(bytes);
            }

            @Override
            public void inboundMessage(int number) {
                noteArrival();
            }

            @Override
            public void inboundWireSize(long bytes) {
                noteArrival();
            }
        };
    }
}
