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
final class ChunkCache {
    /** One each for the scan, the oldest ready job and the oldest that was passed over. */
    private static final int CHUNKS_KEPT = 3;

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Queue queue;
    private final LivePart part;

    /** By the index of each chunk's first item, the last to be used last. */
    private final SequencedMap<Long, List<Value>> chunks = new LinkedHashMap<>();

    private boolean reading;

    ChunkCache(Queue queue, LivePart part) {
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
        List<Value> values = chunks.get(segment.origin());
        if (values != null) {
            chunks.putLast(segment.origin(), values);
            return values.get((int) (index - segment.origin()));
        }
        if (!reading) {
            reading = true;
            part.context
                    .host
                    .chunks()
                    .read(
                            segment.chunk(),
                            loaded -> keep(segment.origin(), loaded),
                            () -> part.context.timers.after(RETRY_NANOS, this::endRead));
        }
        return null;
    }

    /** Lets go of the chunks that have left the queue. */
    void trim() {
        if (!chunks.isEmpty()) {
            chunks.entrySet()
                    .removeIf(chunk -> chunk.getKey() + chunk.getValue().size() <= queue.items.start());
        }
    }

    private void keep(long origin, List<Value> values) {
        chunks.putLast(origin, values);
        if (chunks.size() > CHUNKS_KEPT) {
            chunks.pollFirstEntry();
        }
        endRead();
    }

    private void endRead() {
        reading = false;
        queue.wake();
    }
}
