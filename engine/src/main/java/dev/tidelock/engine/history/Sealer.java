package dev.tidelock.engine.history;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.HistoryBlock;
import dev.tidelock.engine.store.HistoryStore;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a history's finished blocks to the disk, and their indexes by the dozen. A chunk is written before its seal is logged, so the leader
 * can read whatever it lists. Each other copy writes the same chunk from its own memory.
 */
final class Sealer {
    private static final long RETRY_MILLIS = 100;
    private static final int MOST_WRITES = 4;
    private static final long LEAST_BYTES = 4 << 10;

    /** Loose indexes become a chunk once they are this part of a usual one. They are in the heap, and in each snapshot. */
    private static final int INDEX_SHARE = 8;

    /** A stretch of the tail that is to be one block. */
    private static final class Draft {
        final int items;
        final HistoryBlock.Bounds bounds;
        final Value index;
        boolean isBeingWritten;

        @Nullable
        Chunk written;

        Draft(int items, BlockIndex index) {
            this.items = items;
            this.bounds = index.bounds();
            this.index = index.finish();
        }
    }

    private final LivePart part;
    private final HistoryStore store;
    private final Retention retention;
    private final Consumer<Effect.OnHistory> write;
    private final Chore review;
    private final Chore retry;

    /** In the order of their items, from the tail's first. */
    private final Deque<Draft> drafts = new ArrayDeque<>(0);

    private boolean writesIndexes;
    private boolean evictsIndexes;

    Sealer(LivePart part, Retention retention, Consumer<Effect.OnHistory> write) {
        this.part = part;
        this.store = part.store.history();
        this.retention = retention;
        this.write = write;
        this.review = new Chore(part.context.sweeping::add, this::review);
        this.retry = new Chore(part.context.timers.afterMillis(RETRY_MILLIS), review::schedule);
    }

    /** The tail's next so many items are a block. */
    void add(int items, BlockIndex index) {
        drafts.add(new Draft(items, index));
        review.schedule();
    }

    /** Less is not worth a file, whatever memory lacks. */
    long leastBytes() {
        return Math.min(LEAST_BYTES, part.context.disk().chunkBytes() / INDEX_SHARE);
    }

    /** Has the loose indexes sealed, with those of the blocks that wait. */
    void evictIndexes() {
        evictsIndexes = true;
        review.schedule();
    }

    /** Whether a step before that time has yet to be sealed. */
    boolean hasStepBefore(long time) {
        return drafts.stream().anyMatch(draft -> draft.bounds.beginsBefore(time));
    }

    /** Gives up the first blocks, as far as all their steps are before that time. Returns how many items they have. */
    int dropBefore(long time) {
        int items = 0;
        while (!drafts.isEmpty() && drafts.element().bounds.endsBefore(time)) {
            items += drafts.remove().items;
        }
        review.schedule();
        return items;
    }

    private void review() {
        if (part.isGone() || retry.isQueued()) {
            return;
        }
        for (Draft draft = drafts.peek(); draft != null && draft.written != null; draft = drafts.peek()) {
            drafts.remove();
            part.context.count(Counter.CHUNKS_SEALED);
            write.accept(new Effect.SealSteps(new HistoryBlock(
                    draft.written, draft.bounds, retention.nanos(), retention.keepMillis(), draft.index, null)));
        }
        int first = 0;
        for (Draft draft : drafts.stream().limit(MOST_WRITES).toList()) {
            if (!draft.isBeingWritten) {
                startWrite(draft, List.copyOf(store.tail().subList(first, first + draft.items)));
            }
            first += draft.items;
        }
        long leastEvicted = leastBytes() / 2;
        evictsIndexes &= !drafts.isEmpty() || store.looseIndexBytes() > leastEvicted;
        long leastBytes = evictsIndexes && drafts.isEmpty()
                ? leastEvicted
                : part.context.disk().chunkBytes() / INDEX_SHARE;
        if (!writesIndexes && store.looseIndexBytes() > leastBytes) {
            startWrite(store.looseIndexes());
        }
    }

    private void startWrite(Draft draft, List<Value> items) {
        draft.isBeingWritten = true;
        part.context
                .disk()
                .write(
                        items,
                        chunk -> {
                            draft.written = chunk;
                            review.schedule();
                        },
                        () -> {
                            draft.isBeingWritten = false;
                            retry.schedule();
                        });
    }

    private void startWrite(List<Value> indexes) {
        writesIndexes = true;
        part.context
                .disk()
                .write(
                        indexes,
                        chunk -> {
                            writesIndexes = false;
                            // Some of their blocks may have gone meanwhile.
                            if (!part.isGone()
                                    && store.looseIndexes().stream()
                                            .limit(indexes.size())
                                            .toList()
                                            .equals(indexes)) {
                                write.accept(new Effect.SealIndexes(chunk));
                            }
                            review.schedule();
                        },
                        () -> {
                            writesIndexes = false;
                            retry.schedule();
                        });
    }
}
