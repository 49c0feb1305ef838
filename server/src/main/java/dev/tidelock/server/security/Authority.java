package dev.tidelock.server.security;

import com.auth0.jwt.algorithms.Algorithm;
import com.google.common.net.InetAddresses;
import dev.tidelock.net.TlsIdentity;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPrivateKey;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A cluster's root of trust, kept in a folder that no server needs. It signs servers' certificates and clients' tokens.
 *
 * <pre>
 * ca.pem         public: TIDELOCK_CA
 * ca.key         secret
 * admin.token    secret: a TIDELOCK_TOKEN that may do everything
 * servers/NAME/  secret: one server's {@link ServerCredentials}
 * </pre>
 */
public final class Authority {
    public static final String CERTIFICATE = "ca.pem";
    public static final String ADMIN_TOKEN = "admin.token";
    public static final Duration DEFAULT_TOKEN_LIFETIME = Duration.ofDays(365);

    private static final String KEY = "ca.key";
    private static final Duration CERTIFICATE_LIFETIME = Duration.ofDays(3650);
    private static final Duration CLOCK_SKEW = Duration.ofDays(1);
    private static final Pattern SERVER_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path directory;
    private final X509Certificate certificate;
    private final PrivateKey key;

    private Authority(Path directory, X509Certificate certificate, PrivateKey key) {
        this.directory = directory;
        this.certificate = certificate;
        this.key = key;
    }

    /** Makes a new authority and its admin token. It never overwrites one. */
    public static Authority create(Path directory) throws IOException {
        if (exists(directory)) {
            throw new FileAlreadyExistsException(directory.toString(), null, "it holds a cluster's authority already");
        }
        Files.createDirectories(directory);
        try {
            KeyPair pair = newKeyPair();
            var name = new X500Principal("CN=Tidelock cluster " + UUID.randomUUID());
            var authority = new Authority(directory, selfSigned(name, pair), pair.getPrivate());
            PemFiles.writeKey(directory.resolve(KEY), authority.key);
            PemFiles.writeCertificate(directory.resolve(CERTIFICATE), authority.certificate);
            Token admin = authority.issueToken(Grants.ALL, DEFAULT_TOKEN_LIFETIME);
            PemFiles.writeSecret(directory.resolve(ADMIN_TOKEN), admin.text() + "\n");
            return authority;
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot make the authority's certificate", e);
        }
    }

    public static boolean exists(Path directory) {
        return Files.exists(directory.resolve(KEY));
    }

    public static Authority open(Path directory) throws IOException {
        return new Authority(
                directory,
                TlsIdentity.readCertificates(directory.resolve(CERTIFICATE)).getFirst(),
                PemFiles.readKey(directory.resolve(KEY)));
    }

    /** Gives {@code ca.pem} a new lifetime. The name and the key stay, so the old file and the new accept the same certificates and tokens. */
    public Authority renew() throws IOException {
        try {
            X509Certificate renewed =
                    selfSigned(certificate.getSubjectX500Principal(), new KeyPair(certificate.getPublicKey(), key));
            PemFiles.writeCertificate(directory.resolve(CERTIFICATE), renewed);
            return new Authority(directory, renewed, key);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot renew the authority's certificate", e);
        }
    }

    /**
     * Makes the folder {@code servers/NAME}, or renews its certificate.
     *
     * @param hosts the names and IP addresses by which the server is reached; loopback is always added
     */
    public ServerCredentials issueServer(String name, List<String> hosts) throws IOException {
        if (!SERVER_NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "the server name '" + name + "' must be 1 to 64 letters, digits, '.', '_' or '-'");
        }
        var credentials = new ServerCredentials(directory.resolve("servers").resolve(name));
        try {
            KeyPair pair = newKeyPair();
            var purposes = new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            X509v3CertificateBuilder builder = newCertificate(
                            certificate.getSubjectX500Principal(), new X500Principal("CN=" + name), pair)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, alternativeNames(hosts))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
            Files.createDirectories(credentials.directory());
            PemFiles.writeKey(credentials.key(), pair.getPrivate());
            PemFiles.writeCertificate(credentials.certificate(), sign(builder, key));
            PemFiles.writeCertificate(credentials.authorityCertificate(), certificate);
            return credentials;
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot make a certificate for " + name, e);
        }
    }

    public Token issueToken(Grants grants, Duration lifetime) {
        return Token.sign(grants, Instant.now().plus(lifetime), Algorithm.ECDSA256(null, (ECPrivateKey) key));
    }

    private static X509Certificate selfSigned(X500Principal name, KeyPair pair)
            throws GeneralSecurityException, OperatorCreationException, IOException {
        return sign(
                newCertificate(name, name, pair)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
                pair.getPrivate());
    }

    private static GeneralNames alternativeNames(List<String> hosts) {
        return new GeneralNames(Stream.concat(hosts.stream(), Stream.of("localhost", "127.0.0.1", "::1"))
                .distinct()
                .map(host -> new GeneralName(
                        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    private static KeyPair newKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder newCertificate(X500Principal issuer, X500Principal subject, KeyPair pair)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM),
                        Date.from(now.minus(CLOCK_SKEW)),
                        Date.from(now.plus(CERTIFICATE_LIFETIME)),
                        subject,
                        pair.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(pair.getPublic()));
    }

    private static X509Certificate sign(X509v3CertificateBuilder builder, PrivateKey key)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter()
                .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    }
}
