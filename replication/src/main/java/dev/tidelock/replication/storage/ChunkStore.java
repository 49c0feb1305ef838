package dev.tidelock.replication.storage;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A copy's immutable files, each named by its SHA-256, which snapshots list in place of their content. A file gets its name
 * only when its content is saved, and {@link #sync} saves the names. Any thread may call, and may have to wait for the disk.
 */
public final class ChunkStore implements Closeable {
    private static final Pattern NAME = Pattern.compile("[0-9a-f]{64}");
    private static final String DRAFT = "draft-";

    private final Disk disk;
    private final Path directory;

    // Guarded by this. For each file, the mark at which it was last put.
    private final Map<HashCode, Long> stored = new HashMap<>();
    private long marks;
    private boolean closed;

    /** Reads no file, so it is quick however much there is. */
    public ChunkStore(Disk disk, Path directory) throws IOException {
        this.disk = disk;
        this.directory = directory;
        disk.ensureDirectory(directory);
        for (Path path : disk.list(directory)) {
            String name = path.getFileName().toString();
            if (NAME.matcher(name).matches()) {
                stored.put(HashCode.fromString(name), 0L);
            } else if (name.startsWith(DRAFT)) {
                disk.remove(path);
            }
        }
    }

    /** Returns the file's name. It replaces one of that name, and so mends it. */
    public HashCode put(byte[] content) throws IOException {
        HashCode hash = Hashing.sha256().hashBytes(content);
        requireOpen();
        Path draft = directory.resolve(DRAFT + mark() + "-" + hash);
        try {
            try (Disk.File file = disk.openToWrite(draft)) {
                file.write(0, ByteBuffer.wrap(content));
                file.sync();
            }
            publish(draft, hash);
        } finally {
            disk.delete(draft);
        }
        return hash;
    }

    /** A file that turns out {@linkplain DamagedException damaged} counts as {@link #missing} from then on. */
    public byte[] read(HashCode hash) throws IOException {
        Path path = path(hash);
        if (disk.kind(path) == Disk.Kind.FILE) {
            try (Disk.File file = disk.openToRead(path)) {
                byte[] content = new byte[Math.toIntExact(file.size())];
                file.read(0, ByteBuffer.wrap(content));
                if (Hashing.sha256().hashBytes(content).equals(hash)) {
                    return content;
                }
            }
        }
        synchronized (this) {
            stored.remove(hash);
        }
        throw new DamagedException("the chunk " + path + " is missing or damaged");
    }

    /** Returns whether the file is here. If so, it counts as put now. */
    public synchronized boolean renew(HashCode hash) {
        return stored.replace(hash, mark()) != null;
    }

    public synchronized List<HashCode> missing(Collection<HashCode> wanted) {
        return wanted.stream().filter(hash -> !stored.containsKey(hash)).toList();
    }

    /** Returns only if all of these would survive a power cut. */
    public void sync(Collection<HashCode> wanted) throws IOException {
        List<HashCode> missing = missing(wanted);
        if (!missing.isEmpty()) {
            throw new IOException(directory + " lacks " + missing.size() + " chunks, such as " + missing.getFirst());
        }
        disk.syncDirectory(directory);
    }

    /** To be taken before finding out which files are in use, for {@link #sweep}. */
    public synchronized long mark() {
        return ++marks;
    }

    /** Deletes the files that are not in use, unless they have been put since the mark. */
    public void sweep(Set<HashCode> inUse, long mark) throws IOException {
        for (Path path : disk.list(directory)) {
            String name = path.getFileName().toString();
            if (NAME.matcher(name).matches() && !inUse.contains(HashCode.fromString(name))) {
                deleteIfOlder(HashCode.fromString(name), mark);
            }
        }
    }

    /** A put or a sweep that is under way can no longer change which chunks there are. */
    @Override
    public synchronized void close() {
        closed = true;
    }

    private synchronized void publish(Path draft, HashCode hash) throws IOException {
        requireOpen();
        disk.rename(draft, path(hash));
        stored.put(hash, mark());
    }

    private synchronized void deleteIfOlder(HashCode hash, long mark) throws IOException {
        requireOpen();
        if (stored.getOrDefault(hash, 0L) < mark) {
            stored.remove(hash);
            disk.remove(path(hash));
        }
    }

    private synchronized void requireOpen() throws IOException {
        if (closed) {
            throw new IOException("the copy's files are closed");
        }
    }

    private Path path(HashCode hash) {
        return directory.resolve(hash.toString());
    }
}
