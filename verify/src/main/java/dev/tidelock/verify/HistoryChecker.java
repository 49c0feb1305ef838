package dev.tidelock.verify;

import dev.tidelock.model.Connector;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/**
 * Checks complete records of what clients sent and got against the promises. Add every call, in any order and with all
 * times on one clock, then {@link #check}. Not thread-safe.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class HistoryChecker {
    /** Starts a check of connectors that were newly deployed, under these names, when the history began. */
    public HistoryChecker(Map<String, Connector> connectors) {}

    /**
     * Adds the calls in a JSON Lines file.
     *
     * @throws IllegalArgumentException with file, line and cause, if a line is not a call to a known port
     */
    public void read(Path file) throws IOException {
        throw new UnsupportedOperationException();
    }

    /**
     * Adds one call.
     *
     * @throws IllegalArgumentException if there is no such port, or a field that the outcome needs is missing
     */
    public void add(Call call) {
        throw new UnsupportedOperationException();
    }

    /** Searches for an order of allowed steps that explains the calls. */
    public Findings check() {
        throw new UnsupportedOperationException();
    }
}
