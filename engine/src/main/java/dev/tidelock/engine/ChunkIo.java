package dev.tidelock.engine;

import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * How an engine has its host write and read chunks. No call waits. Each is answered once, in any order, by running one of
 * its two callbacks as an input to the engine, and never within the call. The host reports failures, and the engine tries again.
 */
public interface ChunkIo {
    /** For a host without a disk. Nothing is sealed, and no read is answered. */
    ChunkIo NONE = new ChunkIo() {
        @Override
        public long headBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public void write(List<Value> items, Consumer<Chunk> written, Runnable failed) {}

        @Override
        public void read(Chunk chunk, Consumer<List<Value>> loaded, Runnable failed) {}
    };

    /** A chunk ends with the item that brings it to so many bytes of heap. */
    default long chunkBytes() {
        return 1 << 20;
    }

    /** A long backlog's chunks, and what is read ahead of them, may be so many times larger. Each chunk's fsync delays the log's. */
    default int chunkGrowth() {
        return 1;
    }

    /** So many bytes of heap at a buffer's front are not sealed, or are read ahead. It is positive, and may change at any time. */
    long headBytes();

    /** Once it is written, {@link #read} finds the chunk. */
    void write(List<Value> items, Consumer<Chunk> written, Runnable failed);

    /** Gives all of the chunk's items, checked against its hash. */
    void read(Chunk chunk, Consumer<List<Value>> loaded, Runnable failed);

    /** Gives some items, at least one. A host that can read them without the rest of their chunks overrides this. */
    default void readItems(List<Place> places, Consumer<List<Value>> loaded, Runnable failed) {
        readRest(places, new ArrayList<>(), loaded, failed);
    }

    private void readRest(List<Place> places, List<Value> found, Consumer<List<Value>> loaded, Runnable failed) {
        if (found.size() == places.size()) {
            loaded.accept(found);
            return;
        }
        List<Place> run = Place.ofFirstChunk(places.subList(found.size(), places.size()));
        read(
                run.getFirst().chunk(),
                all -> {
                    run.forEach(place -> found.add(all.get(place.index())));
                    readRest(places, found, loaded, failed);
                },
                failed);
    }

    /** Of an item in a chunk. */
    record Place(Chunk chunk, int index) {
        public static List<Place> ofFirstChunk(List<Place> places) {
            return places.stream()
                    .takeWhile(place -> place.chunk.equals(places.getFirst().chunk))
                    .toList();
        }
    }
}
