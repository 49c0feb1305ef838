package dev.tidelock.engine;

import dev.tidelock.engine.store.RoundId;

/** A decider in one term. Its rounds may hold an end one behind another; nobody else's may meanwhile. */
record Chain(int shard, long term) {
    static Chain of(RoundId round) {
        return new Chain(round.shard(), round.term());
    }
}
