package dev.tidelock.server.security;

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

    /** Then its saved requests are withdrawn. Those of a token that has only expired wait for the repeat with its successor. */
    default boolean isRevoked() {
        return false;
    }
}
