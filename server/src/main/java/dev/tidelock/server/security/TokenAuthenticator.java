package dev.tidelock.server.security;

import com.auth0.jwt.JWT;
import com.auth0.jwt.algorithms.Algorithm;
import com.auth0.jwt.exceptions.JWTVerificationException;
import com.auth0.jwt.exceptions.TokenExpiredException;
import com.auth0.jwt.interfaces.JWTVerifier;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tidelock.engine.Bearer;
import dev.tidelock.net.TlsIdentity;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;
import java.io.Closeable;
import java.io.IOException;
import java.security.interfaces.ECPublicKey;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Admits the holders of tokens that the cluster's authority signed. */
final class TokenAuthenticator implements Authenticator {
    private static final String SCHEME = "Bearer ";

    private record Watch(String token, Supplier<CompletableFuture<?>> check) {}

    private final JWTVerifier verifier;
    private final Set<Watch> watches = ConcurrentHashMap.newKeySet();
    private final RevokedTokens revoked;
    // A signature costs far more to check than a request costs to serve.
    private final Cache<String, Token> verified =
            CacheBuilder.newBuilder().maximumSize(10_000).build();

    TokenAuthenticator(ServerCredentials credentials) throws IOException {
        if (!(TlsIdentity.readCertificates(credentials.authorityCertificate())
                        .getFirst()
                        .getPublicKey()
                instanceof ECPublicKey key)) {
            throw new IOException(credentials.authorityCertificate() + " was not made by `tidelock credentials`");
        }
        verifier = JWT.require(Algorithm.ECDSA256(key, null))
                .withAudience(Token.AUDIENCE)
                .build();
        revoked = new RevokedTokens(credentials.revoked());
    }

    @Override
    public AccessGrant admit(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            throw Failure.UNAUTHENTICATED.because(
                    "this cluster needs a token: set TIDELOCK_TOKEN, or send the header 'Authorization: Bearer TOKEN'");
        }
        Token token = verify(authorization.substring(SCHEME.length()).strip());
        requireCurrent(token);
        return new AccessGrant() {
            @Override
            public Grants grants() {
                requireCurrent(token);
                return token.grants();
            }

            @Override
            public boolean isRevoked() {
                return revoked.isListed(RevokedTokens.number(token.id()));
            }

            @Override
            public Runnable onRevocation(Supplier<CompletableFuture<?>> check) {
                var watch = new Watch(token.id(), check);
                watches.add(watch);
                return () -> watches.remove(watch);
            }

            @Override
            public Bearer bearer() {
                return new Bearer(
                        RevokedTokens.number(token.id()), token.expires().toEpochMilli());
            }
        };
    }

    @Override
    public Closeable follow(Supplier<Set<String>> revokedInCatalog) {
        revoked.follow(revokedInCatalog);
        return revoked;
    }

    @Override
    public Set<String> listedTokens() {
        return revoked.inFile();
    }

    @Override
    public Future<?> turnOut(String token) {
        return CompletableFuture.allOf(watches.stream()
                .filter(watch -> watch.token().equals(token))
                .map(watch -> watch.check().get())
                .toArray(CompletableFuture[]::new));
    }

    @Override
    public boolean isRevoked(long token) {
        return revoked.isListed(token);
    }

    @Override
    public long openNanos() {
        return revoked.soundNanos();
    }

    @Override
    public Optional<String> fault() {
        return revoked.fault();
    }

    private Token verify(String text) {
        Token token = verified.getIfPresent(text);
        if (token == null) {
            try {
                token = Token.of(verifier.verify(text));
            } catch (TokenExpiredException e) {
                throw expired(e.getExpiredOn());
            } catch (JWTVerificationException e) {
                throw Failure.UNAUTHENTICATED.because("the token is damaged, or was not issued for this cluster");
            }
            verified.put(text, token);
        }
        return token;
    }

    private void requireCurrent(Token token) {
        if (System.currentTimeMillis() >= token.expires().toEpochMilli()) {
            throw expired(token.expires());
        }
        if (revoked.contains(token.id())) {
            throw Failure.UNAUTHENTICATED.because(token + " has been revoked");
        }
    }

    private static ApiException expired(Instant when) {
        return Failure.UNAUTHENTICATED.because("the token expired at " + when);
    }
}
