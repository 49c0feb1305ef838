package dev.tidelock.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.model.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A folder of backups, which share their chunks.
 *
 * <pre>
 * chunks/3f/3f9a…                        named by the SHA-256 of its content
 * backup-000002-20270108T091500Z-HASH.json   a {@link Manifest}: its number, its time, and the start of its SHA-256
 * </pre>
 *
 * A file gets its name only once it is whole on the disk, and a manifest only after all its chunks. No file is ever changed,
 * unless it is damaged. So a backup that fails spoils none, and several may run at once.
 */
public final class BackupFolder {
    private static final Pattern MANIFEST = Pattern.compile("backup-([0-9]{1,18})-\\w+-([0-9a-f]{16})\\.json");
    private static final Pattern CHUNK = Pattern.compile("[0-9a-f]{64}");

    /** A manifest's file. */
    public record Entry(long number, String hash, Path file) {}

    private final Path root;

    public BackupFolder(Path root) {
        this.root = root;
    }

    /** The oldest first. It fails if there is none. */
    public List<Entry> backups() throws IOException {
        List<Entry> all = list();
        if (all.isEmpty()) {
            throw Failure.refused(root + " has no finished backup");
        }
        return all;
    }

    public Manifest read(Entry entry) throws IOException {
        byte[] json = Files.readAllBytes(entry.file());
        if (!Backup.nameOf(json).startsWith(entry.hash())) {
            throw damaged(entry.file());
        }
        JsonNode tree = Json.MAPPER.readTree(json);
        if (tree.path("format").asInt() != Manifest.FORMAT) {
            throw Failure.refused(entry.file() + " needs release "
                    + tree.at("/formats/release").asText());
        }
        return Json.MAPPER.treeToValue(tree, Manifest.class);
    }

    /** Reads the chunks that are not among {@code sound} yet, and adds them to it. It fails at the first that is damaged. */
    public void verify(Manifest manifest, Set<String> sound, Progress progress) throws IOException {
        for (Manifest.State state : manifest.shards()) {
            for (String name : state.chunks()) {
                if (!sound.contains(name)) {
                    progress.add(chunk(name).length);
                    sound.add(name);
                }
            }
        }
    }

    /** Makes the folder if need be, and returns the number for a backup whose instant is yet to come. */
    long prepare() throws IOException {
        Files.createDirectories(root);
        Files.createDirectories(root.resolve("chunks"));
        return list().stream().mapToLong(Entry::number).max().orElse(0) + 1;
    }

    byte[] chunk(String name) throws IOException {
        byte[] content = soundChunk(name);
        if (content == null) {
            throw damaged(pathOf(name));
        }
        return content;
    }

    /** Null if it is missing or damaged. */
    byte @Nullable [] soundChunk(String name) throws IOException {
        try (InputStream file = Files.newInputStream(pathOf(name))) {
            byte[] content = file.readNBytes(Backup.CHUNK_BYTES + 1);
            return Backup.nameOf(content).equals(name) ? content : null;
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    void add(String name, byte[] content) throws IOException {
        if (!Backup.nameOf(content).equals(name)) {
            throw Failure.refused("a chunk was damaged on its way from the cluster; run the backup again");
        }
        Path file = pathOf(name);
        Files.createDirectories(file.getParent());
        write(file, content);
    }

    void publish(long number, Manifest manifest) throws IOException {
        Path chunks = root.resolve("chunks");
        for (Path folder : MoreFiles.listFiles(chunks)) {
            sync(folder);
        }
        sync(chunks);
        sync(root);
        byte[] json = Json.write(manifest).toByteArray();
        String time = manifest.takenAt().replaceAll("\\W", "");
        write(
                root.resolve(
                        String.format(Locale.ROOT, "backup-%06d-%s-%.16s.json", number, time, Backup.nameOf(json))),
                json);
        sync(root);
    }

    private List<Entry> list() throws IOException {
        if (!Files.isDirectory(root)) {
            throw Failure.badInput(root + ": no such folder");
        }
        List<Entry> found = new ArrayList<>();
        for (Path file : MoreFiles.listFiles(root)) {
            Matcher name = MANIFEST.matcher(file.getFileName().toString());
            if (name.matches()) {
                found.add(new Entry(Long.parseLong(name.group(1)), name.group(2), file));
            }
        }
        found.sort(Comparator.comparingLong(Entry::number).thenComparing(Entry::file));
        return found;
    }

    private Path pathOf(String chunk) {
        if (!CHUNK.matcher(chunk).matches()) {
            throw Failure.refused("'" + chunk + "' is not the name of a chunk");
        }
        return root.resolve("chunks", chunk.substring(0, 2), chunk);
    }

    private static void write(Path file, byte[] content) throws IOException {
        Path draft = Files.createTempFile(file.getParent(), "unfinished-", ".tmp");
        try {
            Files.write(draft, content);
            sync(draft);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static Failure damaged(Path file) {
        return Failure.refused(file + (Files.exists(file) ? " is damaged" : " is missing"));
    }
}
