package dev.tidelock.replication.storage;

import dev.tidelock.net.environment.Time;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/** Times the calls that are under way, since a disk that hangs reports no error. */
public final class WatchedDisk implements Disk {
    @FunctionalInterface
    private interface Job {
        void run() throws IOException;
    }

    @FunctionalInterface
    private interface Query<T> {
        T run() throws IOException;
    }

    private final Disk disk;
    private final Map<Thread, Long> waitingSinceNanos = new ConcurrentHashMap<>();
    private volatile LongConsumer syncListener = _ -> {};

    public WatchedDisk(Disk disk) {
        this.disk = disk;
    }

    /** For how long the oldest call that has not returned has waited. It never touches the disk. */
    public Duration longestWait() {
        long now = Time.nanos();
        return Duration.ofNanos(waitingSinceNanos.values().stream()
                .mapToLong(since -> now - since)
                .max()
                .orElse(0));
    }

    /** Sets who is told, on the disk's threads, the nanoseconds that each file's fsync took. */
    public void onSync(LongConsumer listener) {
        syncListener = listener;
    }

    private void watch(Job job) throws IOException {
        ask(() -> {
            job.run();
            return true;
        });
    }

    private <T> T ask(Query<T> query) throws IOException {
        waitingSinceNanos.put(Thread.currentThread(), Time.nanos());
        try {
            return query.run();
        } finally {
            waitingSinceNanos.remove(Thread.currentThread());
        }
    }

    @Override
    public Kind kind(Path path) throws IOException {
        return ask(() -> disk.kind(path));
    }

    @Override
    public Times times(Path file) throws IOException {
        return ask(() -> disk.times(file));
    }

    @Override
    public List<Path> list(Path directory) throws IOException {
        return ask(() -> disk.list(directory));
    }

    @Override
    public File openToRead(Path file) throws IOException {
        return new WatchedFile(ask(() -> disk.openToRead(file)));
    }

    @Override
    public File openToWrite(Path file) throws IOException {
        return new WatchedFile(ask(() -> disk.openToWrite(file)));
    }

    @Override
    public void makeDirectory(Path directory) throws IOException {
        watch(() -> disk.makeDirectory(directory));
    }

    @Override
    public void rename(Path from, Path to) throws IOException {
        watch(() -> disk.rename(from, to));
    }

    @Override
    public boolean hardLink(Path existing, Path name) throws IOException {
        return ask(() -> disk.hardLink(existing, name));
    }

    @Override
    public void remove(Path path) throws IOException {
        watch(() -> disk.remove(path));
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        watch(() -> disk.syncDirectory(directory));
    }

    @Override
    public long freeBytes(Path path) throws IOException {
        return ask(() -> disk.freeBytes(path));
    }

    @Override
    public Optional<Closeable> lock(Path file) throws IOException {
        return ask(() -> disk.lock(file));
    }

    /** Not timed, since it is many calls. */
    @Override
    public long usedBytes(Path path) {
        return disk.usedBytes(path);
    }

    private final class WatchedFile implements File {
        private final File file;

        WatchedFile(File file) {
            this.file = file;
        }

        @Override
        public long size() throws IOException {
            return ask(file::size);
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
            watch(() -> file.read(position, into));
        }

        @Override
        public void write(long position, ByteBuffer from) throws IOException {
            watch(() -> file.write(position, from));
        }

        @Override
        public void truncate(long size) throws IOException {
            watch(() -> file.truncate(size));
        }

        @Override
        public void sync() throws IOException {
            long beganNanos = Time.nanos();
            watch(file::sync);
            syncListener.accept(Time.nanos() - beganNanos);
        }

        @Override
        public void close() throws IOException {
            watch(file::close);
        }
    }
}
