package dev.tidelock.engine.end;

import dev.tidelock.engine.part.Budget;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.model.Value;

/** A memory cell. If its shard has no room at all, an empty one takes part in no step. */
public final class CellEnd extends OwnEnd {
    private final Weight weight = new Weight();

    public CellEnd(EndStore store, Region region, int index) {
        super(store, region, index);
        var _ = weigh();
    }

    @Override
    public boolean isBlocked() {
        return super.isBlocked() || isOverLimit();
    }

    @Override
    public boolean isOverLimit() {
        return weight.isOverLimit() && store.content() == null;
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

    private final class Weight extends Budget.Occupant {
        Weight() {
            super(region.part, Budget.Kind.ITEMS);
        }

        @Override
        protected boolean isOverOwnLimit() {
            return false;
        }

        @Override
        protected boolean makesRoom() {
            return region.makesRoom();
        }

        @Override
        protected void reviewed() {
            changed();
            region.part.noteActivity();
        }
    }
}
