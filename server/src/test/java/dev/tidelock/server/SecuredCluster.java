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

/** A throwaway cluster with TLS and tokens, whose servers share one folder of credentials. */
final class SecuredCluster {
    final Authority authority;
    final ServerCredentials credentials;
    final ThrowawayCluster cluster;
    final HttpClient https;

    SecuredCluster(Path folder, int size) throws IOException {
        authority = Authority.create(folder);
        credentials = Authority.open(folder).issueServer("any", List.of());
        cluster = ThrowawayCluster.start(size, server -> server.credentials(credentials.directory()));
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
