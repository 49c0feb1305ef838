package dev.tidelock.replication.storage;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The files of swept chunks that a {@link ChunkStore} keeps to write over. Freeing blocks and finding others takes a disk longer
 * than the write itself. They hold no more than was put in this round and the two before, so a store at rest has none.
 *
 * <p>Any thread may call. It never touches the disk.
 */
final class SpareChunks {
    record Spare(Path path, int bytes) {}

    private static final int BLOCK_BYTES = 4096;
    private static final Path FIRST_PATH = Path.of("");

    private final NavigableSet<Spare> bySize =
            new TreeSet<>(Comparator.comparingInt(Spare::bytes).thenComparing(Spare::path));
    private long heldBytes;
    private long putBytes;
    private long lastPutBytes;
    private long earlierPutBytes;

    /** Counts a put, and gives it the largest file that it would fill. Cutting a larger one would free blocks. */
    synchronized @Nullable Path take(int bytes) {
        putBytes += bytes;
        Spare fit = bySize.lower(new Spare(FIRST_PATH, Math.ceilDiv(bytes, BLOCK_BYTES) * BLOCK_BYTES + 1));
        return fit == null ? null : remove(fit);
    }

    /** How much more is worth keeping. */
    synchronized long roomBytes() {
        return putBytes + lastPutBytes + earlierPutBytes - heldBytes;
    }

    synchronized void add(Spare spare) {
        bySize.add(spare);
        heldBytes += spare.bytes;
    }

    /** Returns the files that are no longer worth keeping: the largest, which fit the fewest puts. */
    synchronized List<Path> endRound(boolean keepsAny) {
        earlierPutBytes = keepsAny ? lastPutBytes : 0;
        lastPutBytes = keepsAny ? putBytes : 0;
        putBytes = 0;
        List<Path> surplus = new ArrayList<>();
        while (roomBytes() < 0) {
            surplus.add(remove(bySize.getLast()));
        }
        return surplus;
    }

    private Path remove(Spare spare) {
        bySize.remove(spare);
        heldBytes -= spare.bytes;
        return spare.path;
    }
}
