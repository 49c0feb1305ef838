package dev.tidelock.server.ports;

import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.Response;
import dev.tidelock.model.Value;
import org.jspecify.annotations.Nullable;

/** Adds completed operations to a response, in as few runs as they allow. */
public final class Runs {
    /** With one largest value on top, a response stays under the 4 MiB that gRPC clients accept by default. */
    public static final int RESPONSE_BYTES = 1 << 20;

    public static final int BYTES_PER_ANSWER = 32;

    /** From this size on, a response's cost is in its bytes, and waiting for more saves nothing. */
    public static final int GATHERED_BYTES = 64 << 10;

    private Completed.@Nullable Builder run;

    /** {@code value} is null for a put. */
    public void add(Response.Builder response, long seq, long step, boolean negotiated, @Nullable Value value) {
        boolean opaque = value != null && value.opaque();
        Completed.Builder open = run;
        if (open == null
                || seq != open.getFirstSeq() + open.getStepsCount()
                || negotiated != open.getNegotiated()
                || opaque != open.getOpaque()) {
            end(response);
            open = Completed.newBuilder()
                    .setFirstSeq(seq)
                    .setNegotiated(negotiated)
                    .setOpaque(opaque);
            run = open;
        }
        open.addSteps(step);
        if (value != null) {
            open.addValues(value.bytes());
        }
    }

    /** To be called before the response is built. */
    public void end(Response.Builder response) {
        if (run != null) {
            response.addCompleted(run);
            run = null;
        }
    }
}
