package dev.tidelock.server;

import dev.tidelock.server.security.Authority;
import dev.tidelock.server.security.Grants;
import dev.tidelock.server.security.ServerCredentials;
import dev.tidelock.server.security.Token;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A throwaway cluster with TLS and tokens. */
final class SecuredCluster {
    final Authority authority;
    final ServerCredentials credentials;
    final ThrowawayCluster cluster;
    final HttpClient https;

    SecuredCluster(Path folder, int size) throws IOException {
        this(folder, size, size);
    }

    /** Only the first {@code sharers} servers have {@link #credentials}, and so its file of revoked tokens. */
    SecuredCluster(Path folder, int size, int sharers) throws IOException {
        authority = Authority.create(folder);
        credentials = authority.issueServer("any", List.of());
        ServerCredentials other = authority.issueServer("other", List.of());
        var started = new AtomicInteger();
        cluster = ThrowawayCluster.start(
                size,
                server -> server.credentials((started.getAndIncrement() < sharers ? credentials : other).directory()));
        var tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(credentials.authorityCertificate().toFile())
                .build();
        https = HttpClient.newBuilder().sslContext(tls.context()).build();
    }

    Token issue(Grants grants) {
        return authority.issueToken(grants, Duration.ofHours(1));
    }

    Http as(Token token, int server) {
        return new Http(https, cluster.http(server), List.of("Authorization", "Bearer " + token.text()));
    }
}
