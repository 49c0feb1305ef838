package dev.tidelock.engine.buffer;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes one buffer's loose items to the disk, for its {@link BufferEnd}: whole chunks of the tail once the buffer is long, and
 * all but the first few when it is evicted. Its {@link ReadAhead} brings them back.
 *
 * <p>A chunk is written before its {@link Effect.Seal} is logged, so the leader can read whatever it lists. While the disk fails
 * or lags, the tail grows until its writers are held back.
 */
final class Pager {
    /** A buffer may keep so much loose, and so much loaded, outside any pool. A smaller chunk would free nothing. */
    static final long FREE_BYTES = 2 << 10;

    static final long RETRY_MILLIS = 100;

    private static final int MOST_WRITES = 4;

    /** Chunks grow with the backlog, so that the tail stays a small part of it. The tail is in the heap and in each snapshot, and a backup that has it is sent it again once it is sealed. */
    private static final int CHUNKS_FOR_EACH_GROWTH = 64;

    /** Loose items that the host is writing. */
    private static final class Write {
        final long first;
        final List<Value> values;
        final long heapBytes;

        @Nullable
        Chunk written;

        Write(long first, List<Value> values, long heapBytes) {
            this.first = first;
            this.values = values;
            this.heapBytes = heapBytes;
        }

        long end() {
            return first + values.size();
        }
    }

    final ReadAhead readAhead;

    private final BufferEnd end;
    private final LivePart part;
    private final Items items;
    private final Chore review;
    private final Chore retry;
    private final ChunkMerger merger;

    /** In the order of their items. */
    private final Deque<Write> writes = new ArrayDeque<>();

    // The loose items in this range are to be sealed, however small that makes their chunks.
    private long evictedFrom;
    private long evictedTo;

    /** An eviction leaves so many items to the reader, which would otherwise reach each range while it is written. */
    private long leadItems;

    private long startAtEviction;

    Pager(BufferEnd end) {
        this.end = end;
        this.part = end.region.part;
        this.items = end.store.items();
        this.review = new Chore(part.context.sweeping::add, this::review);
        this.retry = new Chore(part.context.timers.afterMillis(RETRY_MILLIS), review::schedule);
        this.merger = new ChunkMerger(end);
        this.readAhead = new ReadAhead(end, review);
    }

    /** Items have come or gone. */
    void schedule() {
        readAhead.weigh();
        if (items.hasChunks() || items.heapBytes() > part.context.host.chunks().headBytes()) {
            review.schedule();
        }
    }

    /** Has the loose head sealed, or else the tail. Returns about how many bytes are on their way to the disk. */
    long evict() {
        if (!writes.isEmpty() || retry.isQueued() || !part.isRunning()) {
            return writingBytes();
        }
        long headBytes = items.looseHeapBytes() - items.tailHeapBytes();
        startAtEviction = items.start();
        evictedFrom = Math.max(items.endWithin(FREE_BYTES / 2), items.start() + leadItems);
        evictedTo = headBytes > items.tailHeapBytes() ? items.tailStart() : items.end();
        leadItems /= 2;
        startWrites(part.context.disk());
        return writingBytes();
    }

    private void review() {
        if (!part.isAlive()) {
            writes.clear();
            return;
        }
        while (!writes.isEmpty() && writes.element().first < items.start()) {
            // The reader got there first, so other copies no longer have the items to write.
            if (writes.remove().first < evictedTo) {
                leadItems = Math.min(4 * (items.start() - startAtEviction), items.size());
            }
        }
        if (!part.isRunning()) {
            // Its last state may be on its way to a successor.
            retry.schedule();
        } else if (!retry.isQueued()) {
            sealWritten();
            startWrites(part.context.disk());
        }
        if (end.ownReader == null) {
            readAhead.review();
        }
    }

    private void startWrites(ChunkIo io) {
        while (writes.size() < MOST_WRITES) {
            Write evicted = nextEvicted(io);
            Write write = evicted == null ? nextOfTail(io) : evicted;
            if (write == null) {
                return;
            }
            writes.add(write);
            io.write(write.values, chunk -> written(write, chunk), this::writeFailed);
        }
    }

    private @Nullable Write nextEvicted(ChunkIo io) {
        if (evictedFrom < evictedTo) {
            evictedFrom = items.firstLooseFrom(evictedFrom);
        }
        if (evictedFrom >= Math.min(evictedTo, items.end())) {
            return null;
        }
        Write write = range(evictedFrom, io.chunkBytes());
        evictedFrom = write.end();
        return write;
    }

    private @Nullable Write nextOfTail(ChunkIo io) {
        long headBytes = items.hasChunks() ? 0 : io.headBytes();
        long chunkBytes = io.chunkBytes()
                * Math.clamp(items.diskBytes() / CHUNKS_FOR_EACH_GROWTH / io.chunkBytes(), 1, io.chunkGrowth());
        if (items.tailHeapBytes() - writingBytes() - chunkBytes < headBytes) {
            return null;
        }
        Write before = writes.isEmpty() ? range(items.tailStart(), headBytes) : writes.getLast();
        Write write = range(Math.max(before.end(), items.tailStart()), chunkBytes);
        return write.heapBytes < chunkBytes ? null : write;
    }

    /** The fewest loose items in a row from there on that take so much of the heap, or else all. */
    private Write range(long first, long leastBytes) {
        long looseEnd = items.looseEnd(first);
        long stop = first;
        long bytes = 0;
        while (stop < looseEnd && bytes < leastBytes) {
            bytes += items.heapBytesAt(stop++);
        }
        return new Write(first, items.copyOfLoose(first, stop), bytes);
    }

    private long writingBytes() {
        return writes.stream().mapToLong(write -> write.heapBytes).sum();
    }

    private void written(Write write, Chunk chunk) {
        write.written = chunk;
        review.schedule();
    }

    private void writeFailed() {
        writes.clear();
        evictedFrom = evictedTo;
        retry.schedule();
    }

    private void sealWritten() {
        for (Write write = writes.peek(); write != null && write.written != null; write = writes.peek()) {
            long loadedEnd = items.loadedEnd();
            part.write(new Effect.Seal(end.store.index(), write.first, write.written));
            part.context.count(Counter.CHUNKS_SEALED);
            writes.remove();
            if (end.ownReader != null) {
                end.ownReader.accept(write.written, write.values);
            } else if (write.first < loadedEnd) {
                readAhead.keep(write.first, write.values);
            }
            end.reweigh();
            if (write.heapBytes < part.context.host.chunks().chunkBytes()) {
                merger.review();
            }
        }
    }
}
