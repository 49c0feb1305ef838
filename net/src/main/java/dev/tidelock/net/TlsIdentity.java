package dev.tidelock.net;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;

/**
 * A server's certificates and key, read with the JDK alone. Given the files, Netty would load Bouncy Castle to read
 * them, which takes a fifth of a server's start and cannot be shared between JVMs.
 */
public record TlsIdentity(List<X509Certificate> chain, PrivateKey key) {
    /** The store exists only in memory. The default kind would stretch its empty password for each listener. */
    private static final String KEY_STORE = "JKS";

    /** Both are PEM files, and the key is PKCS #8. */
    public static TlsIdentity read(Path certificate, Path key) throws IOException {
        List<X509Certificate> chain = readCertificates(certificate);
        String base64 = Files.readString(key, StandardCharsets.ISO_8859_1)
                .replaceAll("(?s).*-BEGIN PRIVATE KEY-|-END PRIVATE KEY-.*", "");
        try {
            var encoded = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64));
            String algorithm = chain.getFirst().getPublicKey().getAlgorithm();
            return new TlsIdentity(chain, KeyFactory.getInstance(algorithm).generatePrivate(encoded));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(key + " is not a PKCS #8 private key for " + certificate, e);
        }
    }

    /** Never empty. */
    public static List<X509Certificate> readCertificates(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            List<X509Certificate> chain = CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (chain.isEmpty()) {
                throw new IOException(file + " is not a certificate: it is empty");
            }
            return chain;
        } catch (CertificateException e) {
            throw new IOException(file + " is not a certificate: " + e.getMessage(), e);
        }
    }

    public SslContextBuilder forServer() {
        return SslContextBuilder.forServer(key, chain).keyStoreType(KEY_STORE);
    }

    public SslContextBuilder forClient() {
        return SslContextBuilder.forClient().keyManager(key, chain).keyStoreType(KEY_STORE);
    }
}
