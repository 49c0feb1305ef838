package dev.tidelock.engine.deploy;

import dev.tidelock.engine.Move;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Stake;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.store.Effect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One piece of a part's durable state, as a change, a purge, an undeploy and a new division see it. They know nothing else of it,
 * and no method has a default, so that no kind of state can be forgotten. {@link Stocks#assets} lists those of a part.
 */
interface Asset {
    /** How much it holds. It has no stakes, which cost more to find. */
    Stock stock();

    /** What else would be lost with it. */
    List<Stake> stakes();

    /**
     * The effects that give an end of the next deployment what the move asks for. A move of no items gets all that outlives them.
     *
     * @return null if it does not have that
     */
    @Nullable
    Iterable<Effect> handOn(Move move, Portion portion);
}
