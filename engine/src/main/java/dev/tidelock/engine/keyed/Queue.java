package dev.tidelock.engine.keyed;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.buffer.BufferEnd;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One of a keyed buffer's queues, as its {@link Kind} uses it: it reads the inlets and writes the outlets. Each goes to disk like any fifo. */
final class Queue {
    /** An outlet that is filled only for its readers has about this much ready. */
    private static final long READY_BYTES = 512 << 10;

    /** The side that steps use, or the writing side of the private queue. */
    final BufferEnd outer;

    final Items items;

    private final BufferEnd inner;
    private boolean changed;

    Queue(BufferEnd outer, BufferEnd inner) {
        this.outer = outer;
        this.inner = inner;
        this.items = outer.store.items();
    }

    /** Null while it is on disk. The buffer is woken when more of the front has been read. */
    @Nullable
    Value nearFront(long index) {
        if (index < items.loadedEnd()) {
            return items.at(index);
        }
        wake();
        return null;
    }

    /** Also tells the read-ahead that the front is wanted. */
    void wake() {
        inner.changed();
    }

    /** See {@link BufferEnd#ownReader}. */
    void readBy(BiConsumer<Chunk, List<Value>> reader) {
        inner.ownReader = reader;
    }

    void add(Value item) {
        write(new Effect.Append(outer.store.index(), item));
    }

    /** To be called before its item goes into a row or another queue, so that it is not logged again. */
    void recall(long index) {
        outer.region.context.journal.recall(outer.region.part.store, outer.store, index);
    }

    void dropBefore(long index) {
        if (index > items.start()) {
            write(new Effect.Delivered(outer.store.index(), index));
        }
    }

    /** Whether an outlet's readers could use one more item that might as well stay where it is. */
    boolean wantsMore() {
        return items.size() == 0
                || (items.heapBytes() < READY_BYTES && !items.hasChunks() && !isOverLimit() && !isAtLimit());
    }

    /** Whether an outlet has all the memory that it may. */
    boolean isOverLimit() {
        return inner.isOverLimit();
    }

    /** Whether it is itself long, at a limit of storage. */
    boolean isAtLimit() {
        return outer.region.part.backlog.limitOf(outer.store) != null;
    }

    boolean hasRoomForResults() {
        return outer.region.part.backlog.hasRoomForResults(outer.store);
    }

    /** Whether it may not even grow for work that is under way. Any thread may ask, and then gets only a guess. */
    boolean fillsDisk() {
        return outer.region.part.backlog.fillsDisk(items);
    }

    long ageMillis() {
        return inner.oldestAgeMillis();
    }

    void backdate(long ageMillis) {
        inner.backdate(ageMillis);
    }

    boolean awaitsSealing() {
        return inner.awaitsSealing();
    }

    /** How many steps of undecided rounds would use the outer side. */
    int undecided() {
        return outer.uses + outer.reserved + outer.unreserved;
    }

    /** Tells both sides, and so the outer one's region, how things stand. Returns whether that has brought it back within its limit. */
    boolean review() {
        boolean wasOverLimit = isOverLimit();
        if (changed) {
            changed = false;
            inner.contentsChanged();
        }
        outer.contentsChanged();
        return wasOverLimit && !isOverLimit();
    }

    void write(Effect effect) {
        outer.region.part.write(effect);
        changed = true;
    }
}
