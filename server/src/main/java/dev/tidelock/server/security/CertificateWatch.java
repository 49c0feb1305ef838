package dev.tidelock.server.security;

import dev.tidelock.cluster.api.Status;
import dev.tidelock.net.RenewableIdentity;
import dev.tidelock.net.TlsIdentity;
import dev.tidelock.net.TransportOptions;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a server's certificate and key once a second, and renews its identity when they change. It takes only what clients and
 * other servers would accept, so files that are wrong or half copied cost no connection.
 */
public final class CertificateWatch implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateWatch.class);

    private final ServerCredentials files;
    private final String host;
    /** As at the start. Tokens rest on them too, so they change only with a restart. */
    private final List<X509Certificate> authorities;

    private final RenewableIdentity identity;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("certificate-watch").daemon().factory());
    private volatile @Nullable String problem;

    /** @param host the one that this server gives its clients */
    public CertificateWatch(ServerCredentials files, String host) throws IOException {
        this.files = files;
        this.host = host;
        identity = new RenewableIdentity(files.read(host));
        requirePair(identity.current());
        authorities = TlsIdentity.readCertificates(files.authorityCertificate());
    }

    public void start() {
        var _ = timer.scheduleWithFixedDelay(this::look, 1, 1, TimeUnit.SECONDS);
    }

    /** The settings of a listener for clients, who show a token and no certificate. */
    public SslContextBuilder forClients() {
        // No certificate is ever checked against them. Given none, Netty would load all of the JDK's authorities.
        return SslContextBuilder.forServer(identity).trustManager(authorities);
    }

    public TransportOptions.Tls forPeers() {
        return new TransportOptions.Tls(files.authorityCertificate(), identity);
    }

    public Instant expires() {
        return identity.current().chain().getFirst().getNotAfter().toInstant();
    }

    public Status.Certificate status() {
        return new Status.Certificate(expires().toString(), problem);
    }

    void look() {
        try {
            TlsIdentity found = files.read(host);
            if (!found.equals(identity.current())) {
                requireAcceptable(found);
                identity.renew(found);
                LOG.info("Now showing a new certificate, which expires at {}", expires());
            }
            problem = null;
        } catch (IOException | GeneralSecurityException | RuntimeException e) {
            String reason = String.valueOf(e.getMessage());
            if (!reason.equals(problem)) {
                LOG.warn("Keeping the earlier certificate: {}", reason);
            }
            problem = reason;
        }
    }

    private void requirePair(TlsIdentity found) throws IOException {
        String mismatch = files.key() + " is not the key of " + files.certificate() + "; copy both";
        try {
            if (!found.isPair()) {
                throw new IOException(mismatch);
            }
        } catch (GeneralSecurityException e) {
            throw new IOException(mismatch, e);
        }
    }

    private void requireAcceptable(TlsIdentity found) throws IOException, GeneralSecurityException {
        requirePair(found);
        List<String> usages = found.chain().getFirst().getExtendedKeyUsage();
        if (usages == null || !usages.containsAll(List.of(TlsIdentity.SERVER_AUTH, TlsIdentity.CLIENT_AUTH))) {
            throw new IOException(files.certificate() + " lacks the usages serverAuth and clientAuth");
        }
        var trust = new PKIXParameters(authorities.stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()));
        trust.setRevocationEnabled(false);
        try {
            CertPathValidator.getInstance("PKIX")
                    .validate(CertificateFactory.getInstance("X.509").generateCertPath(found.chain()), trust);
        } catch (CertPathValidatorException e) {
            throw new IOException(
                    files.certificate()
                            + " is outside its dates, or not from the authority with which this server started: "
                            + e.getMessage(),
                    e);
        }
    }

    @Override
    public void close() {
        timer.shutdown();
    }
}
