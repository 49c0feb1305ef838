package dev.tidelock.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Folders of releases that wrote no seal. */
class CopyFolderTest {
    @Test
    void anOriginalIsSealed(@TempDir Path directory) throws IOException {
        var folder = new CopyFolder(Disk.LOCAL, directory);
        Files.writeString(folder.vote(), "vote");

        assertThat(folder.checkSeal()).isFalse();
        assertThat(Seal.exists(Disk.LOCAL, directory)).isTrue();
    }

    @Test
    void aBackupStillShowsAfterItsVoteIsWrittenAgain(@TempDir Path directory) throws IOException {
        var folder = new CopyFolder(Disk.LOCAL, directory);
        Files.setLastModifiedTime(Files.writeString(folder.vote(), "vote"), FileTime.fromMillis(1000));

        assertThat(folder.checkSeal()).isTrue();
        Files.writeString(folder.vote(), "another");
        assertThat(folder.checkSeal()).isTrue();
    }
}
