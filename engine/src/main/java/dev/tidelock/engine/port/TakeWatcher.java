package dev.tidelock.engine.port;

import dev.tidelock.model.Value;

/** Hears what happens at a port that a {@code jobs} may give work to. */
public interface TakeWatcher {
    /** A client that confirms its retries has come, for the first time under this leader. */
    void noteConfirmingClient(String port);

    void noteTaken(String port, Value item, boolean confirms);
}
