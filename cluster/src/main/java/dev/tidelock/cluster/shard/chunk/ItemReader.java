package dev.tidelock.cluster.shard.chunk;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.store.ChunkFormat;
import dev.tidelock.model.Value;
import dev.tidelock.replication.Chunks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads single items of chunks, for {@link CopyChunks}. It reads a chunk whole the first time, which checks it against its name, and remembers where
 * each item lies and its checksum. Any thread may call.
 */
final class ItemReader {
    private static final int PART_OF_HEAP = 128;

    /** Of a chunk's items, one in so many takes as long to read as all of it. */
    private static final int DENSE = 4;

    /** See {@link Chunks#readUnchecked}. */
    interface Parts {
        List<byte[]> read(HashCode hash, List<Chunks.Range> ranges) throws IOException;
    }

    private final Parts parts;
    private final Function<HashCode, byte[]> readWhole;

    /** For each item its offset and its checksum, and last the file's length. */
    private final Cache<HashCode, int[]> indexes = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MemoryPlan.ofServer().heapBytes() / PART_OF_HEAP)
            .weigher((HashCode _, int[] index) -> Integer.BYTES * index.length)
            .softValues()
            .build();

    ItemReader(Parts parts, Function<HashCode, byte[]> readWhole) {
        this.parts = parts;
        this.readWhole = readWhole;
    }

    /** See {@link ChunkIo#readItems}. */
    List<Value> read(List<ChunkIo.Place> places) throws IOException {
        List<Value> items = new ArrayList<>(places.size());
        while (items.size() < places.size()) {
            List<ChunkIo.Place> run = ChunkIo.Place.ofFirstChunk(places.subList(items.size(), places.size()));
            for (byte[] item : readRun(run.getFirst().chunk(), run)) {
                items.add(ChunkFormat.decodeItem(item));
            }
        }
        return items;
    }

    private List<byte[]> readRun(Chunk chunk, List<ChunkIo.Place> places) throws IOException {
        int[] known = indexes.getIfPresent(chunk.hash());
        List<byte[]> items =
                known == null || places.size() * DENSE > chunk.count() ? null : readRanges(chunk, known, places);
        if (items != null) {
            return items;
        }
        byte[] file = readWhole.apply(chunk.hash());
        int[] bounds = ChunkFormat.bounds(file, chunk.count());
        int[] index = new int[2 * chunk.count() + 1];
        Arrays.setAll(index, at -> at % 2 == 0 ? bounds[at / 2] : checksum(file, bounds[at / 2], bounds[at / 2 + 1]));
        indexes.put(chunk.hash(), index);
        return places.stream()
                .map(place -> Arrays.copyOfRange(file, bounds[place.index()], bounds[place.index() + 1]))
                .toList();
    }

    /** Null if the file is missing or damaged, which reading it whole deals with. */
    private @Nullable List<byte[]> readRanges(Chunk chunk, int[] index, List<ChunkIo.Place> places) {
        List<Chunks.Range> ranges = places.stream()
                .map(place -> new Chunks.Range(index[2 * place.index()], index[2 * place.index() + 2]))
                .toList();
        try {
            List<byte[]> items = parts.read(chunk.hash(), ranges);
            for (int item = 0; item < items.size(); item++) {
                if (checksum(items.get(item), 0, items.get(item).length)
                        != index[2 * places.get(item).index() + 1]) {
                    return null;
                }
            }
            return items;
        } catch (IOException _) {
            return null;
        }
    }

    private static int checksum(byte[] bytes, int from, int to) {
        CRC32C sum = new CRC32C();
        sum.update(bytes, from, to - from);
        return (int) sum.getValue();
    }
}
