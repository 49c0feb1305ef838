package dev.tidelock.engine.deploy;

import com.google.common.collect.Iterables;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Stake;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.List;

/** A cell's content. */
record CellAsset(PartStore part, EndStore stored) implements Asset {
    @Override
    public Stock stock() {
        Value content = stored.content();
        String name = stored.end().name();
        return content == null
                ? new Stock(End.Kind.CELL, name, 0, 0, 0)
                : new Stock(
                        End.Kind.CELL,
                        name,
                        stored.undelivered(),
                        content.heapBytes(),
                        content.fingerprint(),
                        content.isFigure(),
                        0);
    }

    @Override
    public List<Stake> stakes() {
        return List.of();
    }

    @Override
    public Iterable<Effect> handOn(Move move, Portion portion) {
        return Iterables.concat(
                List.of(EndStore.filling(move.end(), stored.content(), stored.contentStep())),
                BlockedItems.handOn(part, stored, move.end(), _ -> true, index -> index));
    }
}
