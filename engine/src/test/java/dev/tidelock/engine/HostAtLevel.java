package dev.tidelock.engine;

/** Like {@link Host#NONE}, at a level of formats. */
record HostAtLevel(int level) implements Host {
    @Override
    public long nanos() {
        return NONE.nanos();
    }

    @Override
    public void runAside(long deployment, Job job) {
        NONE.runAside(deployment, job);
    }

    @Override
    public boolean suspects(int shard) {
        return NONE.suspects(shard);
    }
}
