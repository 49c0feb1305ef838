package dev.tidelock.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class SharedMemoryTest {
    private static final byte[] BYTES = {1, 2, 3};

    @TempDir
    Path mount;

    private MachineMemory of(String server) throws IOException {
        return new SharedMemory(mount, Path.of("/data", server));
    }

    @Test
    void theNextProcessOfTheSameServerRecallsWhatIsNotForgotten() throws IOException {
        of("a").forget("kept");
        assertThat(of("a").recall("kept")).isEmpty();
        of("a").keep("kept", BYTES);
        of("a").keep("gone", BYTES);
        of("a").forget("gone");

        assertThat(of("a").recall("kept")).isEqualTo(BYTES);
        assertThat(of("a").recall("gone")).isEmpty();
        assertThat(of("b").recall("kept")).isEmpty();
    }

    @Test
    void aFolderThatOthersCanWriteIsNotBelievedButCanForget() throws IOException {
        of("a").keep("group", BYTES);
        try (Stream<Path> folders = Files.list(mount)) {
            Path folder = folders.findFirst().orElseThrow();
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));

            assertThatIOException().isThrownBy(() -> of("a").recall("group"));
            of("a").forget("group");
            assertThat(folder).isEmptyDirectory();
        }
    }
}
