package dev.tidelock.cli.command;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;

/** A small file in the user's state folder, in which one run of a command leaves word for the next. */
final class LocalNote {
    private final Path folder;
    private final Path file;

    LocalNote(String kind, String... subject) {
        this(stateFolder().resolve("tidelock/" + kind), subject);
    }

    LocalNote(Path folder, String... subject) {
        this.folder = folder;
        file = folder.resolve(Hashing.sha256()
                .hashString(String.join("\n", subject), StandardCharsets.UTF_8)
                .toString());
    }

    private static Path stateFolder() {
        String state = Strings.emptyToNull(System.getenv("XDG_STATE_HOME"));
        String home = Objects.requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home"));
        return state == null ? Path.of(home, ".local/state") : Path.of(state);
    }

    Path folder() {
        return folder;
    }

    List<String> read() throws IOException {
        return Files.isRegularFile(file) ? Files.readAllLines(file) : List.of();
    }

    void write(Iterable<String> lines) throws IOException {
        Path draft = Files.createTempFile(Files.createDirectories(folder), "draft", "");
        Files.write(draft, lines, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    void delete() throws IOException {
        Files.deleteIfExists(file);
    }
}
