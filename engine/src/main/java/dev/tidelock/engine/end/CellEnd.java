package dev.tidelock.engine.end;

import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.part.Occupant;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.model.Value;

/** A memory cell. If its pool has no room for its connector, it takes part in no step that makes it larger, beyond a small size. */
public final class CellEnd extends OwnEnd {
    /** Any cell may have so much, so that counters and the like go on. */
    private static final int SMALL_BYTES = 256;

    private final Weight weight = new Weight();

    public CellEnd(EndStore store, Region region, int index) {
        super(store, region, index);
        var _ = weigh();
    }

    @Override
    public boolean isOverLimit() {
        return weight.isOverLimit() && store.content() == null;
    }

    @Override
    public int cellRoom() {
        if (!weight.isOverLimit()) {
            return Integer.MAX_VALUE;
        }
        Value content = store.content();
        // Replacing a value that others hold too frees nothing.
        return Math.max(SMALL_BYTES, content == null || content.isShared() ? 0 : content.size());
    }

    /** A step that only lacks memory is no reason to lose an item. */
    @Override
    public boolean isKnown() {
        return !weight.isOverLimit();
    }

    @Override
    public void applied(Hold use, Effect.Use effect, boolean durable) {
        if (weigh() || weight.isOverLimit()) {
            changed();
        }
        super.applied(use, effect, durable);
    }

    private boolean weigh() {
        Value content = store.content();
        return weight.weigh(content == null ? 0 : content.heapBytes());
    }

    private final class Weight extends Occupant {
        Weight() {
            super(region.part, Budget.Kind.STATE);
        }

        /** It holds one value, so it is no hoarder. */
        @Override
        protected boolean hasRoom() {
            return use.allows(0) && !region.part.backlog.growsIntoReserve();
        }

        @Override
        protected void reviewed() {
            changed();
        }
    }
}
