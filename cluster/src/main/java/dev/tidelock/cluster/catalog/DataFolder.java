package dev.tidelock.cluster.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Throwables;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.replication.storage.Disk;
import dev.tidelock.replication.storage.WatchedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's folder, locked while it runs: its view of the catalog, and a folder for its Raft groups. */
public final class DataFolder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
    private static final String VIEW = "catalog.json.gz";
    private static final String TENURES = "copies.json.gz";

    /** Holds the time at which the file system made {@link #VIEW}, which no copy of that file shares. */
    private static final String SEAL = "catalog.seal";

    private record Tenures(Map<Integer, Long> versions) {}

    private record Stored(String server, Catalog catalog) {}

    private final WatchedDisk disk;
    private final Path directory;
    private final String server;
    private final FileChannel lock;
    private volatile boolean putBack = true;

    public DataFolder(Path directory, String server) throws IOException {
        this(Disk.LOCAL, directory, server);
    }

    public DataFolder(Disk unwatched, Path directory, String server) throws IOException {
        disk = new WatchedDisk(unwatched);
        if (disk.kind(directory) == Disk.Kind.NOTHING) {
            disk.ensureDirectory(directory);
        }
        this.directory = directory;
        this.server = server;
        lock = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
        if (!tryLock()) {
            lock.close();
            throw new IOException("another server is using the data folder " + directory);
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            return false;
        }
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
        return Streams.stream(MoreFiles.fileTraverser().breadthFirst(groups()))
                .mapToLong(path -> path.toFile().length())
                .sum();
    }

    /** The stored view, or {@link Catalog#EMPTY} if it must be learned from other servers. */
    public Catalog load() throws IOException {
        Path file = directory.resolve(VIEW);
        if (disk.kind(file) == Disk.Kind.NOTHING) {
            return Catalog.EMPTY;
        }
        // The last save may have got no further than its rename.
        disk.syncDirectory(directory);
        Stored stored;
        try {
            stored = Codec.unpack(ByteString.copyFrom(Files.readAllBytes(file)), Stored.class);
        } catch (UncheckedIOException e) {
            if (Throwables.getRootCause(e) instanceof UnknownFormatException format) {
                throw new IOException(file + ": " + format.getMessage(), e);
            }
            LOG.warn("{} is damaged, and will be learned again: {}", file, e.getMessage());
            return Catalog.EMPTY;
        }
        if (!stored.server().equals(server)) {
            throw new IOException(
                    "the data folder " + directory + " belongs to server " + stored.server() + ", not " + server);
        }
        putBack = isCopy();
        if (stored.catalog().format() != Catalog.FORMAT) {
            shutOutEarlierReleases(stored.catalog());
        }
        return stored.catalog().inPresentFormat();
    }

    /** Before any copy starts, and writes what they cannot read. A full disk must not keep the server from starting. */
    private void shutOutEarlierReleases(Catalog catalog) {
        try {
            if (putBack) {
                // The file that shows it is about to be replaced, and no view has an empty seal.
                disk.replace(directory.resolve(SEAL), new byte[0]);
            }
            save(catalog);
        } catch (IOException e) {
            LOG.warn("Could not save the catalog: {}", e.toString());
        }
    }

    public void save(Catalog catalog) throws IOException {
        disk.replace(
                directory.resolve(VIEW),
                Codec.pack(new Stored(server, catalog.inPresentFormat())).toByteArray());
        if (!putBack) {
            seal();
        }
    }

    /** Whether the view that was loaded may be a backup's, and the catalog has not {@linkplain #confirm confirmed} one since. */
    public boolean isPutBack() {
        return putBack;
    }

    /** Says that the saved view is a recent one. */
    public void confirm() throws IOException {
        seal();
        putBack = false;
    }

    private void seal() throws IOException {
        disk.replace(directory.resolve(SEAL), birth());
    }

    private boolean isCopy() throws IOException {
        Path seal = directory.resolve(SEAL);
        if (disk.kind(seal) == Disk.Kind.FILE) {
            return !Arrays.equals(Files.readAllBytes(seal), birth());
        }
        // Release 0.2 wrote none. Backup tools give a file the time of its content, which is before they made it.
        BasicFileAttributes view = viewAttributes();
        return view.creationTime().compareTo(view.lastModifiedTime()) > 0;
    }

    private byte[] birth() throws IOException {
        return Long.toString(viewAttributes().creationTime().to(TimeUnit.MICROSECONDS))
                .getBytes(UTF_8);
    }

    private BasicFileAttributes viewAttributes() throws IOException {
        return Files.readAttributes(directory.resolve(VIEW), BasicFileAttributes.class);
    }

    /** By shard, a version of the catalog that gave this server its copy. Empty if that must be learned again. */
    public Map<Integer, Long> loadTenures() {
        Path file = directory.resolve(TENURES);
        try {
            return disk.kind(file) == Disk.Kind.NOTHING
                    ? Map.of()
                    : Codec.unpack(ByteString.copyFrom(Files.readAllBytes(file)), Tenures.class)
                            .versions();
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("{} cannot be read, and will be learned again: {}", file, e.getMessage());
            return Map.of();
        }
    }

    public void saveTenures(Map<Integer, Long> versions) throws IOException {
        disk.replace(
                directory.resolve(TENURES), Codec.pack(new Tenures(versions)).toByteArray());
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
