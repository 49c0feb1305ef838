package dev.tidelock.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.api.Backup;
import dev.tidelock.model.Json;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A folder of backups, which share their chunks.
 *
 * <pre>
 * chunks/3f/3f9a…                        named by the SHA-256 of its content
 * backup-000002-20270108T091500Z-HASH.json   a {@link Manifest}: its number, its time, and the start of its SHA-256
 * finished/backup-000002-…-HASH          empty; it shows that a manifest which is gone was there
 * lock                                   empty; shared by those who read or add, and held alone to prune
 * </pre>
 *
 * A file gets its name only once it is whole on the disk, a manifest only after all its chunks, and its mark after that.
 * No file is ever changed, unless it is damaged. So a backup that fails spoils none, and several may run at once.
 */
public final class BackupFolder {
    private static final Pattern MANIFEST = Pattern.compile("backup-([0-9]{1,18})-\\w+-([0-9a-f]{16})\\.json");
    private static final Pattern CHUNK = Pattern.compile("[0-9a-f]{64}");
    private static final String MARKS = "finished";
    private static final String LOCK = "lock";
    private static final String DRAFT = "unfinished-";
    private static final Comparator<Entry> OLDEST_FIRST =
            Comparator.comparingLong(Entry::number).thenComparing(Entry::file);

    /** A manifest's file. */
    public record Entry(long number, String hash, Path file) {}

    /** What a pruning has deleted, and the numbers of the backups that it had to spare. */
    public record Pruned(int backups, long bytes, List<Long> spared) {}

    private final Path root;

    public BackupFolder(Path root) {
        this.root = root;
    }

    /** The oldest first. The newest that was finished is among them even if its manifest is gone. It fails if there is none. */
    public List<Entry> backups() throws IOException {
        List<Entry> all = list();
        if (all.isEmpty()) {
            throw Failure.refused(root + " has no finished backup");
        }
        return all;
    }

    public Manifest read(Entry entry) throws IOException {
        if (!isIntact(entry)) {
            throw damaged(entry.file());
        }
        JsonNode tree = Json.MAPPER.readTree(Files.readAllBytes(entry.file()));
        if (tree.path("format").asInt() != Manifest.FORMAT) {
            throw Failure.refused(entry.file() + " needs release "
                    + tree.at("/formats/release").asText());
        }
        return Json.MAPPER.treeToValue(tree, Manifest.class);
    }

    /** Reads the chunks that are not among {@code sound} yet, and adds them to it. It fails at the first that is damaged. */
    public void verify(Manifest manifest, Set<String> sound, Progress progress)
            throws IOException, InterruptedException {
        List<String> unread = chunksOf(manifest)
                .distinct()
                .filter(name -> !sound.contains(name))
                .toList();
        var _ = new Transfers().sumOver(unread, name -> {
            int bytes = chunk(name).length;
            progress.add(bytes);
            return bytes;
        });
        sound.addAll(unread);
    }

    /** Keeps any pruning out until it is closed. One who is about to add a backup needs the lock's file to exist. */
    public Closeable share(boolean adds) throws IOException {
        if (adds) {
            Files.createDirectories(root);
        }
        FileChannel channel;
        try {
            channel = adds
                    ? FileChannel.open(root.resolve(LOCK), CREATE, READ, WRITE)
                    : FileChannel.open(root.resolve(LOCK));
        } catch (NoSuchFileException _) {
            return () -> {};
        }
        try {
            var _ = channel.lock(0, Long.MAX_VALUE, true);
        } catch (IOException _) {
            // On a file system without locks nobody can prune.
        }
        return channel;
    }

    /**
     * Deletes all but the newest of the backups that {@code latest} {@linkplain #supersedes supersedes}, and every chunk that the rest do not need.
     * It waits until nobody else uses the folder.
     * Manifests go before chunks, so a crash leaves only whole backups. It deletes nothing if a manifest that stays is damaged.
     */
    public Pruned prune(int keep, Manifest latest) throws IOException {
        try (FileChannel channel = FileChannel.open(root.resolve(LOCK), CREATE, WRITE);
                FileLock _ = channel.lock()) {
            List<Entry> old = new ArrayList<>();
            List<Long> spared = new ArrayList<>();
            Set<String> needed = new HashSet<>();
            int kept = 0;
            for (Entry entry : backups().reversed()) {
                if (kept == keep && !isIntact(entry)) {
                    old.add(entry);
                    continue;
                }
                Manifest manifest = read(entry);
                if (!supersedes(latest, manifest)) {
                    spared.addFirst(entry.number());
                } else if (kept < keep) {
                    kept++;
                } else {
                    old.add(entry);
                    continue;
                }
                chunksOf(manifest).forEach(needed::add);
            }
            for (Entry entry : old.reversed()) {
                Files.deleteIfExists(root.resolve(MARKS, MoreFiles.getNameWithoutExtension(entry.file())));
                Files.delete(entry.file());
            }
            sync(root);
            return new Pruned(old.size(), deleteChunksBut(needed), spared);
        }
    }

    /** After a disaster, a schedule may go on against a new or emptied cluster, whose backups replace none from before. */
    private boolean supersedes(Manifest latest, Manifest other) throws IOException {
        return (!latest.connectors().isEmpty() || other.connectors().isEmpty())
                && clusterId(latest).isPresent()
                && clusterId(latest).equals(clusterId(other));
    }

    /** It stands at the start of the catalog's state. Empty if that is damaged. */
    private Optional<String> clusterId(Manifest manifest) throws IOException {
        byte[] start = soundChunk(manifest.shards().getFirst().chunks().getFirst());
        return start == null
                ? Optional.empty()
                : Optional.of(Json.MAPPER
                        .readerFor(String.class)
                        .at("/delta/clusterId")
                        .readValue(start));
    }

    private static boolean isIntact(Entry entry) throws IOException {
        return Files.exists(entry.file())
                && Backup.nameOf(Files.readAllBytes(entry.file())).startsWith(entry.hash());
    }

    private long deleteChunksBut(Set<String> needed) throws IOException {
        long bytes = 0;
        for (Path folder : MoreFiles.listFiles(root.resolve("chunks"))) {
            for (Path file : Files.isDirectory(folder) ? MoreFiles.listFiles(folder) : List.<Path>of()) {
                String name = file.getFileName().toString();
                if (name.startsWith(DRAFT) || (CHUNK.matcher(name).matches() && !needed.contains(name))) {
                    bytes += Files.size(file);
                    Files.delete(file);
                }
            }
        }
        return bytes;
    }

    private static Stream<String> chunksOf(Manifest manifest) {
        return manifest.shards().stream()
                .flatMap(state -> Stream.concat(state.chunks().stream(), state.backlog().stream()));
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
            byte[] content = file.readNBytes(Backup.BACKLOG_CHUNK_BYTES + 1);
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
        String name = String.format(Locale.ROOT, "backup-%06d-%s-%.16s", number, time, Backup.nameOf(json));
        write(root.resolve(name + ".json"), json);
        Path marks = Files.createDirectories(root.resolve(MARKS));
        sync(root);
        Files.write(marks.resolve(name), new byte[0]);
        sync(marks);
    }

    private List<Entry> list() throws IOException {
        if (!Files.isDirectory(root)) {
            throw Failure.badInput(root + ": no such folder");
        }
        List<Entry> found = entries(MoreFiles.listFiles(root));
        if (Files.isDirectory(root.resolve(MARKS))) {
            // Older manifests may have been deleted on purpose.
            List<Entry> finished = entries(Lists.transform(
                    MoreFiles.listFiles(root.resolve(MARKS)), mark -> root.resolve(mark.getFileName() + ".json")));
            if (!finished.isEmpty()
                    && (found.isEmpty() || OLDEST_FIRST.compare(finished.getLast(), found.getLast()) > 0)) {
                found.add(finished.getLast());
            }
        }
        return found;
    }

    private static List<Entry> entries(List<Path> files) {
        List<Entry> found = new ArrayList<>();
        for (Path file : files) {
            Matcher name = MANIFEST.matcher(file.getFileName().toString());
            if (name.matches()) {
                found.add(new Entry(Long.parseLong(name.group(1)), name.group(2), file));
            }
        }
        found.sort(OLDEST_FIRST);
        return found;
    }

    private Path pathOf(String chunk) {
        if (!CHUNK.matcher(chunk).matches()) {
            throw Failure.refused("'" + chunk + "' is not the name of a chunk");
        }
        return root.resolve("chunks", chunk.substring(0, 2), chunk);
    }

    private static void write(Path file, byte[] content) throws IOException {
        Path draft = Files.createTempFile(file.getParent(), DRAFT, ".tmp");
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
