package dev.tidelock.engine.turn;

import dev.tidelock.engine.store.RoundId;

/** A coordinator in one term. Its rounds may hold an end one behind another; nobody else's may meanwhile. */
public record Chain(int shard, long term) {
    public static Chain of(RoundId round) {
        return new Chain(round.shard(), round.term());
    }
}
