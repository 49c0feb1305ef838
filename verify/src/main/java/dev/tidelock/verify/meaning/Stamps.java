package dev.tidelock.verify.meaning;

import dev.tidelock.model.Json;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.Arrays;
import java.util.Base64;

/** What a {@code stamp} gives. A history lacks the time of day, so a checker has to learn that. */
public final class Stamps {
    /** For a step whose time nobody has seen. */
    public static final String SOME_TIME = "2000-01-01T00:00:00.000Z";

    private Stamps() {}

    public static Value of(String client, long seq, String at, Value put) {
        String value = put.opaque()
                ? "\"opaque\":true,\"value\":\"" + Base64.getEncoder().encodeToString(put.array()) + '"'
                : "\"value\":" + put;
        return Value.json("{\"client\":%s,\"seq\":%d,\"at\":\"%s\",%s}"
                .formatted(Json.write(client).toStringUtf8(), seq, at, value));
    }

    /** Whether the items of that port go to a stamp. Then they go nowhere else. */
    public static boolean areGivenAt(Wiring wiring, int port) {
        return Arrays.stream(wiring.readers(wiring.portNode(port)))
                .map(reader -> wiring.wire(reader).channel())
                .anyMatch(channel -> channel != Wiring.NONE && wiring.primitive(channel) instanceof Primitive.Stamp);
    }
}
