package dev.tidelock.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One caller's wait for one put or take. Guarded by the session's lock. */
final class Call {
    final Callback callback;
    /** Whether an unknown outcome ends the wait, as for a future. */
    final boolean hearsOnce;

    final long startNanos = System.nanoTime();
    final long timeoutNanos;

    /** Whether it hears its item some time after it is told, and may be revoked until then. */
    boolean claimsLater;

    boolean cancelled;
    volatile boolean toldUnknown;
    /** A put's number, once it has one. */
    long seq;
    /** The last word that a take's caller was given. */
    @Nullable
    Object word;

    Call(Callback callback, @Nullable Duration timeout, boolean hearsOnce) {
        this.callback = callback;
        this.hearsOnce = hearsOnce;
        timeoutNanos = timeout == null ? Window.NO_TIMEOUT : Math.max(0, TimeUnit.NANOSECONDS.convert(timeout));
    }

    static List<Call> several(int count, Callback callback, @Nullable Duration timeout) {
        return Stream.generate(() -> new Call(callback, timeout, false))
                .limit(count)
                .toList();
    }

    boolean isTimed() {
        return timeoutNanos != Window.NO_TIMEOUT;
    }

    boolean isOverdue(long nowNanos) {
        return isTimed() && nowNanos - startNanos >= timeoutNanos;
    }
}
