package dev.tidelock.engine.store;

import dev.tidelock.engine.Chunk;
import java.util.HashMap;
import java.util.Map;

/** The chunks that the sealed outcomes of a part's clients lie in or refer to. Each counts once, however many list it. */
public final class KeptChunks {
    /** A file takes a block at least. */
    private static final int LEAST_FILE_BYTES = 4 << 10;

    private final Map<Chunk, Integer> listings = new HashMap<>(0);
    private long diskBytes;

    public long diskBytes() {
        return diskBytes;
    }

    /** If so, every copy has its file or is getting it. */
    public boolean has(Chunk chunk) {
        return listings.containsKey(chunk);
    }

    void add(Chunk chunk) {
        if (listings.merge(chunk, 1, Integer::sum) == 1) {
            diskBytes += fileBytes(chunk);
        }
    }

    void remove(Chunk chunk) {
        if (listings.computeIfPresent(chunk, (_, count) -> count == 1 ? null : count - 1) == null) {
            diskBytes -= fileBytes(chunk);
        }
    }

    private static int fileBytes(Chunk chunk) {
        return Math.max(LEAST_FILE_BYTES, chunk.itemBytes());
    }
}
