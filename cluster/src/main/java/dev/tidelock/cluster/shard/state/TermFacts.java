package dev.tidelock.cluster.shard.state;

/** A leader's facts, with those that have yet to commit. They belong to its engine's thread, and the engine reads the halts. */
public final class TermFacts {
    private ShardFacts latest;

    public TermFacts(ShardFacts committed) {
        latest = committed;
    }

    public ShardFacts latest() {
        return latest;
    }

    /** Says whether the fact is news, which must then be logged. */
    public boolean add(ShardFact fact) {
        if (latest.covers(fact)) {
            return false;
        }
        latest = latest.with(fact);
        return true;
    }
}
