package dev.tidelock.cluster.shard.copy;

/** Whether one copy leads, as it tells its server. Raft may have elected one that has yet to begin. */
final class Lead {
    private final int shard;
    private final CopyContext context;
    private volatile boolean begun;
    private volatile boolean broken;

    Lead(int shard, CopyContext context) {
        this.shard = shard;
        this.context = context;
    }

    boolean hasBegun() {
        return begun;
    }

    /** Whether it still leads although its engine has failed. */
    boolean isBroken() {
        return broken;
    }

    void begin(long term) {
        begun = true;
        context.tally().terms.increment();
        context.leaders().elected(shard, term);
    }

    void breakOff() {
        broken = true;
        context.leaders().deposed(shard);
    }

    void end() {
        begun = false;
        broken = false;
        context.leaders().deposed(shard);
    }
}
