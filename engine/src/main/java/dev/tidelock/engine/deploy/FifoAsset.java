package dev.tidelock.engine.deploy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Stake;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.model.DeadLetter;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The items of a buffer without keys, or of one half of a split one. */
record FifoAsset(PartStore part, EndStore stored) implements Asset {
    @Override
    public Stock stock() {
        Items items = stored.items();
        // What a leader happens to have loaded must not decide a change, so a buffer with chunks is never known to
        // begin with a figure.
        boolean figure = items.size() > 0
                && !items.hasChunks()
                && items.at(items.start()).isFigure();
        return new Stock(
                stored.end().kind(),
                stored.end().name(),
                items.size(),
                items.heapBytes(),
                items.start() + stored.credit().offset(),
                figure,
                items.diskBytes());
    }

    @Override
    public List<Stake> stakes() {
        return List.of();
    }

    @Override
    public @Nullable Iterable<Effect> handOn(Move move, Portion portion) {
        if (move.total() == Move.INTO_CELL) {
            return List.of(EndStore.filling(move.end(), open(requireNonNull(move.letter())), 0));
        }
        Items items = stored.items();
        long first = move.skip()
                + (move.kind() == End.Kind.POP
                        ? items.start()
                        : -stored.credit().offset());
        if (first < items.start() || first + move.count() > items.end()) {
            return null;
        }
        return Iterables.concat(
                move.total() == Move.LATER ? List.of() : List.of(new Effect.Restart(move.end(), -move.total())),
                items.describe(move.end(), first, first + move.count()),
                BlockedItems.handOn(
                        part,
                        stored,
                        move.end(),
                        index -> index == first && move.count() > 0 && move.total() != Move.LATER,
                        _ -> -move.total()),
                move.letter() == null ? List.of() : List.of(new Effect.Append(move.end(), open(move.letter()))));
    }

    private static Value open(Move.Letter letter) {
        return DeadLetter.open(new Value(letter.sealed(), true)).item();
    }
}
