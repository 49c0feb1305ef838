package dev.tidelock.engine.buffer;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.part.Account;
import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.Segment;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins the small chunks that evictions leave in one buffer, for its {@link Pager}. Each chunk costs heap and a file, so
 * thousands of buffers that fill at once would otherwise run out of memory long before the disk is full.
 *
 * <p>It reads a run of them, writes one chunk, and logs the items again with their seal. So no other copy reads its disk.
 */
final class ChunkMerger {
    private static final int CHUNKS_IN_A_RUN = 8;
    private static final int CHUNKS_SEARCHED = 128;

    private final BufferEnd end;
    private final LivePart part;
    private final Items items;
    private final Account.Use memory;
    private final Chore retry;
    private boolean busy;

    ChunkMerger(BufferEnd end) {
        this.end = end;
        this.part = end.region.part;
        this.items = end.store.items();
        this.memory = part.account.of(Budget.Kind.MERGES);
        this.retry = new Chore(part.context.timers.afterMillis(Pager.RETRY_MILLIS), this::review);
    }

    /** To be called after a small chunk has been sealed. */
    void review() {
        if (busy || !part.isAlive()) {
            return;
        }
        List<Segment> newestFirst = items.lastUnloaded(CHUNKS_SEARCHED);
        Account.Use lists = part.account.of(Budget.Kind.CHUNK_LISTS);
        boolean urgent = !lists.allows(lists.bytes());
        for (int skipped = 0; skipped < newestFirst.size() && !busy; skipped++) {
            tryRun(newestFirst.subList(skipped, newestFirst.size()), urgent);
        }
    }

    /** Unless it is urgent, a chunk joins only later ones that are half as large together. So no item is written often. */
    private void tryRun(List<Segment> newestFirst, boolean urgent) {
        long mostBytes = part.context.host.chunks().chunkBytes();
        long bytes = 0;
        int count = 0;
        for (Segment segment : newestFirst) {
            long more = segment.chunkHeapBytes();
            if (bytes + more > mostBytes || (!urgent && count > 0 && more > 2 * bytes)) {
                break;
            }
            bytes += more;
            count++;
        }
        if (count >= (urgent ? 2 : CHUNKS_IN_A_RUN)) {
            busy = true;
            memory.reserve(
                    bytes, new Run(List.copyOf(newestFirst.subList(0, count).reversed()), bytes)::readNext);
        }
    }

    private final class Run {
        private final List<Segment> segments;
        private final long first;
        private final long heapBytes;
        private final List<Value> values = new ArrayList<>(0);
        private int next;

        Run(List<Segment> segments, long heapBytes) {
            this.segments = segments;
            this.first = segments.getFirst().start();
            this.heapBytes = heapBytes;
        }

        void readNext() {
            if (!isWorthwhile()) {
                end();
            } else if (next == segments.size()) {
                part.context.disk().write(values, this::written, this::end);
            } else {
                Segment segment = segments.get(next++);
                part.context
                        .disk()
                        .read(
                                segment.chunk(),
                                all -> {
                                    values.addAll(segment.ownOf(all));
                                    readNext();
                                },
                                this::end);
            }
        }

        private void written(Chunk chunk) {
            if (isWorthwhile()) {
                part.write(new Effect.Unseal(end.store.index(), first, values));
                part.write(new Effect.Seal(end.store.index(), first, chunk));
                part.context.count(Counter.CHUNKS_MERGED);
                end.reweigh();
            }
            end();
        }

        /** Not once the reader has come near. */
        private boolean isWorthwhile() {
            return part.isRunning() && items.loadedEnd() < first;
        }

        private void end() {
            memory.add(-heapBytes);
            busy = false;
            retry.schedule();
        }
    }
}
