package dev.tidelock.engine.deploy;

import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Effect.Blockage.Holder;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.PartStore;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/** Hands on the {@link Effect.Blockage}s of an end's items with them. The next deployment may name its ends otherwise, so each gets its own. */
final class BlockedItems {
    private BlockedItems() {}

    /**
     * @param goes whether the item with that index goes to the heir
     * @param renumber gives its index there
     */
    static List<Effect> handOn(
            PartStore part, EndStore stored, int heir, LongPredicate goes, LongUnaryOperator renumber) {
        return part.blockages().stream()
                .<Effect>flatMap(blockage -> blockage.holders().stream()
                        .filter(holder -> holder.name().isEmpty()
                                ? blockage.end() == stored.index()
                                : holder.name().equals(stored.end().name()))
                        .filter(holder -> goes.test(holder.index()))
                        .map(holder -> new Effect.Blockage(
                                heir,
                                List.of(new Holder("", renumber.applyAsLong(holder.index()), holder.fingerprint())),
                                blockage.expression(),
                                blockage.error())))
                .toList();
    }
}
