package dev.tidelock.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.net.TlsIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateWatchTest {
    private static final String HOST = "quay.test";

    private static void copy(Path from, Path to) throws IOException {
        Files.copy(from, to, StandardCopyOption.REPLACE_EXISTING);
    }

    private static void install(ServerCredentials from, ServerCredentials to) throws IOException {
        copy(from.key(), to.key());
        copy(from.certificate(), to.certificate());
        copy(from.authorityCertificate(), to.authorityCertificate());
    }

    private static void assertKeeps(CertificateWatch watch, String problem) {
        TlsIdentity before = watch.forPeers().identity().current();
        watch.look();
        assertThat(watch.status().problem()).contains(problem);
        assertThat(watch.forPeers().identity().current()).isEqualTo(before);
    }

    @Test
    void onlyFilesThatOthersWouldAcceptAreTakenUp(@TempDir Path folder) throws IOException {
        Authority authority = Authority.create(folder.resolve("own"));
        ServerCredentials live = authority.issueServer("live", List.of(HOST));
        try (var watch = new CertificateWatch(live, HOST)) {
            install(Authority.create(folder.resolve("other")).issueServer("foreign", List.of(HOST)), live);
            assertKeeps(watch, "not from the authority");
            install(authority.issueServer("elsewhere", List.of()), live);
            assertKeeps(watch, "is not for 'quay.test'");
            Files.writeString(live.certificate(), "");
            assertKeeps(watch, "is not a certificate");
            Files.delete(live.certificate());
            assertKeeps(watch, "cannot read");

            ServerCredentials next = authority.renew().issueServer("next", List.of(HOST));
            copy(next.certificate(), live.certificate());
            assertKeeps(watch, "is not the key of");
            assertThatThrownBy(() -> new CertificateWatch(live, HOST).close())
                    .hasMessageContaining("is not the key of");
            install(next, live);
            watch.look();
            assertThat(watch.status().problem()).isNull();
            assertThat(watch.forPeers().identity().current()).isEqualTo(next.read(HOST));
        }
    }
}
