package dev.tidelock.replication.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** The machine's own file system. */
final class LocalDisk implements Disk {
    @Override
    public Kind kind(Path path) throws IOException {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class).isDirectory() ? Kind.DIRECTORY : Kind.FILE;
        } catch (NoSuchFileException e) {
            if (Files.isSymbolicLink(path)) {
                throw new IOException(path + " is a link that leads nowhere", e);
            }
            return Kind.NOTHING;
        }
    }

    @Override
    public Times times(Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        return new Times(
                attributes.creationTime().to(TimeUnit.MICROSECONDS),
                attributes.lastModifiedTime().to(TimeUnit.MICROSECONDS));
    }

    @Override
    public List<Path> list(Path directory) throws IOException {
        return MoreFiles.listFiles(directory).stream().sorted().toList();
    }

    @Override
    public File openToRead(Path file) throws IOException {
        return new Channel(FileChannel.open(file));
    }

    @Override
    public File openToWrite(Path file) throws IOException {
        return new Channel(FileChannel.open(file, CREATE, READ, WRITE));
    }

    @Override
    public void makeDirectory(Path directory) throws IOException {
        // Servers that start together may share a parent that is still to be made.
        Files.createDirectories(directory);
    }

    @Override
    public void rename(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public boolean hardLink(Path existing, Path name) throws IOException {
        try {
            Files.createLink(name, existing);
            return true;
        } catch (UnsupportedOperationException | FileSystemException _) {
            return false;
        }
    }

    @Override
    public void remove(Path path) throws IOException {
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        try (var channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    @Override
    public long freeBytes(Path path) throws IOException {
        return Files.getFileStore(path).getUsableSpace();
    }

    @Override
    public Optional<Closeable> lock(Path file) throws IOException {
        FileChannel channel = FileChannel.open(file, CREATE, WRITE);
        try {
            if (channel.tryLock() != null) {
                return Optional.of(channel);
            }
        } catch (OverlappingFileLockException _) {
            // This process has it.
        }
        channel.close();
        return Optional.empty();
    }

    /** Opens no file. */
    @Override
    public long usedBytes(Path path) {
        return Streams.stream(MoreFiles.fileTraverser().breadthFirst(path))
                .mapToLong(each -> each.toFile().length())
                .sum();
    }

    private record Channel(FileChannel channel) implements File {
        @Override
        public long size() throws IOException {
            return channel.size();
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
            for (long at = position; into.hasRemaining(); ) {
                int bytes = channel.read(nextTransfer(into), at);
                if (bytes < 0) {
                    throw new EOFException("a file ends early");
                }
                into.position(into.position() + bytes);
                at += bytes;
            }
        }

        @Override
        public void write(long position, ByteBuffer from) throws IOException {
            for (long at = position; from.hasRemaining(); ) {
                int bytes = channel.write(nextTransfer(from), at);
                from.position(from.position() + bytes);
                at += bytes;
            }
        }

        private static ByteBuffer nextTransfer(ByteBuffer buffer) {
            return buffer.slice(buffer.position(), Math.min(buffer.remaining(), Blocks.TRANSFER_BYTES));
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            // fdatasync, which also saves a size that has changed.
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
