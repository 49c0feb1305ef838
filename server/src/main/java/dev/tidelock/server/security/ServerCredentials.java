package dev.tidelock.server.security;

import com.google.common.net.InetAddresses;
import dev.tidelock.net.TlsIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Locale;

/** The folder that {@link Authority#issueServer} makes for one server. It holds nothing that can sign a token. */
public record ServerCredentials(Path directory) {
    /** Ids of revoked tokens, one a line. The file is optional, and a running server follows its changes. */
    public static final String REVOKED = "revoked.txt";

    public Path authorityCertificate() {
        return directory.resolve(Authority.CERTIFICATE);
    }

    public Path certificate() {
        return directory.resolve("server.pem");
    }

    public Path key() {
        return directory.resolve("server.key");
    }

    public Path revoked() {
        return directory.resolve(REVOKED);
    }

    /** Checks that the files are there, and that clients who are sent to {@code host} will accept the certificate. */
    TlsIdentity read(String host) throws IOException {
        for (Path file : List.of(authorityCertificate(), certificate(), key())) {
            if (!Files.isReadable(file)) {
                throw new IOException("cannot read " + file
                        + "; a server's credentials are a folder under servers/ made by `tidelock credentials`");
            }
        }
        TlsIdentity identity = TlsIdentity.read(certificate(), key());
        if (!isFor(identity.chain().getFirst(), host)) {
            throw new IOException(certificate() + " is not for '" + host
                    + "', the host that this server gives its clients; issue it again with that host");
        }
        return identity;
    }

    private static boolean isFor(X509Certificate certificate, String host) throws IOException {
        try {
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            return names != null
                    && names.stream()
                            .anyMatch(name ->
                                    canonical(String.valueOf(name.get(1))).equals(canonical(host)));
        } catch (CertificateParsingException e) {
            throw new IOException("cannot read the names in a server's certificate", e);
        }
    }

    private static String canonical(String host) {
        return InetAddresses.isInetAddress(host)
                ? InetAddresses.toAddrString(InetAddresses.forString(host))
                : host.toLowerCase(Locale.ROOT);
    }
}
