package dev.tidelock.server.security;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides who is asking. Any thread may call it. */
@FunctionalInterface
public interface Gatekeeper {
    /** For a server on loopback with no credentials. */
    Gatekeeper OPEN = _ -> () -> Grants.ALL;

    static Gatekeeper of(@Nullable ServerCredentials credentials) throws IOException {
        return credentials == null ? OPEN : new TokenGatekeeper(credentials);
    }

    /**
     * Checks the value of an {@code Authorization} header.
     *
     * @throws dev.tidelock.server.api.ApiException if it is missing or not good
     */
    Pass admit(@Nullable String authorization);

    /** Why nobody is admitted now, in words that follow "this server". */
    default Optional<String> fault() {
        return Optional.empty();
    }
}
