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

/** A small file in the user's state folder, in which one run of a command leaves word for the next at the same cluster. */
final class LocalNote {
    private final Path folder;
    private final Path file;

    /** Where release 0.2.0 would have left it, for any cluster. Its servers do not name their cluster either. */
    private final Path unnamed;

    LocalNote(String kind, String cluster, String... subject) {
        this(stateFolder().resolve("tidelock/" + kind), cluster, subject);
    }

    LocalNote(Path folder, String cluster, String... subject) {
        this.folder = folder;
        String about = String.join("\n", subject);
        unnamed = folder.resolve(hash(about));
        file = cluster.isEmpty() ? unnamed : folder.resolve(hash(cluster + "\n\n" + about));
    }

    private static String hash(String text) {
        return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString();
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
        if (Files.isRegularFile(file)) {
            return Files.readAllLines(file);
        }
        List<String> lines = readUnnamed();
        return Files.exists(dismissal(lines)) ? List.of() : lines;
    }

    void write(Iterable<String> lines) throws IOException {
        Path draft = Files.createTempFile(Files.createDirectories(folder), "draft", "");
        Files.write(draft, lines, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** A note that names no cluster may be another's, so it stays, and only this cluster no longer sees it. */
    void delete() throws IOException {
        Files.deleteIfExists(file);
        List<String> lines = readUnnamed();
        if (!lines.isEmpty()) {
            Files.write(dismissal(lines), List.of());
        }
    }

    private List<String> readUnnamed() throws IOException {
        return Files.isRegularFile(unnamed) ? Files.readAllLines(unnamed) : List.of();
    }

    private Path dismissal(List<String> lines) {
        return folder.resolve(hash(file.getFileName() + "\n" + String.join("\n", lines)));
    }
}
