package dev.tidelock.engine.keyed;

import com.google.common.primitives.Longs;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.KeyQueue;
import dev.tidelock.engine.store.KeyQueue.Extent;
import dev.tidelock.engine.store.KeyQueues;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * What a {@link RowPager} is for rows, for queues by key, and that calls it. It moves loose entries to the private queue, joins a queue's small
 * extents so that their list stays short, and copies those that keep the private queue from shrinking.
 */
final class QueuePager {
    /** The queues keep half as much loose as a buffer's head, and at most this part of their connector's limit. */
    private static final int LIMIT_SHARE = 16;

    /** An extent is at most this part of a chunk, unless it is one item. It is read and copied whole. */
    private static final int EXTENTS_IN_A_CHUNK = 16;

    /** Each entry is copied about once for each power of this in the count of an extent. */
    private static final int FEWEST_JOINED = 8;

    private static final int LEAST_EXTENT_BYTES = 256;
    private static final long BATCH_BYTES = 2 << 20;
    private static final int BATCH_EXTENTS = 4096;

    private final Table table;
    private final ExtentReader reader;
    private final Queue privateQueue;
    private final int face;

    /** Those whose last extents may be worth joining. */
    private final SequencedSet<KeyQueue> scattered = new LinkedHashSet<>(0);

    private long evictedDownToBytes = Long.MAX_VALUE;
    private long writtenBytes;

    QueuePager(Table table, ExtentReader reader) {
        this.table = table;
        this.reader = reader;
        this.privateQueue = table.queues.getLast();
        this.face = table.store.face().index();
    }

    /**
     * Ends a run of the kind. Returns whether it has more to do at once.
     *
     * @param compactedBelow no extent is to stay below this index of the private queue
     */
    boolean review(long compactedBelow) {
        writtenBytes = 0;
        pageOut();
        moveBelow(compactedBelow);
        joinScattered();
        return writtenBytes >= BATCH_BYTES;
    }

    /** Has half of the loose entries paged out. Returns about how much that frees. */
    long evict() {
        evictedDownToBytes = queues().looseHeapBytes() / 2;
        return evictedDownToBytes;
    }

    private KeyQueues queues() {
        return table.store.queues();
    }

    private boolean mayWrite() {
        return writtenBytes < BATCH_BYTES && !privateQueue.awaitsSealing();
    }

    private void pageOut() {
        long keptBytes = Longs.min(
                evictedDownToBytes,
                table.part.context.host.chunks().headBytes() / 2,
                table.part.backlog.maxBytes() / LIMIT_SHARE);
        // A queue that has been begun goes on, or a busy one would get an extent for each item.
        for (KeyQueue queue; queues().looseHeapBytes() > keptBytes && mayWrite(); ) {
            queue = queues().longestLoose();
            while (queue != null && queue.looseCount() > 0 && mayWrite()) {
                pageExtent(queue);
            }
        }
        if (queues().looseHeapBytes() <= evictedDownToBytes) {
            evictedDownToBytes = Long.MAX_VALUE;
        }
    }

    private void pageExtent(KeyQueue queue) {
        int count = 1;
        long bytes = queue.loose(0).item().size();
        for (long leftBytes = extentBytes() - bytes - Long.BYTES;
                count < queue.looseCount()
                        && (leftBytes -= Long.BYTES + queue.loose(count).item().size()) >= 0;
                count++) {
            bytes += queue.loose(count).item().size();
        }
        privateQueue.write(new Effect.PageQueue(face, queue.id, count));
        table.weigh();
        table.part.context.count(Counter.EXTENTS_PAGED);
        noteWritten(bytes);
        if (joinable(queue).size() >= FEWEST_JOINED) {
            scattered.add(queue);
        }
    }

    private void moveBelow(long index) {
        List<Extent> due = queues().extents().stream()
                .takeWhile(extent -> extent.start() < index)
                .limit(BATCH_EXTENTS)
                .toList();
        for (Extent extent : due) {
            if (!mayWrite() || !(rewrite(List.of(extent)) || reader.isIdleEnough())) {
                return;
            }
        }
    }

    private void joinScattered() {
        Iterator<KeyQueue> queues = scattered.iterator();
        for (int seen = 0; seen < BATCH_EXTENTS / FEWEST_JOINED && queues.hasNext() && mayWrite(); seen++) {
            List<Extent> extents = joinable(queues.next());
            if (extents.size() < FEWEST_JOINED || rewrite(extents)) {
                queues.remove();
            } else if (!reader.isIdleEnough()) {
                return;
            }
        }
    }

    /** The queue's last extents, as far as they fit into one, and none outweighs all those after it. */
    private List<Extent> joinable(KeyQueue queue) {
        List<Extent> newestFirst = new ArrayList<>();
        int balanced = 0;
        long bytes = 0;
        for (Extent extent = queue.lastExtent();
                extent != null && bytes + extent.bytes <= extentBytes();
                extent = extent.previous()) {
            newestFirst.add(extent);
            balanced = extent.bytes <= bytes / 2 ? newestFirst.size() : balanced;
            bytes += extent.bytes;
        }
        return newestFirst.subList(0, balanced).reversed();
    }

    /** Makes one extent of these, which follow each other in their queue. Returns false while any is being read. */
    private boolean rewrite(List<Extent> extents) {
        List<Value> packed = new ArrayList<>();
        boolean whole = true;
        for (Extent extent : extents) {
            List<Value> own = reader.front(extent, extent.count(), extent.count());
            whole &= own != null;
            packed.addAll(own == null ? List.of() : own);
        }
        if (whole) {
            packed.forEach(privateQueue::add);
            int bytes = packed.stream().mapToInt(Value::size).sum();
            Extent first = extents.getFirst();
            table.write(new Effect.JoinExtents(face, first.queue.id, first.end, extents.size(), bytes));
            extents.forEach(reader::review);
            table.part.context.count(Counter.EXTENTS_COPIED, extents.size());
            noteWritten(bytes);
        }
        return whole;
    }

    private void noteWritten(long bytes) {
        writtenBytes += Math.max(bytes, BATCH_BYTES / BATCH_EXTENTS);
    }

    private long extentBytes() {
        return Math.max(LEAST_EXTENT_BYTES, table.part.context.host.chunks().chunkBytes() / EXTENTS_IN_A_CHUNK);
    }
}
