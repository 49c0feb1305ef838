package dev.tidelock.server.ports;

import com.google.protobuf.CodedOutputStream;
import dev.tidelock.client.proto.Response;
import java.io.IOException;

/** A {@link Response} on its way to a client, as its completed operations and the {@code rest}. Nothing is added to it any more. */
public record PortResponse(Completions completions, Response rest) {
    public static PortResponse of(Response whole) {
        return new PortResponse(new Completions(), whole);
    }

    public PortResponse withRest(Response.Builder other) {
        return new PortResponse(completions, other.build());
    }

    public int encodedBytes() {
        return completions.encodedBytes() + rest.getSerializedSize();
    }

    public void writeTo(CodedOutputStream out) throws IOException {
        rest.writeTo(out);
        completions.writeTo(out);
    }

    public Response toMessage() {
        Response.Builder whole = rest.toBuilder();
        completions.addTo(whole);
        return whole.build();
    }
}
