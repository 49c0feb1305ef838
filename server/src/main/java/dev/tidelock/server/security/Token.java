package dev.tidelock.server.security;

import com.auth0.jwt.JWT;
import com.auth0.jwt.algorithms.Algorithm;
import com.auth0.jwt.interfaces.DecodedJWT;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * A client's credential: a JSON Web Token signed by the cluster's authority.
 *
 * @param text the secret, for {@code TIDELOCK_TOKEN}
 * @param id by which it is revoked
 */
public record Token(String text, String id, Instant expires, Grants grants) {
    /** Names the format of the claims, and changes when one changes its meaning. */
    static final String AUDIENCE = "tidelock.v1";

    private static final int LONGEST_BYTES = 32 << 10;

    /** What a server must accept of one request's headers. */
    public static final int HEADER_BYTES = LONGEST_BYTES + (16 << 10);

    static Token sign(Grants grants, Instant expires, Algorithm signer) {
        Token token = of(JWT.decode(JWT.create()
                .withAudience(AUDIENCE)
                .withJWTId(UUID.randomUUID().toString())
                .withExpiresAt(expires)
                .withClaim("clients", grants.clients())
                .withClaim("put", grants.put())
                .withClaim("take", grants.take())
                .withClaim("admin", grants.admin())
                .withClaim("monitor", grants.monitor())
                .sign(signer)));
        if (token.text().length() > LONGEST_BYTES) {
            throw new IllegalArgumentException(
                    "the token would have " + token.text().length() + " bytes; the limit is " + LONGEST_BYTES
                            + ". A pattern with * can stand for many names.");
        }
        return token;
    }

    static Token of(DecodedJWT jwt) {
        var grants = new Grants(
                list(jwt, "clients"), list(jwt, "put"), list(jwt, "take"), list(jwt, "admin"), list(jwt, "monitor"));
        return new Token(jwt.getToken(), jwt.getId(), jwt.getExpiresAtAsInstant(), grants);
    }

    private static List<String> list(DecodedJWT jwt, String claim) {
        return Objects.requireNonNullElse(jwt.getClaim(claim).asList(String.class), List.of());
    }

    /** Leaves out the secret. */
    @Override
    public String toString() {
        return "token " + id;
    }
}
