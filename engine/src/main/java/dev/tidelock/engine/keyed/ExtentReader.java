package dev.tidelock.engine.keyed;

import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.part.Occupant;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.KeyQueue;
import dev.tidelock.engine.store.KeyQueue.Extent;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the extents of a buffer's queues by key, in batches and in the order in which they were asked for. A queue asks for one at a time,
 * so a long one gets no more of the disk than a short one. What has been read is kept for a moment.
 */
final class ExtentReader extends Occupant.Paged {
    private static final long BATCH_BYTES = 2 << 20;
    private static final long KEPT_BYTES = 4 * BATCH_BYTES;
    private static final long KEPT_MILLIS = 1000;
    private static final long RETRY_MILLIS = 100;

    /** What an entry takes beyond its size, while it is read. */
    private static final int ENTRY_BYTES = 128;

    /** Some of an extent's entries, packed, from that index of the private queue on. */
    private static final class Loaded {
        final long start;
        final List<Value> packed = new ArrayList<>();
        long heapBytes;
        boolean isFresh = true;

        Loaded(long start) {
            this.start = start;
        }
    }

    /** An entry on disk, and where it is to go. */
    private record Read(long index, ChunkIo.Place place, Loaded into) {}

    private final LivePart part;
    private final Items items;
    private final Consumer<KeyQueue> onRead;
    private final Chore start;
    private final Chore expire;

    /** So many entries at the front of each. */
    private final SequencedMap<Extent, Integer> wanted = new LinkedHashMap<>(0);

    private final SequencedMap<Extent, Loaded> leastRecentFirst = new LinkedHashMap<>(0, 1, true);
    private Map<Extent, Integer> batch = Map.of();
    private long wantedBytes;
    private long keptBytes;

    /** One failed read fails its whole batch, so batches shrink until some get through. */
    private long batchBytes = BATCH_BYTES;

    /** @param onRead is told of each queue that has asked, once it may ask again with success */
    ExtentReader(LivePart part, Items privateQueue, Consumer<KeyQueue> onRead) {
        super(part, Budget.Kind.LOADED_ITEMS);
        this.part = part;
        this.items = privateQueue;
        this.onRead = onRead;
        this.start = new Chore(part.context.sweeping::add, this::startBatch);
        this.expire = new Chore(part.context.timers.afterMillis(KEPT_MILLIS), this::dropUnused);
    }

    /**
     * The extent's first entries, packed. Null unless at least so many are at hand, and then it reads up to {@code most}.
     */
    @Nullable
    List<Value> front(Extent extent, int least, int most) {
        if (extent.start() >= items.tailStart()) {
            return items.copyOfLoose(extent.start(), Math.min(extent.end, extent.start() + most));
        }
        Loaded loaded = leastRecentFirst.get(extent);
        if (loaded != null && loaded.start + loaded.packed.size() >= extent.start() + least) {
            loaded.isFresh = true;
            return loaded.packed.subList((int) (extent.start() - loaded.start), loaded.packed.size());
        }
        if (batch.getOrDefault(extent, 0) < least) {
            want(extent, Math.min(most, extent.count()));
        }
        return null;
    }

    /** Whether work that can wait may ask for more. */
    boolean isIdleEnough() {
        return wantedBytes < batchBytes;
    }

    /** The extent may have lost its last entry. */
    void review(Extent extent) {
        Loaded loaded = extent.count() == 0 ? leastRecentFirst.remove(extent) : null;
        if (loaded != null) {
            keep(-loaded.heapBytes);
        }
    }

    @Override
    public long evict() {
        long before = keptBytes;
        leastRecentFirst.clear();
        keep(-before);
        return before;
    }

    /** Reads reserve their room, so nothing needs holding back. */
    @Override
    protected boolean hasRoom() {
        return true;
    }

    @Override
    protected void reviewed() {}

    private void want(Extent extent, int count) {
        wantedBytes += wanted.containsKey(extent) ? 0 : extent.bytes + ENTRY_BYTES;
        wanted.merge(extent, count, Math::max);
        start.schedule();
    }

    private void startBatch() {
        if (!batch.isEmpty() || wanted.isEmpty() || !part.isAlive()) {
            return;
        }
        batch = new LinkedHashMap<>();
        long bytes = 0;
        while (!wanted.isEmpty() && bytes < batchBytes) {
            Map.Entry<Extent, Integer> next = wanted.pollFirstEntry();
            wantedBytes -= next.getKey().bytes + ENTRY_BYTES;
            bytes += next.getKey().bytes + (long) ENTRY_BYTES * next.getValue();
            batch.put(next.getKey(), next.getValue());
        }
        long reservedBytes = bytes;
        use.reserve(reservedBytes, () -> read(reservedBytes));
    }

    private void read(long reservedBytes) {
        Map<Extent, Loaded> found = new HashMap<>();
        List<Read> reads = new ArrayList<>();
        batch.forEach((extent, count) -> {
            if (extent.count() > 0 && part.isAlive()) {
                found.put(extent, locate(extent, Math.min(count, extent.count()), reads));
            }
        });
        reads.sort(Comparator.comparingLong(Read::index));
        Consumer<List<Value>> succeeded = values -> {
            for (int read = 0; read < values.size(); read++) {
                Loaded into = reads.get(read).into;
                into.packed.set((int) (reads.get(read).index - into.start), values.get(read));
            }
            use.add(-reservedBytes);
            batchBytes = Math.min(BATCH_BYTES, 2 * batchBytes);
            endBatch(found);
        };
        if (reads.isEmpty()) {
            part.context.timers.after(0, () -> succeeded.accept(List.of()));
            return;
        }
        part.context.disk().readItems(reads.stream().map(Read::place).toList(), succeeded, () -> {
            use.add(-reservedBytes);
            batchBytes = Math.max(1, reservedBytes / 2);
            part.context.timers.afterMillis(RETRY_MILLIS).accept(() -> endBatch(Map.of()));
        });
    }

    /** Has those entries that are loose, and adds the reads for the others. */
    private Loaded locate(Extent extent, int count, List<Read> reads) {
        Loaded loaded = new Loaded(extent.start());
        for (Effect stretch : items.describe(0, extent.start(), extent.start() + count)) {
            if (stretch instanceof Effect.Append loose) {
                loaded.packed.add(loose.value());
            } else if (stretch instanceof Effect.AppendChunk sealed) {
                for (int place = 0; place < sealed.count(); place++) {
                    var inChunk = new ChunkIo.Place(sealed.chunk(), sealed.skip() + place);
                    reads.add(new Read(loaded.start + loaded.packed.size(), inChunk, loaded));
                    loaded.packed.add(Value.NULL);
                }
            }
        }
        return loaded;
    }

    private void endBatch(Map<Extent, Loaded> found) {
        while (keptBytes > KEPT_BYTES) {
            keep(-leastRecentFirst.pollFirstEntry().getValue().heapBytes);
        }
        Map<Extent, Integer> asked = batch;
        batch = Map.of();
        for (Extent extent : asked.keySet()) {
            Loaded loaded = found.get(extent);
            if (loaded != null && extent.count() > 0) {
                loaded.heapBytes =
                        loaded.packed.stream().mapToLong(Value::heapBytes).sum();
                Loaded replaced = leastRecentFirst.put(extent, loaded);
                keep(loaded.heapBytes - (replaced == null ? 0 : replaced.heapBytes));
                expire.schedule();
            }
            onRead.accept(extent.queue);
        }
        start.schedule();
    }

    private void dropUnused() {
        leastRecentFirst.values().removeIf(loaded -> !loaded.isFresh);
        leastRecentFirst.values().forEach(loaded -> loaded.isFresh = false);
        keep(leastRecentFirst.values().stream()
                        .mapToLong(loaded -> loaded.heapBytes)
                        .sum()
                - keptBytes);
        if (!leastRecentFirst.isEmpty()) {
            expire.schedule();
        }
    }

    private void keep(long moreBytes) {
        keptBytes += moreBytes;
        var _ = weigh(keptBytes);
    }
}
