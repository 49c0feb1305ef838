package dev.tidelock.server.security;

import java.nio.file.Path;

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
}
