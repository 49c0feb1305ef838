package dev.tidelock.client;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One caller's wait for a put or a take. A bulk take stands for several callers. Guarded by the session's lock. */
final class Call {
    final Callback callback;
    /** Whether an unknown outcome ends the wait, as for a future. */
    final boolean hearsOnce;

    final long startNanos = System.nanoTime();
    final long timeoutNanos;

    /** Whether it hears its item some time after it is told, and may be revoked until then. */
    boolean claimsLater;

    boolean cancelled;
    /** Whether a put's caller has heard that its outcome is unknown. */
    volatile boolean toldUnknown;
    /** A put's number, once it has one. */
    long seq;
    /** Hears that number before the put is sent. */
    @Nullable
    LongConsumer onNumbered;

    /** How many callers of a take still wait. */
    int waiting;
    /** How many of the takes that they started have had no last word. */
    int unanswered;
    /** How many of the {@linkplain #relying relying} have heard that their outcome is unknown. */
    int relyingInDoubt;
    /** The last word, if it is claimed later. A call is mostly old by then, and would keep a young item from being collected. */
    @Nullable
    Object word;

    Call(Callback callback, @Nullable Duration timeout, boolean hearsOnce) {
        this.callback = callback;
        this.hearsOnce = hearsOnce;
        timeoutNanos = timeout == null ? Window.NO_TIMEOUT : Math.max(0, TimeUnit.NANOSECONDS.convert(timeout));
    }

    /** How many of those that wait have no take of their own. */
    int relying() {
        return Math.max(0, waiting - unanswered);
    }

    boolean isTimed() {
        return timeoutNanos != Window.NO_TIMEOUT;
    }

    /** Waits on a monitor, which the caller holds, for room at that place. Throws if its time is up. */
    @SuppressWarnings("WaitNotInLoop") // The caller loops.
    void waitOn(Object monitor, String place) {
        Loop.refuseToBlock();
        long leftNanos = isTimed() ? timeoutNanos - (System.nanoTime() - startNanos) : Long.MAX_VALUE;
        if (leftNanos <= 0) {
            throw Session.noRoom(place);
        }
        try {
            TimeUnit.NANOSECONDS.timedWait(monitor, leftNanos);
        } catch (InterruptedException e) {
            throw Futures.interrupted();
        }
    }

    boolean isOverdue(long nowNanos) {
        return isTimed() && nowNanos - startNanos >= timeoutNanos;
    }
}
