package dev.tidelock.server.security;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RevokedTokensTest {
    private static final String ID = "0f8fad5b-d9cb-469f-a165-70867728950e";

    @TempDir
    Path folder;

    @Test
    void anIdCountsInAnyCaseAmongCommentsAndBlankLines() throws IOException {
        Files.writeString(file(), "\uFEFF# lost laptops\r\n\r\n  " + ID.toUpperCase(Locale.ROOT) + " # Tuesday");
        assertThat(new RevokedTokens(file()).contains(ID)).isTrue();
        assertThat(new RevokedTokens(file()).contains(ID.replace('0', '1'))).isFalse();
    }

    @Test
    void aLineThatRevokesNothingStopsTheStartAndIsNotQuoted() throws IOException {
        for (String line : List.of(ID.substring(1), ID.replace("-", ""), "eyJhbGciOi.e30.c2VjcmV0", "crane-7 # lost")) {
            Files.writeString(file(), ID + "\n" + line + "\n");
            assertThatThrownBy(() -> new RevokedTokens(file()))
                    .hasMessageContainingAll("line 2", "revokes nothing")
                    .hasMessageNotContaining(line);
        }
    }

    @Test
    void soDoesAFileThatCannotBeRead() throws IOException {
        for (var charset : List.of(UTF_16, UTF_16LE)) {
            Files.writeString(file(), ID, charset);
            assertThatThrownBy(() -> new RevokedTokens(file())).hasMessageContaining("revoked.txt");
        }
        Files.delete(file());
        Files.createSymbolicLink(file(), folder.resolve("unmounted"));
        assertThatThrownBy(() -> new RevokedTokens(file())).hasMessageContaining("cannot read");
    }

    @Test
    @Timeout(30)
    void aFileThatCannotBeReadPromptlyHoldsUpNoQuestion() throws IOException, InterruptedException {
        Files.writeString(file(), ID);
        try (var revoked = new RevokedTokens(file())) {
            revoked.follow(Set::of);
            Path pipe = folder.resolve("pipe");
            assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                    .isZero();
            Files.move(pipe, file(), StandardCopyOption.ATOMIC_MOVE);

            // Opening it waits for the reader, which then waits for the end of the file.
            try (var _ = Files.newOutputStream(file())) {
                assertThat(revoked.contains(ID)).isTrue();
                assertThat(revoked.fault()).isEmpty();
                Files.delete(file());
            }
        }
    }

    private Path file() {
        return folder.resolve(ServerCredentials.REVOKED);
    }
}
