package dev.tidelock.engine.history;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.part.Account;
import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.HistoryBlock;
import dev.tidelock.engine.store.HistoryStore;
import dev.tidelock.engine.store.Segment;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Makes one block of a history's small ones. A shortage of memory ends blocks early, and each takes a file and some heap for as long as it
 * stays. Blocks of about one size are joined, so a step is written again only a few times.
 */
final class Joiner {
    private static final int LEVEL = 4;
    private static final int FEWEST = 4;
    private static final int MOST = 64;

    private final LivePart part;
    private final HistoryStore store;
    private final Retention retention;
    private final Supplier<BlockIndex> indexes;
    private final LongSupplier mostBytes;
    private final Consumer<Effect.OnHistory> write;
    private final Account.Use memory;
    private final Chore review;

    /** Of the join that is under way, or 0. */
    private long heldBytes;

    Joiner(
            LivePart part,
            Retention retention,
            Supplier<BlockIndex> indexes,
            LongSupplier mostBytes,
            Consumer<Effect.OnHistory> write) {
        this.part = part;
        this.store = part.store.history();
        this.retention = retention;
        this.indexes = indexes;
        this.mostBytes = mostBytes;
        this.write = write;
        this.memory = part.account.of(Budget.Kind.LOADED_ITEMS);
        this.review = new Chore(part.context.sweeping::add, this::review);
    }

    /** There may be something to join. One that has failed is tried again only then. */
    void wake() {
        review.schedule();
    }

    private boolean mayJoin() {
        return part.isAlive() && part.isRunning() && part.context.host.level() >= LEVEL;
    }

    private void review() {
        List<HistoryBlock> run = heldBytes == 0 && mayJoin() && !part.backlog.isDiskFull() ? findRun() : List.of();
        if (!run.isEmpty()) {
            heldBytes = run.stream().mapToLong(Joiner::bytesOf).sum();
            memory.reserve(heldBytes, () -> read(run, 0, new ArrayList<>()));
        }
    }

    /** The newest that is worth it. */
    private List<HistoryBlock> findRun() {
        List<HistoryBlock> blocks = store.blocks();
        long limitBytes = mostBytes.getAsLong();
        for (int end = blocks.size(), first; end >= FEWEST; end = first) {
            HistoryBlock newest = blocks.get(end - 1);
            long bytes = bytesOf(newest);
            for (first = end - 1; first > 0 && end - first < MOST; first--) {
                HistoryBlock older = blocks.get(first - 1);
                if (bytesOf(older) > 2 * bytes
                        || bytes + bytesOf(older) > limitBytes
                        || !precedes(older, blocks.get(first))
                        || !mayGoTogether(older, newest)) {
                    break;
                }
                bytes += bytesOf(older);
            }
            if (end - first >= FEWEST) {
                return List.copyOf(blocks.subList(first, end));
            }
        }
        return List.of();
    }

    /** Then only the first of a run can have steps that were trimmed, and its bounds go on hiding them. */
    private static boolean precedes(HistoryBlock older, HistoryBlock newer) {
        return older.bounds().lastTime() < newer.bounds().firstTime()
                && older.bounds().lastMillis() <= newer.bounds().firstMillis()
                && older.sealedNanos() <= newer.sealedNanos();
    }

    /** A block goes as a whole, which must make no step too late. */
    private boolean mayGoTogether(HistoryBlock oldest, HistoryBlock newest) {
        long spanMillis = newest.bounds().lastMillis() - oldest.bounds().firstMillis();
        return oldest.keepMillis() == newest.keepMillis()
                && newest.sealedNanos() - oldest.sealedNanos()
                        <= retention.longestBlockNanos() - TimeUnit.MILLISECONDS.toNanos(spanMillis);
    }

    private void read(List<HistoryBlock> run, int next, List<Value> items) {
        if (!mayJoin()) {
            end();
        } else if (next == run.size()) {
            part.context.disk().write(items, chunk -> finish(run, items, chunk), this::end);
        } else {
            part.context
                    .disk()
                    .read(
                            run.get(next).chunk(),
                            more -> {
                                items.addAll(more);
                                read(run, next + 1, items);
                            },
                            this::end);
        }
    }

    /** Blocks may have gone, been trimmed or had their indexes sealed meanwhile. */
    private void finish(List<HistoryBlock> run, List<Value> items, Chunk chunk) {
        end();
        int first = mayJoin() ? Collections.indexOfSubList(chunksOf(store.blocks()), chunksOf(run)) : -1;
        if (first >= 0) {
            HistoryBlock.Bounds oldest = store.blocks().get(first).bounds();
            HistoryBlock newest = store.blocks().get(first + run.size() - 1);
            BlockIndex index = indexes.get();
            index.addAll(items);
            HistoryBlock.Bounds bounds = index.bounds().from(oldest.firstTime(), oldest.firstMillis());
            part.context.count(Counter.CHUNKS_SEALED);
            write.accept(new Effect.JoinBlocks(
                    first,
                    run.size(),
                    new HistoryBlock(chunk, bounds, newest.sealedNanos(), newest.keepMillis(), index.finish(), null),
                    items));
            wake();
        }
    }

    private void end() {
        memory.add(-heldBytes);
        heldBytes = 0;
    }

    private static List<Chunk> chunksOf(List<HistoryBlock> blocks) {
        return blocks.stream().map(HistoryBlock::chunk).toList();
    }

    private static long bytesOf(HistoryBlock block) {
        return Segment.heapBytesOf(block.chunk());
    }
}
