package dev.tidelock.server.security;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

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

    /** The settings of a listener for clients, who show a token and no certificate. */
    public SslContextBuilder tls() {
        return SslContextBuilder.forServer(certificate().toFile(), key().toFile());
    }

    /** Checks that the files are there, and that clients who are sent to {@code host} will accept the certificate. */
    public void check(String host) throws IOException {
        for (Path file : List.of(authorityCertificate(), certificate(), key())) {
            if (!Files.isReadable(file)) {
                throw new IOException("cannot read " + file
                        + "; a server's credentials are a folder under servers/ made by `tidelock credentials`");
            }
        }
        if (!Authority.isFor(PemFiles.readCertificate(certificate()), host)) {
            throw new IOException(certificate() + " is not for '" + host
                    + "', the host that this server gives its clients; issue it again with that host");
        }
    }
}
