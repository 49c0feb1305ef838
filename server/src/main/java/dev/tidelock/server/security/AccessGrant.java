package dev.tidelock.server.security;

import dev.tidelock.engine.Bearer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Who is asking: the grants of a token that was good when it was shown. */
@FunctionalInterface
public interface AccessGrant {
    /** Of a server without credentials. It never ends. */
    AccessGrant OPEN = () -> Grants.ALL;

    /**
     * Cheap enough to ask for each message of a long stream.
     *
     * @throws dev.tidelock.server.api.ApiException if the token has since expired or been revoked
     */
    Grants grants();

    /** Has {@code check} started, and awaited, when the catalog revokes the token. Returns what ends that. */
    default Runnable onRevocation(Supplier<CompletableFuture<?>> check) {
        return () -> {};
    }

    /** Null without credentials. */
    default @Nullable Bearer bearer() {
        return null;
    }

    /** Then its client is not expected back, as that of a token that has only expired is. */
    default boolean isRevoked() {
        return false;
    }
}
