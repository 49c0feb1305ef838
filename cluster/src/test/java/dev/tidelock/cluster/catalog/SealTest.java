package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What does not make a folder look put back. {@code AdoptTest} has what does. */
class SealTest {
    @TempDir
    Path directory;

    @BeforeEach
    void runOnce() throws IOException {
        try (var folder = new DataFolder(directory, "s0")) {
            folder.save(Catalogs.crowd(3));
            folder.accept();
        }
    }

    @Test
    void aChangeOfMode() throws IOException {
        Files.setPosixFilePermissions(
                directory.resolve("catalog.json.gz"), PosixFilePermissions.fromString("rw-------"));
        assertThat(isPutBack()).isFalse();
    }

    @Test
    void anUpgrade() throws IOException {
        try (var seals = Files.newDirectoryStream(directory, "seal-*")) {
            Files.delete(seals.iterator().next());
        }
        assertThat(isPutBack()).isFalse();
    }

    private boolean isPutBack() throws IOException {
        try (var folder = new DataFolder(directory, "s0")) {
            assertThat(folder.load().version()).isPositive();
            return folder.isCopy();
        }
    }
}
