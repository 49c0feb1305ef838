package dev.tidelock.engine.keyed;

import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Segment;
import dev.tidelock.model.Value;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads a queue's items at any index, for {@link Jobs}, which passes some over. The queue's own read-ahead covers only its front. */
final class DeepReader {
    /** One each for the scan, the oldest ready job and the oldest that was passed over. */
    private static final int CHUNKS_KEPT = 3;

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Chunks may be joined, so the index of the first item does not tell one from its successor. */
    private record Place(long origin, int count) {}

    private final Queue queue;
    private final LivePart part;

    private final SequencedMap<Place, List<Value>> leastRecentFirst = new LinkedHashMap<>(CHUNKS_KEPT, 1, true);

    private boolean reading;

    DeepReader(Queue queue, LivePart part) {
        this.queue = queue;
        this.part = part;
    }

    /** Null while it is on disk. The buffer is woken when it has been read. */
    @Nullable
    Value at(long index) {
        if (index == queue.items.start()) {
            return queue.nearFront(index);
        }
        Segment segment = queue.items.unloadedAt(index);
        if (segment == null) {
            return queue.items.at(index);
        }
        Place place = new Place(segment.origin(), segment.chunk().count());
        List<Value> values = leastRecentFirst.get(place);
        if (values != null) {

            return values.get((int) (index - segment.origin()));
        }
        if (!reading) {
            reading = true;
            part.context
                    .disk()
                    .read(
                            segment.chunk(),
                            loaded -> keep(place, loaded),
                            () -> part.context.timers.after(RETRY_NANOS, this::endRead));
        }
        return null;
    }

    /** Lets go of the chunks that have left the queue. */
    void trim() {
        if (!leastRecentFirst.isEmpty()) {
            leastRecentFirst.keySet().removeIf(place -> place.origin() + place.count() <= queue.items.start());
        }
    }

    private void keep(Place place, List<Value> values) {
        leastRecentFirst.put(place, values);
        if (leastRecentFirst.size() > CHUNKS_KEPT) {
            leastRecentFirst.pollFirstEntry();
        }
        endRead();
    }

    private void endRead() {
        reading = false;
        queue.wake();
    }
}
