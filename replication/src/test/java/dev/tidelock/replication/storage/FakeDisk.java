package dev.tidelock.replication.storage;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A disk in memory that is as unkind as {@link Disk} allows. It has a page cache, and a journal of names that keeps
 * order only within a directory. The same seed and calls give the same results.
 */
public final class FakeDisk implements Disk {
    /** The calls that can fail. */
    public enum Operation {
        LOOK,
        OPEN,
        READ,
        WRITE,
        TRUNCATE,
        SYNC,
        MAKE_DIRECTORY,
        RENAME,
        REMOVE,
        SYNC_DIRECTORY
    }

    /** What becomes of a call. */
    public enum Fault {
        NONE,
        /** It throws, having done a random part of its work. A sync drops the pages that it did not save. */
        ERROR,
        /** It throws and does nothing, as if the process had died before it. */
        DEAD
    }

    /** {@code number} counts from 0, since the last {@link #inject}. */
    public record Call(int number, Operation operation, Path path) {}

    private static final class Folder {
        final Map<String, Object> names = new TreeMap<>();
        final Map<String, Object> savedNames = new TreeMap<>();
    }

    /** A name for a folder or a {@link FakeFile}, or for nothing. */
    private record Link(
            Folder folder, String name, @Nullable Object target) {
        void enter(Map<String, Object> names) {
            names.compute(name, (_, _) -> target);
        }
    }

    private final Random random;

    /** The time of day, which jumps at random. */
    private final Random clock;

    private final int pageBytes;
    private final Folder root = new Folder();

    /** Changes of names that are not saved. The links of each are saved together. */
    private final List<List<Link>> journal = new ArrayList<>();

    private Function<Call, Fault> faults = _ -> Fault.NONE;
    private int calls;
    private int boots;

    /** A page is written whole or not at all. Small ones tear small records. */
    public FakeDisk(long seed, int pageBytes) {
        this.random = new Random(seed);
        this.clock = new Random(~seed);
        this.pageBytes = pageBytes;
    }

    /** Decides the fate of each later call. */
    public synchronized void inject(Function<Call, Fault> faults) {
        this.faults = faults;
        calls = 0;
    }

    public void heal() {
        inject(_ -> Fault.NONE);
    }

    public synchronized int calls() {
        return calls;
    }

    /** Keeps a random part of what was not synced, closes all files, and ends the faults. */
    public synchronized void losePower() {
        Set<Folder> behind = new HashSet<>();
        for (List<Link> change : journal) {
            if (Collections.disjoint(behind, folders(change)) && random.nextBoolean()) {
                change.forEach(link -> link.enter(link.folder().savedNames));
            } else {
                behind.addAll(folders(change));
            }
        }
        journal.clear();
        reboot(root);
        boots++;
        heal();
    }

    private void reboot(Object node) {
        if (node instanceof Folder folder) {
            folder.names.clear();
            folder.names.putAll(folder.savedNames);
            folder.names.values().forEach(this::reboot);
        } else {
            ((FakeFile) node).losePower(random);
        }
    }

    /** Evicts a random half of the pages that are not dirty, so that some dropped writes no longer read back. */
    public synchronized void evictPages() {
        evict(root);
    }

    private void evict(Object node) {
        if (node instanceof Folder folder) {
            folder.names.values().forEach(this::evict);
        } else {
            ((FakeFile) node).evict(random);
        }
    }

    /** Damages a byte, on the disk and in the cache. A second call mends it. */
    public synchronized void flipBit(Path file, int position) throws IOException {
        require(file, FakeFile.class).flipBit(position);
    }

    @Override
    public synchronized Kind kind(Path path) throws IOException {
        call(Operation.LOOK, path, () -> {});
        Object node = find(path);
        return node == null ? Kind.NOTHING : node instanceof Folder ? Kind.DIRECTORY : Kind.FILE;
    }

    @Override
    public synchronized Times times(Path file) throws IOException {
        call(Operation.LOOK, file, () -> {});
        long bornMicros = require(file, FakeFile.class).bornMicros;
        return new Times(bornMicros, bornMicros);
    }

    @Override
    public synchronized List<Path> list(Path directory) throws IOException {
        call(Operation.LOOK, directory, () -> {});
        return require(directory, Folder.class).names.keySet().stream()
                .map(directory::resolve)
                .toList();
    }

    @Override
    public synchronized File openToRead(Path file) throws IOException {
        call(Operation.OPEN, file, () -> {});
        return new Handle(file, require(file, FakeFile.class));
    }

    @Override
    public synchronized File openToWrite(Path file) throws IOException {
        change(
                Operation.OPEN,
                file,
                find(file) == null ? List.of(link(file, new FakeFile(pageBytes, clock.nextLong()))) : List.of());
        return new Handle(file, require(file, FakeFile.class));
    }

    @Override
    public synchronized void makeDirectory(Path directory) throws IOException {
        change(
                Operation.MAKE_DIRECTORY,
                directory,
                find(directory) == null ? List.of(link(directory, new Folder())) : List.of());
        require(directory, Folder.class);
    }

    @Override
    public synchronized void rename(Path from, Path to) throws IOException {
        if (find(to) instanceof Folder) {
            throw new IOException(to + " is a directory");
        }
        change(Operation.RENAME, from, List.of(link(from, null), link(to, require(from, Object.class))));
    }

    @Override
    public synchronized void remove(Path path) throws IOException {
        if (require(path, Object.class) instanceof Folder folder) {
            for (String name : List.copyOf(folder.names.keySet())) {
                remove(path.resolve(name));
            }
        }
        change(Operation.REMOVE, path, List.of(link(path, null)));
    }

    @Override
    public synchronized void syncDirectory(Path directory) throws IOException {
        call(Operation.SYNC_DIRECTORY, directory, () -> {});
        Set<Folder> involved = new HashSet<>(Set.of(require(directory, Folder.class)));
        List<List<Link>> due = new ArrayList<>();
        for (int i = journal.size() - 1; i >= 0; i--) {
            if (!Collections.disjoint(involved, folders(journal.get(i)))) {
                involved.addAll(folders(journal.get(i)));
                due.add(journal.remove(i));
            }
        }
        due.reversed().forEach(change -> change.forEach(link -> link.enter(link.folder().savedNames)));
    }

    @Override
    public synchronized long freeBytes(Path path) throws IOException {
        call(Operation.LOOK, path, () -> {});
        return Long.MAX_VALUE;
    }

    /** One process at a time uses this disk. */
    @Override
    public Optional<Closeable> lock(Path file) {
        return Optional.of(() -> {});
    }

    private static Set<Folder> folders(List<Link> change) {
        return change.stream().map(Link::folder).collect(Collectors.toSet());
    }

    private @Nullable Object find(Path path) {
        Object node = root;
        for (Path name : path.toAbsolutePath()) {
            node = node instanceof Folder folder ? folder.names.get(name.toString()) : null;
        }
        return node;
    }

    private <T> T require(Path path, Class<T> type) throws IOException {
        Object node = find(path);
        if (node == null || !type.isInstance(node)) {
            throw new NoSuchFileException(path.toString());
        }
        return type.cast(node);
    }

    private Link link(Path path, @Nullable Object target) throws IOException {
        return new Link(
                require(path.toAbsolutePath().resolve("..").normalize(), Folder.class),
                path.getFileName().toString(),
                target);
    }

    private void change(Operation operation, Path path, List<Link> links) throws IOException {
        atomically(operation, path, () -> {
            links.forEach(link -> link.enter(link.folder().names));
            if (!links.isEmpty()) {
                journal.add(links);
            }
        });
    }

    private void atomically(Operation operation, Path path, Runnable work) throws IOException {
        call(operation, path, () -> {
            if (random.nextBoolean()) {
                work.run();
            }
        });
        work.run();
    }

    /** Returns if the call is to succeed. */
    private void call(Operation operation, Path path, Runnable partOfTheWork) throws IOException {
        var call = new Call(calls++, operation, path);
        Fault fault = faults.apply(call);
        if (fault == Fault.ERROR) {
            partOfTheWork.run();
        }
        if (fault != Fault.NONE) {
            throw new IOException("injected into " + call);
        }
    }

    private final class Handle implements File {
        private final Path path;
        private final FakeFile file;
        private final int boot = boots;
        private boolean closed;

        Handle(Path path, FakeFile file) {
            this.path = path;
            this.file = file;
        }

        private void requireOpen() throws IOException {
            if (closed || boot != boots) {
                throw new ClosedChannelException();
            }
        }

        @Override
        public long size() throws IOException {
            synchronized (FakeDisk.this) {
                requireOpen();
                call(Operation.LOOK, path, () -> {});
                return file.size();
            }
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
            synchronized (FakeDisk.this) {
                requireOpen();
                call(Operation.READ, path, () -> {});
                if (into.hasRemaining() && position + into.remaining() > file.size()) {
                    throw new EOFException(path + " ends early");
                }
                file.read((int) Math.min(position, file.size()), into);
            }
        }

        @Override
        public void write(long position, ByteBuffer from) throws IOException {
            synchronized (FakeDisk.this) {
                requireOpen();
                call(
                        Operation.WRITE,
                        path,
                        () -> file.write(
                                (int) position, from.slice(from.position(), random.nextInt(from.remaining() + 1))));
                file.write((int) position, from);
            }
        }

        @Override
        public void truncate(long size) throws IOException {
            synchronized (FakeDisk.this) {
                requireOpen();
                atomically(Operation.TRUNCATE, path, () -> file.truncate((int) size));
            }
        }

        @Override
        public void sync() throws IOException {
            synchronized (FakeDisk.this) {
                requireOpen();
                call(Operation.SYNC, path, () -> file.flush(random::nextBoolean));
                file.flush(() -> true);
            }
        }

        @Override
        public void close() {
            synchronized (FakeDisk.this) {
                closed = true;
            }
        }
    }
}
