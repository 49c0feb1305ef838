package dev.tidelock.cluster.shard.chunk;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.net.environment.Throttle;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one copy's spilled values in files without names. They are no part of what is saved, since a start makes them again from the
 * log. The collector closes one, and so frees its space, once no value refers to it. One thread at a time may spill.
 */
public final class SpillFiles implements SpillSpace {
    private static final Logger LOG = LoggerFactory.getLogger(SpillFiles.class);
    private static final long FILE_BYTES = 64 << 20;

    private final int shard;
    private final Path path;
    private final LongSupplier limitBytes;
    private final Throttle warnings = new Throttle(1.0 / 60);

    /** Not a channel, which the interruption of one reader would close for all. */
    private @Nullable RandomAccessFile latest;

    private long latestBytes;

    public SpillFiles(int shard, Path folder, LongSupplier limitBytes) {
        this.shard = shard;
        this.path = folder.resolve("spillSpace-" + shard + ".tmp");
        this.limitBytes = limitBytes;
    }

    @Override
    public long limitBytes() {
        return limitBytes.getAsLong();
    }

    @Override
    public @Nullable Supplier<ByteString> spill(ByteString bytes) {
        byte[] content = bytes.toByteArray();
        try {
            RandomAccessFile file = fileWithRoom();
            Spilled spilled = new Spilled(file, latestBytes, content.length, checksum(content));
            spilled.write(content);
            latestBytes += content.length;
            if (warnings.tryTake()) {
                LOG.warn(
                        "Shard {} holds more than fits this server's heap, so some of its items are kept on disk",
                        shard);
            }
            return spilled;
        } catch (IOException e) {
            latest = null;
            LOG.warn(
                    "Shard {} holds more than fits this server's heap, and {} cannot be written: {}",
                    shard,
                    path,
                    e.toString());
            return null;
        }
    }

    private RandomAccessFile fileWithRoom() throws IOException {
        RandomAccessFile file = latest;
        if (file == null || latestBytes >= FILE_BYTES) {
            Files.deleteIfExists(path);
            file = new RandomAccessFile(path.toFile(), "rw");
            Files.delete(path);
            latest = file;
            latestBytes = 0;
        }
        return file;
    }

    private static int checksum(byte[] content) {
        CRC32C crc = new CRC32C();
        crc.update(content);
        return (int) crc.getValue();
    }

    record Spilled(RandomAccessFile file, long offset, int size, int crc) implements Supplier<ByteString> {
        private void write(byte[] content) throws IOException {
            synchronized (file) {
                file.seek(offset);
                file.write(content);
            }
        }

        @Override
        public ByteString get() {
            byte[] content = new byte[size];
            try {
                synchronized (file) {
                    file.seek(offset);
                    file.readFully(content);
                }
                if (checksum(content) != crc) {
                    throw new IOException("its checksum is wrong");
                }
            } catch (IOException e) {
                throw new UncheckedIOException("an item that was kept on disk cannot be read; restart this server", e);
            }
            return UnsafeByteOperations.unsafeWrap(content);
        }
    }
}
