package dev.tidelock.replication.jraft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A commit needs only the quicker follower. So on a machine under pressure, records for the other wait, and share one
 * write, one fsync and one reply. Each follower's records keep their order.
 */
final class Trailing {
    static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    /** A follower that has not answered for this long is not relied on. */
    static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long SHORTEST_WAIT_NANOS = LONGEST_WAIT_NANOS / 5;

    /** A larger request gains nothing from company. */
    static final int SMALL_BYTES = 256 << 10;

    private static final class Follower {
        final List<CompletableFuture<Boolean>> waiting = new ArrayList<>();
        long usualNanos;
        long answeredAtNanos;
    }

    private final LongSupplier clockNanos;
    private final DoubleSupplier pressure;
    private final LongFunction<Executor> afterNanos;

    // Guarded by this.
    private final Map<String, Follower> followers = new HashMap<>();

    Trailing(LongSupplier clockNanos, DoubleSupplier pressure, LongFunction<Executor> afterNanos) {
        this.clockNanos = clockNanos;
        this.pressure = pressure;
        this.afterNanos = afterNanos;
    }

    /** Makes the call, which must not block, now or soon. */
    synchronized <T> CompletableFuture<T> send(String to, int bytes, Supplier<CompletableFuture<T>> call) {
        Follower follower = followers.computeIfAbsent(to, _ -> new Follower());
        var turn = new CompletableFuture<Boolean>();
        CompletableFuture<T> reply = turn.thenCompose(_ -> timed(follower, call));
        follower.waiting.add(turn);
        long waitNanos = (long) (pressure.getAsDouble() * LONGEST_WAIT_NANOS);
        if (waitNanos < SHORTEST_WAIT_NANOS || bytes > SMALL_BYTES || !hasQuicker(follower)) {
            release(follower);
        } else if (follower.waiting.size() == 1) {
            afterNanos.apply(waitNanos).execute(() -> release(follower));
        }
        return reply;
    }

    private boolean hasQuicker(Follower follower) {
        long now = clockNanos.getAsLong();
        for (Follower other : followers.values()) {
            if (other.usualNanos > 0
                    && other.usualNanos < follower.usualNanos
                    && now - other.answeredAtNanos < SILENCE_NANOS) {
                return true;
            }
        }
        return false;
    }

    private synchronized void release(Follower follower) {
        follower.waiting.forEach(turn -> turn.complete(true));
        follower.waiting.clear();
    }

    private <T> CompletableFuture<T> timed(Follower follower, Supplier<CompletableFuture<T>> call) {
        long sentNanos = clockNanos.getAsLong();
        return call.get().thenApply(reply -> {
            answered(follower, sentNanos);
            return reply;
        });
    }

    private synchronized void answered(Follower follower, long sentNanos) {
        follower.answeredAtNanos = clockNanos.getAsLong();
        long tookNanos = follower.answeredAtNanos - sentNanos;
        follower.usualNanos += follower.usualNanos == 0 ? tookNanos : (tookNanos - follower.usualNanos) / 16;
    }
}
