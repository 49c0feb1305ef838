package dev.tidelock.engine.store;

import java.util.function.Consumer;

/** Builds a store from another's description. An end that describes itself to this hands its {@linkplain Shelf shelves} over as they are. */
record StoreCopy(Store target) implements Consumer<Effect> {
    @Override
    public void accept(Effect effect) {
        target.apply(effect);
    }
}
