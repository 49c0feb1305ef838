package dev.tidelock.replication.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The file system, as far as the stores use it. They rely on this much:
 *
 * <ul>
 *   <li>A call that fails may have done all, some or none of its work. A rename does all or none.
 *   <li>A sync that fails may drop the writes since the last one. They still read back, even in another process, and
 *       later syncs succeed without saving them. Only writing them again helps.
 *   <li>Names and sizes are journalled: a sync that succeeds saves them, whatever failed before.
 *   <li>Writing bytes over the same bytes cannot damage them.
 * </ul>
 */
public interface Disk {
    @SuppressWarnings("ClassInitializationDeadlock") // Nothing else names LocalDisk.
    Disk LOCAL = new LocalDisk();

    /** What a path names. */
    enum Kind {
        NOTHING,
        FILE,
        DIRECTORY
    }

    /** When a file was made and last written. Where the file system keeps no birth time, both are the latter. */
    record Times(long bornMicros, long modifiedMicros) {}

    /** An open file. It outlives its name. */
    interface File extends Closeable {
        long size() throws IOException;

        /** Fills the buffer, or throws. */
        void read(long position, ByteBuffer into) throws IOException;

        /** Writes all of the buffer, or throws. */
        void write(long position, ByteBuffer from) throws IOException;

        void truncate(long size) throws IOException;

        /** Saves the content and the size, but not the name. */
        void sync() throws IOException;
    }

    /** Throws if it cannot tell, so that a file that is out of reach never passes for a missing one. */
    Kind kind(Path path) throws IOException;

    Times times(Path file) throws IOException;

    /** Sorted. */
    List<Path> list(Path directory) throws IOException;

    File openToRead(Path file) throws IOException;

    /** Creates the file if there is none. */
    File openToWrite(Path file) throws IOException;

    void makeDirectory(Path directory) throws IOException;

    /** Replaces a file of that name. */
    void rename(Path from, Path to) throws IOException;

    /** Gives a file a second name. Returns false if the file system cannot. */
    default boolean hardLink(Path existing, Path name) throws IOException {
        return false;
    }

    /** Removes a file, or a directory with all that it holds. */
    void remove(Path path) throws IOException;

    /** Saves the names in a directory. */
    void syncDirectory(Path directory) throws IOException;

    long freeBytes(Path path) throws IOException;

    /** Makes the file if there is none, and keeps all others from locking it until the result is closed. Empty if another has it. */
    Optional<Closeable> lock(Path file) throws IOException;

    default byte[] readAll(Path file) throws IOException {
        try (File open = openToRead(file)) {
            ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(open.size()));
            open.read(0, content);
            return content.array();
        }
    }

    /** The size of a file, or of all files below a directory. What is removed meanwhile, or is out of reach, counts as nothing. */
    default long usedBytes(Path path) {
        try {
            if (kind(path) == Kind.DIRECTORY) {
                return list(path).stream().mapToLong(this::usedBytes).sum();
            }
            try (File open = openToRead(path)) {
                return open.size();
            }
        } catch (IOException e) {
            return 0;
        }
    }

    /** Saves the directory's name even if it exists: whoever made it may not have got that far. */
    default void ensureDirectory(Path directory) throws IOException {
        Path parent = parent(directory);
        if (kind(directory) != Kind.DIRECTORY) {
            if (kind(parent) == Kind.NOTHING) {
                ensureDirectory(parent);
            }
            makeDirectory(directory);
        }
        syncDirectory(parent);
    }

    /** Removes whatever is there, durably. */
    default void delete(Path path) throws IOException {
        if (kind(path) != Kind.NOTHING) {
            remove(path);
            syncDirectory(parent(path));
        }
    }

    /** Renames durably. */
    default void move(Path from, Path to) throws IOException {
        rename(from, to);
        syncDirectory(parent(to));
        if (!parent(from).equals(parent(to))) {
            syncDirectory(parent(from));
        }
    }

    /** Gives a file new content durably. After a failure or a crash, it has the old or the new, whole. */
    default void replace(Path file, byte[] content) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        try (File open = openToWrite(draft)) {
            open.truncate(0);
            open.write(0, ByteBuffer.wrap(content));
            open.sync();
        }
        move(draft, file);
    }

    private static Path parent(Path path) {
        Path absolute = path.toAbsolutePath();
        Path parent = absolute.getParent();
        return parent == null ? absolute : parent;
    }
}
