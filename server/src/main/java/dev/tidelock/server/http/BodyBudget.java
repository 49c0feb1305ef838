package dev.tidelock.server.http;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the request bodies that all connections together hold, from their first byte until they are answered. */
final class BodyBudget {
    /** So that large puts waiting at one connector cannot shut out the takes that would release them. */
    private static final int FREE_BYTES = 4 << 10;

    private final AtomicLong heldBytes = new AtomicLong();
    private final long limitBytes;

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

    private static int cost(int bodyBytes) {
        return Math.max(0, bodyBytes - FREE_BYTES);
    }
}
