package dev.tidelock.verify.reference;

import static java.util.Objects.requireNonNull;

import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Stamps;
import org.jspecify.annotations.Nullable;

/**
 * A client's first waiting operation at a port. Its later ones play no part in a step.
 *
 * @param port its name within the connector
 * @param value the item of a put, and null for a take
 */
public record Request(String port, String client, @Nullable Value value, long seq) {
    public Request(String port, String client, @Nullable Value value) {
        this(port, client, value, 1);
    }

    /** What a stamp gives for a put. */
    Value stamped() {
        return Stamps.of(client, seq, Stamps.SOME_TIME, requireNonNull(value));
    }

    public static Request put(String port, String client, Value value) {
        return new Request(port, client, value);
    }

    public static Request take(String port, String client) {
        return new Request(port, client, null);
    }
}
