package dev.tidelock.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cli.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The archives of what releases stored: one for each release, in a folder for each kind. */
final class Samples {
    private static final Path RESOURCES = Installation.home().resolve("cli/src/test/resources");

    private Samples() {}

    static List<Path> in(String folder) throws IOException {
        try (Stream<Path> files = Files.list(RESOURCES.resolve(folder))) {
            return files.sorted().toList();
        }
    }

    static Path of(String folder, String release) {
        return RESOURCES.resolve(folder).resolve(release + ".tar.xz");
    }

    /** With no member named, it extracts all. */
    static void extract(Path sample, Path directory, String... members) throws IOException, InterruptedException {
        var tar = new ProcessBuilder("tar", "-C", directory.toString(), "-xJf", sample.toString());
        tar.command().addAll(List.of(members));
        assertThat(tar.start().waitFor()).as("tar, which needs xz").isZero();
    }
}
