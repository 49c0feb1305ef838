package dev.tidelock.engine.store;

/** Names one attempt at a run of steps in a region: the coordinator's shard and term, and a number that only grows. */
public record RoundId(int region, int shard, long term, long number) {
    public boolean isAfter(RoundId other) {
        return term != other.term ? term > other.term : number > other.number;
    }

    /** Another round of the same coordinator in the same term. */
    public RoundId sibling(long siblingNumber) {
        return new RoundId(region, shard, term, siblingNumber);
    }
}
