package dev.tidelock.server.http;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the request bodies that all connections together hold, from their first byte until they are answered. */
final class BodyBudget {
    /** So that large puts waiting at one connector cannot shut out the takes that would release them. */
    private static final int FREE_BYTES = 4 << 10;

    private final AtomicLong heldBytes = new AtomicLong();
    private final long limitBytes;

    // Guarded by this.
    private final Map<String, Long> waitingBytesAt = new HashMap<>();
    private long waitingBytes;

    BodyBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Whether a body may grow from one size to the other. */
    boolean tryGrow(int fromBytes, int toBytes) {
        int more = cost(toBytes) - cost(fromBytes);
        if (more > 0 && heldBytes.addAndGet(more) > limitBytes) {
            heldBytes.addAndGet(-more);
            return false;
        }
        return true;
    }

    void release(int bodyBytes) {
        heldBytes.addAndGet(-cost(bodyBytes));
    }

    /**
     * Whether a body that has arrived may wait at a connector. None gets more than it leaves for the others, so one
     * whose reader is away stops at half.
     */
    boolean tryWait(String connector, int bodyBytes) {
        int bytes = cost(bodyBytes);
        if (bytes == 0) {
            return true;
        }
        synchronized (this) {
            if (waitingBytesAt.getOrDefault(connector, 0L) + bytes > limitBytes - waitingBytes - bytes) {
                return false;
            }
            count(connector, bytes);
            return true;
        }
    }

    void endWait(String connector, int bodyBytes) {
        if (cost(bodyBytes) > 0) {
            count(connector, -cost(bodyBytes));
        }
    }

    private synchronized void count(String connector, long bytes) {
        waitingBytes += bytes;
        waitingBytesAt.merge(connector, bytes, (held, more) -> held + more == 0 ? null : held + more);
    }

    private static int cost(int bodyBytes) {
        return Math.max(0, bodyBytes - FREE_BYTES);
    }
}
