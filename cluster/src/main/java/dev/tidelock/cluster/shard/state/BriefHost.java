package dev.tidelock.cluster.shard.state;

import dev.tidelock.engine.Host;
import dev.tidelock.net.environment.Time;

/** Hosts an engine that is thrown away after one turn. Work that is too long for a turn is left undone, so it takes no memory. */
final class BriefHost implements Host {
    @Override
    public long nanos() {
        return Time.loopNanos();
    }

    @Override
    public void runAside(long deployment, Job job) {}

    @Override
    public boolean suspects(int shard) {
        return false;
    }
}
