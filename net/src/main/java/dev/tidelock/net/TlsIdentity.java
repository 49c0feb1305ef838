package dev.tidelock.net;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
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

    // Extended key usages.
    public static final String SERVER_AUTH = "1.3.6.1.5.5.7.3.1";
    public static final String CLIENT_AUTH = "1.3.6.1.5.5.7.3.2";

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

    /** Whether the key is the certificate's. It is not while only one of their two files has been replaced. */
    public boolean isPair() throws GeneralSecurityException {
        Signature signature = Signature.getInstance(
                switch (key.getAlgorithm()) {
                    case "EC" -> "SHA256withECDSA";
                    case "RSA" -> "SHA256withRSA";
                    default -> key.getAlgorithm();
                });
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(chain.getFirst().getPublicKey());
        return signature.verify(signed);
    }
}
