package dev.tidelock.engine.part;

import com.google.common.collect.MapMaker;
import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.store.KeptChunks;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a leader has sealed the items that several of a part's clients have taken, so that the others' outcomes can refer to them. It knows
 * an item by its object, and forgets it once no outcome has that. It is not saved, so a new leader may seal an item once more.
 */
public final class SharedTakes {
    /** Items that go into one chunk. */
    public static final class Batch {
        private @Nullable Chunk chunk;

        /** Null once it has ended. */
        private @Nullable List<Runnable> waiting = new ArrayList<>(0);

        /** The outcomes that list it have been logged, or will not be. The chunk is null if it was not written. */
        public void end(@Nullable Chunk written) {
            List<Runnable> due = waiting;
            chunk = written;
            waiting = null;
            if (due != null) {
                due.forEach(Runnable::run);
            }
        }
    }

    private record Slot(Batch batch, int index) {}

    private final KeptChunks listed;
    private final Map<Value, Slot> slots =
            new MapMaker().concurrencyLevel(1).weakKeys().makeMap();

    SharedTakes(KeptChunks listed) {
        this.listed = listed;
    }

    /** Null unless it lies in a chunk that some client's outcomes still list. */
    public ChunkIo.@Nullable Place placeOf(Value item) {
        Slot slot = slots.get(item);
        return slot == null || slot.batch.chunk == null || !listed.has(slot.batch.chunk)
                ? null
                : new ChunkIo.Place(slot.batch.chunk, slot.index);
    }

    /** Returns whether the item is being sealed for another client. If so, {@code ended} runs afterwards. */
    public boolean await(Value item, Runnable ended) {
        Slot slot = slots.get(item);
        return slot != null && slot.batch.waiting != null && slot.batch.waiting.add(ended);
    }

    /** These items are about to be written as a chunk. */
    public Batch begin(List<Value> items) {
        Batch batch = new Batch();
        for (int index = 0; index < items.size(); index++) {
            slots.put(items.get(index), new Slot(batch, index));
        }
        return batch;
    }
}
