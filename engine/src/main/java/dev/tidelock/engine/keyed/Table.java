package dev.tidelock.engine.keyed;

import com.google.common.primitives.ImmutableLongArray;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.part.Occupant;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.OptionalLong;

/** All that a {@link Kind} can read and change: its buffer's queues, rows and clock. */
final class Table {
    final KeyedStore store;
    final LivePart part;

    /** By the buffer's end, and last the private one. */
    final List<Queue> queues;

    /** A number of the kind's own, which is saved with its other changes. */
    long cursor;

    private final Occupant weight;
    private final int face;

    /**
     * The clock goes on from the last time that was logged, at the pace of the leader's monotonic one. So it never runs ahead, and a
     * failover sets it back by the outage and by what had not been logged.
     */
    private OptionalLong clockOffsetNanos = OptionalLong.empty();

    private boolean changed;

    /** @param weight counts the rows */
    Table(KeyedStore store, LivePart part, List<Queue> queues, Occupant weight) {
        this.store = store;
        this.part = part;
        this.queues = queues;
        this.weight = weight;
        this.face = store.face().index();
        this.cursor = store.tally().cursor();
    }

    /** To be called within a turn. Between turns, where a part may be built, the engine's time is that of the last one. */
    void startClock() {
        if (clockOffsetNanos.isEmpty()) {
            clockOffsetNanos = OptionalLong.of(store.tally().timeNanos() - part.context.nowNanos);
        }
    }

    long nowNanos() {
        return clockOffsetNanos.isEmpty()
                ? store.tally().timeNanos()
                : part.context.nowNanos + clockOffsetNanos.getAsLong();
    }

    /** Whether the rows have all the memory that they may. */
    boolean isFull() {
        return weight.isOverLimit();
    }

    /** Whether even the rows that it has may not grow. */
    boolean isOverfull() {
        return weight.isFarOverLimit();
    }

    boolean isSliceOver() {
        return part.context.firing.isSliceOver();
    }

    /** A number that nothing else in the cluster has had, even before a restore. */
    long newSerial() {
        return part.context.journal.newStepId(false);
    }

    /** See {@link Effect.Row}. */
    void put(long id, String key, long timeNanos, ImmutableLongArray marks, int keptItems, List<Value> items) {
        items.forEach(item -> item.keepDecoded(null));
        write(new Effect.Row(face, id, key, timeNanos, marks, keptItems, items));
    }

    void drop(long id) {
        write(new Effect.DropRow(face, id));
    }

    /** Ends a call of the kind. */
    void save(long surplus) {
        if (changed
                || surplus != store.tally().surplus()
                || cursor != store.tally().cursor()) {
            changed = false;
            part.write(new Effect.Tally(face, nowNanos(), surplus, cursor));
        }
    }

    void saveClock() {
        part.write(new Effect.Tally(
                face, nowNanos(), store.tally().surplus(), store.tally().cursor()));
    }

    void weigh() {
        var _ = weight.weigh(store.rowHeapBytes());
    }

    private void write(Effect effect) {
        part.write(effect);
        changed = true;
        weigh();
    }
}
