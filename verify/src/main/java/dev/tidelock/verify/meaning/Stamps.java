package dev.tidelock.verify.meaning;

import dev.tidelock.model.Json;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.Arrays;
import java.util.Base64;

/** What a {@code stamp} gives. A history has neither the time of day nor the writer's session, so a checker has to learn those. */
public final class Stamps {
    /** For a step whose time nobody has seen. */
    public static final String SOME_TIME = "2000-01-01T00:00:00.000Z";

    private Stamps() {}

    public static Value of(String client, long seq, String at, Value put) {
        return of(client, seq, "", at, put);
    }

    /** The session is empty for a writer that has not resumed. */
    public static Value of(String client, long seq, String session, String at, Value put) {
        String ofSession =
                session.isEmpty() ? "" : ",\"session\":" + Json.write(session).toStringUtf8();
        String value = put.opaque()
                ? "\"opaque\":true,\"value\":\"" + Base64.getEncoder().encodeToString(put.array()) + '"'
                : "\"value\":" + put;
        return Value.json("{\"client\":%s,\"seq\":%d%s,\"at\":\"%s\",%s}"
                .formatted(Json.write(client).toStringUtf8(), seq, ofSession, at, value));
    }

    /** Whether the items of that port go to a stamp. Then they go nowhere else. */
    public static boolean areGivenAt(Wiring wiring, int port) {
        return Arrays.stream(wiring.readers(wiring.portNode(port)))
                .map(reader -> wiring.wire(reader).channel())
                .anyMatch(channel -> channel != Wiring.NONE && wiring.primitive(channel) instanceof Primitive.Stamp);
    }
}
