package dev.tidelock.engine.buffer;

import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.part.Occupant;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.Segment;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a window at the front of one buffer's chunks loaded, for its {@link Pager}. The window grows by twice what the reader
 * takes, and an eviction cuts it to a quarter. So memory goes to the backlogs that are being read.
 *
 * <p>Items that have been handed out stay loaded. So does the first item if it is small. A large one is unloaded like the rest,
 * and read again when something happens that could let it leave.
 */
final class ReadAhead extends Occupant.Paged {
    /** How long a first item stays, and then stays away, if only another shard or a later search can say whether it is needed. */
    private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final BufferEnd end;
    private final LivePart part;
    private final Items items;
    private final Chore review;
    private final Chore retry;
    private final Set<Segment> reads = new HashSet<>(0);
    private long windowBytes = Pager.FREE_BYTES;

    /** See {@link ChunkIo#chunkGrowth}. It follows the last chunk that was read. */
    private int growth = 1;

    /** It doubles while reads fail, so that one failure costs the reader little. */
    private long retryMillis;

    private long seenStart;
    private boolean wanted = true;

    // The last item that was read while it was the first, and when.
    private long loadedFirst = Long.MIN_VALUE;
    private long firstLoadedNanos;

    /** When the end was last seen not to wait for the disk. An item that it has waited for since was there by then. */
    private long readyTicket;

    /** @param review leads to {@link #review} */
    ReadAhead(BufferEnd end, Chore review) {
        super(end.region.part, Budget.Kind.LOADED_ITEMS);
        this.end = end;
        this.part = end.region.part;
        this.items = end.store.items();
        this.review = review;
        this.retry =
                new Chore(work -> part.context.timers.afterMillis(retryMillis).accept(work), review::schedule);
        this.readyTicket = part.context.ticket();
        this.seenStart = items.start();
    }

    void weigh() {
        var _ = weigh(Math.max(0, items.heapBytes() - items.looseHeapBytes() - Pager.FREE_BYTES));
    }

    void review() {
        ChunkIo io = part.context.disk();
        if (items.start() > seenStart) {
            long takenBytes = Math.min(items.start() - seenStart, Integer.MAX_VALUE) * items.meanHeapBytes();
            windowBytes = Math.min(growth * io.headBytes(), windowBytes + 2 * takenBytes);
            wanted = true;
        }
        seenStart = items.start();
        if (!retry.isQueued() && (wanted || end.maySend())) {
            startReads(io);
        }
        if (!end.awaitsDisk()) {
            readyTicket = part.context.ticket();
        }
    }

    /** Loose items at the front have just been sealed. Those in the window stay. */
    void keep(long first, List<Value> values) {
        items.load(items.segmentAt(first), values, Long.MAX_VALUE);
        trim();
    }

    @Override
    public long evict() {
        long before = heapBytes();
        windowBytes = Math.max(Pager.FREE_BYTES, Math.min(windowBytes, before) / 4);
        trim();
        return before - heapBytes();
    }

    /** Reads reserve their room, so nothing needs holding back. */
    @Override
    protected boolean hasRoom() {
        return true;
    }

    @Override
    protected void reviewed() {}

    private void trim() {
        long kept = Math.max(items.endWithin(windowBytes(part.context.disk())), end.handedOut());
        long loadedEnd = items.loadedEnd();
        boolean losesFirst = kept <= items.start() && loadedEnd > items.start();
        boolean needless = losesFirst && end.cannotLeave();
        boolean hadTurn = loadedFirst == items.start();
        if (losesFirst && !needless && hadTurn && part.context.nowNanos - firstLoadedNanos < TURN_NANOS) {
            kept++;
        }
        items.unloadFrom(kept);
        weigh();
        if (items.loadedEnd() == loadedEnd) {
            return;
        }
        readyTicket = end.lane.isFree() ? end.lane.since : readyTicket;
        end.unloaded();
        if (items.loadedEnd() == items.start()) {
            wanted = false;
            end.region.onNextChange(this::want);
            if (!needless) {
                // One that has not had its turn gets it as soon as there is room.
                part.context.timers.after(hadTurn ? TURN_NANOS : 0, this::want);
            }
        }
    }

    private void want() {
        wanted = true;
        review.schedule();
    }

    private long windowBytes(ChunkIo io) {
        return Math.min(windowBytes, growth * io.headBytes());
    }

    private void startReads(ChunkIo io) {
        long window = windowBytes(io);
        long enoughBytes = window - Math.min(window / 2, io.chunkBytes());
        long aheadBytes = 0;
        for (Segment segment : items.segments()) {
            if (aheadBytes + segment.loadedBytes() >= enoughBytes && segment.loadedEnd() > end.handedOut()) {
                return;
            }
            if (!segment.isLoaded() && reads.add(segment)) {
                use.reserve(
                        segment.chunkHeapBytes(),
                        () -> io.read(segment.chunk(), values -> loaded(segment, values), () -> readFailed(segment)));
            }
            aheadBytes += segment.isLoaded() ? segment.loadedBytes() : segment.chunkHeapBytes();
        }
    }

    private void loaded(Segment segment, List<Value> values) {
        endRead(segment);
        retryMillis = 0;
        if (part.isAlive()) {
            part.context.count(Counter.CHUNKS_LOADED);
            ChunkIo io = part.context.disk();
            growth = Math.clamp(segment.chunkHeapBytes() / io.chunkBytes(), 1, io.chunkGrowth());
            boolean awaited = end.awaitsDisk();
            if (items.loadedEnd() == items.start()) {
                loadedFirst = items.start();
                firstLoadedNanos = part.context.nowNanos;
            }
            items.load(segment, values, windowBytes(io));
            end.loaded();
            if (awaited) {
                end.lane.backdateTo(readyTicket);
            }
        }
    }

    private void readFailed(Segment segment) {
        endRead(segment);
        if (!retry.isQueued()) {
            retry.schedule();
            retryMillis = Math.clamp(2 * retryMillis, 1, Pager.RETRY_MILLIS);
        }
    }

    private void endRead(Segment segment) {
        reads.remove(segment);
        use.add(-segment.chunkHeapBytes());
    }
}
