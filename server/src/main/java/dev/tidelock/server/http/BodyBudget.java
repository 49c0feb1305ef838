package dev.tidelock.server.http;

import dev.tidelock.cluster.Commons;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the request bodies that all connections together hold, from their first byte until they are answered. When it is
 * full, bodies that have stalled before being acted on make way, the longest-stalled first.
 */
final class BodyBudget {
    /** So that large puts waiting at one connector cannot shut out the takes that would release them. */
    private static final int FREE_BYTES = 4 << 10;

    /** A body has stalled if it takes longer than this to grow by a stride. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int STRIDE_BYTES = 64 << 10;

    private final long limitBytes;
    private final LongSupplier clock;

    // Guarded by this.
    private final Map<String, Long> waitingBytesAt = new HashMap<>();
    private final SequencedSet<Body> longestStalledFirst = new LinkedHashSet<>();
    private long heldBytes;
    private long waitingBytes;

    BodyBudget(long limitBytes, LongSupplier clock) {
        this.limitBytes = limitBytes;
        this.clock = clock;
    }

    /** {@code shed} is run on any thread, must not block, and must have the body dropped. */
    Body body(Runnable shed) {
        return new Body(shed);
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

    private synchronized boolean tryGrow(Body body, int toBytes) {
        if (body.wasShed) {
            return false;
        }
        long nowNanos = clock.getAsLong();
        if (cost(body.bytes) == 0 || toBytes / STRIDE_BYTES > body.bytes / STRIDE_BYTES) {
            body.movedAtNanos = nowNanos;
            longestStalledFirst.addLast(body);
        }
        int more = cost(toBytes) - cost(body.bytes);
        while (heldBytes + more > limitBytes
                || (more > 0 && heldBytes - cost(body.bytes) > Commons.OF_PROCESS.allowed(limitBytes))) {
            Body stalled = longestStalledFirst.getFirst();
            if (stalled.equals(body) || nowNanos - stalled.movedAtNanos < PATIENCE_NANOS) {
                return false;
            }
            stalled.wasShed = true;
            release(stalled);
            stalled.shed.run();
        }
        heldBytes += more;
        Commons.OF_PROCESS.count(more);
        body.bytes = toBytes;
        return true;
    }

    private synchronized boolean tryKeep(Body body) {
        longestStalledFirst.remove(body);
        return !body.wasShed;
    }

    private synchronized void release(Body body) {
        longestStalledFirst.remove(body);
        heldBytes -= cost(body.bytes);
        Commons.OF_PROCESS.count(-cost(body.bytes));
        body.bytes = 0;
    }

    /** One request's part of the budget. It belongs to its connection's thread. */
    final class Body {
        private final Runnable shed;
        private boolean counted;

        // Guarded by the budget.
        private int bytes;
        private long movedAtNanos;
        private boolean wasShed;

        private Body(Runnable shed) {
            this.shed = shed;
        }

        boolean tryGrow(int toBytes) {
            counted |= cost(toBytes) > 0;
            return !counted || BodyBudget.this.tryGrow(this, toBytes);
        }

        /** Whether it may be acted on. It is then never shed. */
        boolean tryKeep() {
            return !counted || BodyBudget.this.tryKeep(this);
        }

        void release() {
            if (counted) {
                BodyBudget.this.release(this);
            }
        }
    }
}
