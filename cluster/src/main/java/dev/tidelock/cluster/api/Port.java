package dev.tidelock.cluster.api;

import dev.tidelock.model.Operation;
import java.util.Locale;

/**
 * A port of a deployed connector.
 *
 * @param operation "put" or "take"
 */
public record Port(String name, String operation) {
    public static Port of(String name, Operation operation) {
        return new Port(name, operation.name().toLowerCase(Locale.ROOT));
    }
}
