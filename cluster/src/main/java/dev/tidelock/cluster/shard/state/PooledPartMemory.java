package dev.tidelock.cluster.shard.state;

import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.engine.PartMemory;
import dev.tidelock.model.Part;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the parts that one leader builds in its term towards {@link MemoryPlan#builtParts}, for its {@link ShardMachine}.
 */
final class PooledPartMemory implements PartMemory {
    private static final Logger LOG = LoggerFactory.getLogger(PooledPartMemory.class);
    /** Such a part runs even if others have taken everything. */
    private static final long SMALL_BYTES = 1 << 20;

    private final SharedPool pool;
    private final Map<Long, SharedPool.Claim> byDeployment = new HashMap<>();
    private boolean closed;

    PooledPartMemory() {
        this(MemoryPlan.ofServer().builtParts);
    }

    PooledPartMemory(SharedPool pool) {
        this.pool = pool;
    }

    @Override
    public synchronized boolean admit(Part part, long excessBytes) {
        long bytes = Footprint.of(part) + excessBytes;
        if (closed) {
            return true;
        }
        SharedPool.Claim claim = byDeployment.computeIfAbsent(part.deployment(), _ -> pool.new Claim());
        claim.hold(bytes);
        if (pool.usedBytes() > pool.limitBytes() && bytes > SMALL_BYTES) {
            release(part);
            LOG.warn(
                    "{} sleeps on this server, which has no memory for the {} MiB that it would take."
                            + " Undeploy it, or restart the servers with larger heaps.",
                    part.connector(),
                    bytes >> 20);
            return false;
        }

        return true;
    }

    @Override
    public synchronized void release(Part part) {
        SharedPool.Claim claim = byDeployment.remove(part.deployment());
        if (claim != null) {
            claim.release();
        }
    }

    /** The term has ended. */
    synchronized void close() {
        closed = true;
        byDeployment.values().forEach(SharedPool.Claim::release);
        byDeployment.clear();
    }
}
