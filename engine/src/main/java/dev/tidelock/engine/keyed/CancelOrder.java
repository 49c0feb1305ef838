package dev.tidelock.engine.keyed;

import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.KeyedStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where each cancel that waits lies among the items of the other inlets. It follows those of its own step. The buffer's shard decides all
 * steps at its inputs, so their order here is their order for everyone.
 */
final class CancelOrder {
    private final KeyedStore store;
    private final LivePart part;
    private final List<Queue> inlets;

    /** Null unless the buffer can be cancelled. */
    private final @Nullable Queue cancels;

    /** The marks of the newest cancels. */
    private final List<List<Long>> unsaved = new ArrayList<>(0);

    private long lastStepId;

    CancelOrder(KeyedStore store, LivePart part, List<Queue> inlets, @Nullable Queue cancels) {
        this.store = store;
        this.part = part;
        this.inlets = inlets;
        this.cancels = cancels;
    }

    /** Whether one waits. Time must then change nothing, since the cancel came first. */
    boolean isPending() {
        return cancels != null && cancels.items.size() > 0;
    }

    /** The inlet's items from this index on must stay there, since they came after a cancel that waits. */
    long limit(int input) {
        if (cancels == null || !isPending()) {
            return inlets.get(input).items.end();
        }
        return Objects.requireNonNull(store.cancelMark(cancels.items.start())).get(input);
    }

    void noteCancel(long stepId) {
        unsaved.add(inletEnds());
        lastStepId = stepId;
    }

    void noteItem(long stepId) {
        if (!unsaved.isEmpty() && stepId == lastStepId) {
            unsaved.set(unsaved.size() - 1, inletEnds());
        }
    }

    /** To be called before the steps' record is cut, and before {@link #limit}. */
    void save() {
        if (cancels != null) {
            long index = cancels.items.end() - unsaved.size();
            for (List<Long> mark : unsaved) {
                part.write(new Effect.CancelMark(store.face().index(), index++, mark));
            }
            unsaved.clear();
        }
    }

    private List<Long> inletEnds() {
        return inlets.stream().map(inlet -> inlet.items.end()).toList();
    }
}
