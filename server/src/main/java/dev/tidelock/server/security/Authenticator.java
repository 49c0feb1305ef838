package dev.tidelock.server.security;

import dev.tidelock.cluster.Doorkeeper;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides who is asking. Any thread may call it. */
@FunctionalInterface
public interface Authenticator extends Doorkeeper {
    /** For a server on loopback with no credentials. */
    Authenticator OPEN = _ -> AccessGrant.OPEN;

    static Authenticator of(@Nullable ServerCredentials credentials) throws IOException {
        return credentials == null ? OPEN : new TokenAuthenticator(credentials);
    }

    /**
     * Checks the value of an {@code Authorization} header.
     *
     * @throws dev.tidelock.server.api.ApiException if it is missing or not good
     */
    AccessGrant admit(@Nullable String authorization);

    /** Begins to heed the catalog's revocations, and changes to this server's file, until the result is closed. */
    default Closeable follow(Supplier<Set<String>> revokedInCatalog) {
        return () -> {};
    }

    /** Why nobody is admitted now, in words that follow "this server". */
    default Optional<String> fault() {
        return Optional.empty();
    }
}
