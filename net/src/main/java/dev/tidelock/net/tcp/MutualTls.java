package dev.tidelock.net.tcp;

import dev.tidelock.net.TlsIdentity;
import dev.tidelock.net.TransportOptions;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** TLS between servers, in which each side shows a server's certificate from the cluster's authority. */
record MutualTls(SslContext accepting, SslContext dialling) {
    /** Checking a certificate takes milliseconds. A thousand at once on a network thread would hold up its heartbeats. */
    private static final Executor HANDSHAKES = handshakeThreads();

    static MutualTls load(TransportOptions.Tls settings) throws IOException {
        try {
            return new MutualTls(
                    build(SslContextBuilder.forServer(settings.identity()).clientAuth(ClientAuth.REQUIRE), settings),
                    // Servers are known by the authority that signed them; their addresses may change.
                    build(
                            SslContextBuilder.forClient()
                                    .keyManager(settings.identity())
                                    .endpointIdentificationAlgorithm(null),
                            settings));
        } catch (IllegalArgumentException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    SslHandler accept(ByteBufAllocator allocator) {
        return handler(accepting, allocator);
    }

    SslHandler dial(ByteBufAllocator allocator) {
        return handler(dialling, allocator);
    }

    private static SslHandler handler(SslContext context, ByteBufAllocator allocator) {
        SslHandler handler = context.newHandler(allocator, HANDSHAKES);
        // A peer that is given up will not read a farewell.
        handler.setCloseNotifyFlushTimeoutMillis(1);
        return handler;
    }

    private static Executor handshakeThreads() {
        int threads = Runtime.getRuntime().availableProcessors();
        var pool = new ThreadPoolExecutor(
                threads,
                threads,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("peer-handshake", true));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    private static SslContext build(SslContextBuilder builder, TransportOptions.Tls settings) throws IOException {
        return builder.trustManager(settings.authority().toFile())
                .sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3")
                .build();
    }

    /** Call once the handshake is over. Passes on a connection without TLS. */
    static void requireServerCertificate(ChannelPipeline pipeline) throws IOException, CertificateParsingException {
        SslHandler tls = pipeline.get(SslHandler.class);
        if (tls != null) {
            var certificate = (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
            List<String> usages = certificate.getExtendedKeyUsage();
            if (usages == null || !usages.contains(TlsIdentity.SERVER_AUTH)) {
                throw new IOException("its certificate is not a server's");
            }
        }
    }
}
