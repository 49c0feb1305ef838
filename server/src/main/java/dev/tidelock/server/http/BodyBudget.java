package dev.tidelock.server.http;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the request bodies that all connections together hold, from their first byte until they are answered. */
final class BodyBudget {
    private final AtomicLong heldBytes = new AtomicLong();
    private final long limitBytes;

    BodyBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    boolean tryHold(int bytes) {
        if (heldBytes.addAndGet(bytes) > limitBytes) {
            release(bytes);
            return false;
        }
        return true;
    }

    void release(int bytes) {
        heldBytes.addAndGet(-bytes);
    }
}
