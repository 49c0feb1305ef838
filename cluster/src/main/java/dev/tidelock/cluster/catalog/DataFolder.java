package dev.tidelock.cluster.catalog;

import dev.tidelock.net.Levels;
import dev.tidelock.replication.storage.CopyFolder;
import dev.tidelock.replication.storage.Disk;
import dev.tidelock.replication.storage.Seal;
import dev.tidelock.replication.storage.WatchedDisk;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's folder, locked while it runs: its view of the catalog, its level of formats, and a folder for its Raft groups. */
public final class DataFolder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

    /** An empty file, whose name ends in the level, so that every release can read it and no flipped bit can change it. */
    private static final String LEVEL = "level-";

    private final WatchedDisk disk;
    private final Path directory;
    private final SavedView view;
    private final Closeable lock;

    /** By this run. A file that an earlier one left may not have been synced. */
    private int savedLevel = Levels.FIRST;

    public DataFolder(Path directory, String server) throws IOException {
        this(Disk.LOCAL, directory, server);
    }

    public DataFolder(Disk unwatched, Path directory, String server) throws IOException {
        disk = new WatchedDisk(unwatched);
        if (disk.kind(directory) == Disk.Kind.NOTHING) {
            disk.ensureDirectory(directory);
        }
        this.directory = directory;
        view = new SavedView(disk, directory, server);
        lock = disk.lock(directory.resolve("lock"))
                .orElseThrow(() -> new IOException("another server is using the data folder " + directory));
    }

    /** For all that is read or written in the folder, so that a call that hangs is noticed. */
    public WatchedDisk disk() {
        return disk;
    }

    public Path directory() {
        return directory;
    }

    public Path groups() {
        return directory.resolve("groups");
    }

    public long freeBytes() throws IOException {
        return disk.freeBytes(directory);
    }

    /** The size of the copies' files. */
    public long usedBytes() {
        return disk.usedBytes(groups());
    }

    /** The level of formats that a release must read in order to run on this folder. */
    public int level() throws IOException {
        return disk.list(directory).stream()
                .map(file -> file.getFileName().toString())
                .filter(name -> name.matches(LEVEL + "[1-9][0-9]{0,8}"))
                .mapToInt(name -> Integer.parseInt(name.substring(LEVEL.length())))
                .max()
                .orElse(Levels.FIRST);
    }

    /** Shuts out, for good, the releases that cannot read this level. */
    public synchronized void requireLevel(int level) throws IOException {
        if (level > savedLevel) {
            disk.replace(directory.resolve(LEVEL + level), new byte[0]);
            savedLevel = level;
        }
    }

    /** As {@link #load}, but it writes nothing. */
    public Catalog peek() throws IOException {
        return Objects.requireNonNullElse(view.load(), Catalog.EMPTY);
    }

    /** The stored view, or {@link Catalog#EMPTY} if it must be learned from other servers. */
    public Catalog load() throws IOException {
        Catalog stored = view.load();
        if (stored == null) {
            return Catalog.EMPTY;
        }
        if (isUnsealedCopy(view.wholeFile())) {
            breakSeal();
        }
        if (stored.format() < Catalog.LAST_FORMAT_WITH_SETTINGS) {
            shutOutEarlierReleases(stored);
        }
        return stored.inPresentFormat();
    }

    /** Releases before 0.4.0 wrote no seal. Their folder is a copy if its view is, and no server has run in it since. */
    private boolean isUnsealedCopy(Path file) throws IOException {
        if (Seal.exists(disk, directory) || !Seal.wasCopied(disk, file)) {
            return false;
        }
        for (Path group : disk.kind(groups()) == Disk.Kind.DIRECTORY ? disk.list(groups()) : List.<Path>of()) {
            if (disk.kind(group) == Disk.Kind.DIRECTORY && new CopyFolder(disk, group).hasOwnVote()) {
                return false;
            }
        }
        return true;
    }

    /** Before any copy starts, and writes what they cannot read. A full disk must not keep the server from starting. */
    private void shutOutEarlierReleases(Catalog catalog) {
        try {
            save(catalog);
        } catch (IOException e) {
            LOG.warn("Could not save the catalog: {}", e.toString());
        }
    }

    public void save(Catalog catalog) throws IOException {
        requireLevel(catalog.level());
        view.saveWhole(catalog.inPresentFormat());
    }

    /** As {@link #save}, at the cost of what has changed. Every row that differs from the saved view's must have a later stamp. */
    public void saveChanges(Catalog catalog) throws IOException {
        requireLevel(catalog.level());
        view.save(catalog.inPresentFormat());
    }

    /** Whether this is a copy of the folder that a server wrote, such as a backup, and has not been accepted since. */
    public boolean isCopy() throws IOException {
        return Seal.isBroken(disk, directory);
    }

    public void accept() throws IOException {
        Seal.write(disk, directory);
    }

    /** Makes it count as a copy until it is accepted. */
    public void breakSeal() throws IOException {
        Seal.invalidate(disk, directory);
    }

    @Override
    public void close() {
        try {
            lock.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
