package dev.tidelock.compiler;

import dev.tidelock.model.Connector;

/** Validates a connector that was not made by the Treo compiler in this process. */
@SuppressWarnings("DoNotCallSuggester")
public final class ConnectorCheck {
    private ConnectorCheck() {}

    /** Throws a {@link PlanException} that names the first fault. */
    public static void validate(Connector connector) {
        throw new UnsupportedOperationException("validation is not written yet");
    }
}
