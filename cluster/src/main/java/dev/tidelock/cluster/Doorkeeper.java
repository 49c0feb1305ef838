package dev.tidelock.cluster;

import dev.tidelock.engine.Door;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** What checks clients' tokens at a server. No method blocks. */
public interface Doorkeeper extends Door {
    Doorkeeper NONE = new Doorkeeper() {};

    /** The ids of the tokens that this server's own file revokes. */
    default Set<String> listedTokens() {
        return Set.of();
    }

    /** Ends the streams and waiting requests of a token that has been revoked. */
    default Future<?> turnOut(String token) {
        return CompletableFuture.completedFuture(null);
    }
}
