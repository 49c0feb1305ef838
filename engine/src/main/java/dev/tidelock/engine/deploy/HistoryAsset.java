package dev.tidelock.engine.deploy;

import dev.tidelock.engine.HistoryReader;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Stake;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.HistoryStore;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.List;

/** The steps that a part has recorded. */
record HistoryAsset(PartStore part) implements Asset {
    @Override
    public Stock stock() {
        HistoryStore history = part.history();
        return new Stock(End.Kind.TAKE, Stock.HISTORY, 0, history.heapBytes(), 0, false, history.diskBytes());
    }

    /** Only time, a trim or {@code undeploy --forget} ends them. */
    @Override
    public List<Stake> stakes() {
        return List.of();
    }

    /** Every heir gets it, and not only that of the blocks, so that none dates a step of an item before those that are recorded here. */
    List<Effect> latestTime(Portion portion) {
        long millis = part.history().blocks().stream()
                .mapToLong(block -> HistoryReader.Place.millisOf(block.bounds().lastTime()))
                .reduce(part.epochMillis(), Math::max);
        return millis == 0 || portion == Portion.CLIENTS ? List.of() : List.of(new Effect.TimeOfDay(millis));
    }

    /** A part that has ended goes on dropping its steps, so its successor may keep them no longer. */
    @Override
    public Iterable<Effect> handOn(Move move, Portion portion) {
        List<Effect> effects = new ArrayList<>();
        if (portion != Portion.CLIENTS) {
            part.history().describeForHeir(part.stage() == Stage.DISCARDED ? 0 : move.total(), effects::add);
        }
        return effects;
    }
}
