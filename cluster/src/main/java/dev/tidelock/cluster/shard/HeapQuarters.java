package dev.tidelock.cluster.shard;

import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.engine.Quarters;
import dev.tidelock.model.Part;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term's claim on the heap that all of a server's leaders share for their regions. It is more than the catalog lets
 * connectors take, so it runs out only if the heap has shrunk, copies have crowded, or an earlier release deployed them.
 */
final class HeapQuarters implements Quarters {
    private static final Logger LOG = LoggerFactory.getLogger(HeapQuarters.class);
    private static final AtomicLong FREE_IN_PROCESS =
            new AtomicLong(Runtime.getRuntime().maxMemory() / 5 * 3);

    /** Such a part runs even if others have taken everything. */
    private static final long SMALL_BYTES = 1 << 20;

    private final AtomicLong freeBytes;
    private final Map<Long, Long> byDeployment = new HashMap<>();
    private boolean closed;

    HeapQuarters() {
        this(FREE_IN_PROCESS);
    }

    HeapQuarters(AtomicLong freeBytes) {
        this.freeBytes = freeBytes;
    }

    @Override
    public synchronized boolean admit(Part part) {
        long bytes = Footprint.of(part);
        if (closed) {
            return true;
        }
        if (freeBytes.addAndGet(-bytes) < 0 && bytes > SMALL_BYTES) {
            freeBytes.addAndGet(bytes);
            LOG.warn(
                    "{} sleeps on this server, which has no memory for the {} MiB that it would take."
                            + " Undeploy it, or restart the servers with larger heaps.",
                    part.connector(),
                    bytes >> 20);
            return false;
        }
        byDeployment.merge(part.deployment(), bytes, Long::sum);
        return true;
    }

    @Override
    public synchronized void release(Part part) {
        Long bytes = byDeployment.remove(part.deployment());
        freeBytes.addAndGet(bytes == null ? 0 : bytes);
    }

    /** The term has ended. */
    synchronized void close() {
        closed = true;
        byDeployment.values().forEach(freeBytes::addAndGet);
        byDeployment.clear();
    }
}
