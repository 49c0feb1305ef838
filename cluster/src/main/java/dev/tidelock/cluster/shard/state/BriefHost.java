package dev.tidelock.cluster.shard.state;

import dev.tidelock.cluster.shard.host.EngineHost;
import dev.tidelock.engine.Host;

/** Hosts an engine that is thrown away after one turn. Work that is too long for a turn is left undone, so it takes no memory. */
final class BriefHost implements Host {
    @Override
    public long nanos() {
        return EngineHost.nowNanos();
    }

    @Override
    public void runAside(long deployment, Job job) {}

    @Override
    public boolean suspects(int shard) {
        return false;
    }
}
