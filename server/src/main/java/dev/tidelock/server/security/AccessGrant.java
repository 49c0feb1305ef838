package dev.tidelock.server.security;

/** Who is asking: the grants of a token that was good when it was shown. */
@FunctionalInterface
public interface AccessGrant {
    /**
     * Cheap enough to ask for each message of a long stream.
     *
     * @throws dev.tidelock.server.api.ApiException if the token has since expired or been revoked
     */
    Grants grants();
}
