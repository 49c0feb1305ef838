package dev.tidelock.engine.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Consecutive values that lie together in the {@link SpillSpace}, with no object for each. It is immutable, so a store's copies share it.
 *
 * @param kept those among the values that have stayed objects
 */
record Shelf(List<Value> values, List<Value> kept) {
    /** One ends with the value that brings it to so much, as counted in the heap. */
    static final int HEAP_BYTES = 128 << 10;

    /** Fewer values would free too little. */
    static final int FEWEST = 16;

    static Shelf write(List<Value> values, Predicate<Value> stays, SpillSpace space) throws IOException {
        List<Value> kept = new ArrayList<>(0);
        List<Value> leaving = new ArrayList<>();
        BitSet keptPlaces = new BitSet();
        for (Value value : values) {
            boolean staying = stays.test(value);
            keptPlaces.set(kept.size() + leaving.size(), staying);
            (staying ? kept : leaving).add(value);
        }
        Supplier<ByteString> file = keep(UnsafeByteOperations.unsafeWrap(ChunkFormat.encode(leaving)), space);
        return new Shelf(new Rebuilt<>(() -> read(file.get(), kept, keptPlaces)), kept);
    }

    static Supplier<ByteString> keep(ByteString bytes, SpillSpace space) throws IOException {
        Supplier<ByteString> file = space.spill(bytes);
        if (file == null) {
            throw new IOException("a shelf cannot be kept on disk");
        }
        return file;
    }

    private static List<Value> read(ByteString file, List<Value> kept, BitSet keptPlaces) {
        try {
            Iterator<Value> written = ChunkFormat.decode(file.toByteArray()).iterator();
            Iterator<Value> others = kept.iterator();
            List<Value> values = new ArrayList<>();
            while (written.hasNext() || others.hasNext()) {
                values.add((keptPlaces.get(values.size()) ? others : written).next());
            }
            return values;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
