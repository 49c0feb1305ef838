package dev.tidelock.replication.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Refuses every change after one has failed, since the next sync would succeed and vouch for what was dropped. */
final class FailStop {
    private boolean blown;
    private @Nullable IOException cause;

    @FunctionalInterface
    interface Change {
        void make() throws IOException;
    }

    boolean isBlown() {
        return blown;
    }

    void guard(Change change) throws IOException {
        if (blown) {
            throw new IOException("an earlier write failed, so the files must be opened again", cause);
        }
        blown = true;
        try {
            change.make();
        } catch (IOException e) {
            cause = e;
            throw e;
        }
        blown = false;
    }
}
