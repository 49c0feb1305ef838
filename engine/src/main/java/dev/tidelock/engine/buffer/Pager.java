package dev.tidelock.engine.buffer;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.Segment;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the middle of one long buffer on disk, for its {@link BufferEnd}: it seals the tail, and reads ahead at the front.
 *
 * <p>A chunk is written before its {@link Effect.Seal} is logged, so the leader can read whatever it lists. While the disk fails
 * or lags, the tail grows until its writers are held back. An item that has been handed out stays loaded until it leaves.
 */
final class Pager {
    private static final int MOST_WRITES = 4;
    private static final long RETRY_MILLIS = 100;

    /** Items of the tail that the host is writing. */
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
    }

    private final BufferEnd end;
    private final LivePart part;
    private final Items items;
    private final Chore review;
    private final Chore retryWrites;
    private final Chore retryReads;

    /** Consecutive ranges. */
    private final Deque<Write> writes = new ArrayDeque<>();

    private final Set<Segment> reads = new HashSet<>();

    /** When the end was last seen not to wait for the disk. An item that it has waited for since was there by then. */
    private long readyTicket;

    Pager(BufferEnd end) {
        this.end = end;
        this.part = end.region.part;
        this.items = end.store.items();
        this.readyTicket = part.context.ticket();
        this.review = new Chore(part.context.sweeping::add, this::review);
        this.retryWrites = new Chore(part.context.timers.afterMillis(RETRY_MILLIS), review::schedule);
        this.retryReads = new Chore(part.context.timers.afterMillis(RETRY_MILLIS), review::schedule);
    }

    /** Items have come or gone. */
    void schedule() {
        review.schedule();
    }

    private void review() {
        if (!part.isAlive()) {
            writes.clear();
            return;
        }
        if (!writes.isEmpty() && writes.element().first < items.tailStart()) {
            // The reader got there first, so other copies no longer have the items to write.
            writes.clear();
        }
        if (!part.isRunning()) {
            // Its last state may be on its way to a successor.
            retryWrites.schedule();
        } else if (!retryWrites.isQueued()) {
            sealWritten();
            startWrites(part.context.host.chunks());
        }
        if (!retryReads.isQueued()) {
            readAhead(part.context.host.chunks());
        }
        if (!end.awaitsDisk()) {
            readyTicket = part.context.ticket();
        }
    }

    private void startWrites(ChunkIo io) {
        while (writes.size() < MOST_WRITES) {
            Write last = writes.peekLast();
            long headBytes = items.hasChunks() ? 0 : io.headBytes();
            long writingBytes =
                    writes.stream().mapToLong(write -> write.heapBytes).sum();
            if (items.tailHeapBytes() - writingBytes - io.chunkBytes() < headBytes) {
                return;
            }
            Write before = last == null ? range(items.tailStart(), headBytes) : last;
            Write write = range(before.first + before.values.size(), io.chunkBytes());
            if (write.heapBytes < io.chunkBytes()) {
                return;
            }
            writes.add(write);
            io.write(write.values, chunk -> written(write, chunk), this::writeFailed);
        }
    }

    /** The fewest items from there on that take so much of the heap, or else all. */
    private Write range(long first, long leastBytes) {
        long stop = first;
        long bytes = 0;
        while (stop < items.end() && bytes < leastBytes) {
            bytes += items.heapBytesAt(stop++);
        }
        return new Write(first, items.copyOfTail(first, stop), bytes);
    }

    private void written(Write write, Chunk chunk) {
        write.written = chunk;
        review.schedule();
    }

    private void writeFailed() {
        writes.clear();
        retryWrites.schedule();
    }

    private void sealWritten() {
        for (Write write = writes.peek(); write != null && write.written != null; write = writes.peek()) {
            part.write(new Effect.Seal(end.store.index(), write.first, write.written));
            part.context.count(Counter.CHUNKS_SEALED);
            writes.remove();
            if (write.first == items.loadedEnd() && write.first <= Math.max(items.start(), end.handedOut())) {
                items.load(items.lastSegment(), write.values);
            }
            end.paged();
        }
    }

    private void readAhead(ChunkIo io) {
        long aheadBytes = 0;
        for (Segment segment : items.segments()) {
            if (aheadBytes >= io.headBytes() && segment.start() > end.handedOut()) {
                return;
            }
            if (!segment.isLoaded() && reads.add(segment)) {
                io.read(segment.chunk(), values -> loaded(segment, values), () -> readFailed(segment));
            }
            aheadBytes += segment.heapBytes();
        }
    }

    private void loaded(Segment segment, List<Value> values) {
        reads.remove(segment);
        if (part.isAlive()) {
            part.context.count(Counter.CHUNKS_LOADED);
            boolean awaited = end.awaitsDisk();
            items.load(segment, values);
            end.paged();
            if (awaited) {
                end.lane.backdateTo(readyTicket);
            }
        }
    }

    private void readFailed(Segment segment) {
        reads.remove(segment);
        retryReads.schedule();
    }
}
