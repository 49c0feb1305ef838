package dev.tidelock.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The future that the caller of a put, a take or an opening gets. It differs from a plain one only in that the session
 * learns of a cancel or timeout before any handler does, since a handler may call again.
 *
 * <p>Exactly one of two things happens: the caller gives up, or the answer is claimed and the future gets it.
 */
final class CallerFuture<T> extends CompletableFuture<T> {
    private final BooleanSupplier giveUp;
    private final Supplier<T> claim;
    private final Object lock = new Object();

    // Guarded by the lock, and unchanged once either flag is set.
    private boolean givenUp;
    private boolean claimed;
    private @Nullable T value;
    private @Nullable CompletionException error;

    private CallerFuture(BooleanSupplier giveUp, Supplier<T> claim) {
        this.giveUp = giveUp;
        this.claim = claim;
    }

    /**
     * @param answered completes, on any thread, when there is an answer to claim
     * @param giveUp tells the session that the caller has stopped waiting, or returns false if it must have its answer
     * @param claim returns or throws the answer, without waiting
     */
    static <T> CompletableFuture<T> of(CompletableFuture<?> answered, BooleanSupplier giveUp, Supplier<T> claim) {
        CallerFuture<T> future = new CallerFuture<>(giveUp, claim);
        var unused = answered.whenComplete((result, failure) -> Futures.POOL.execute(future::answer));
        return future;
    }

    @Override
    public boolean cancel(boolean mayInterrupt) {
        return tryGiveUp() && super.cancel(mayInterrupt);
    }

    @Override
    public boolean complete(T other) {
        return tryGiveUp() && super.complete(other);
    }

    @Override
    public boolean completeExceptionally(Throwable other) {
        return tryGiveUp() && super.completeExceptionally(other);
    }

    /** If it is too late, the future has its answer when this returns. */
    private boolean tryGiveUp() {
        synchronized (lock) {
            givenUp = givenUp || (!claimed && giveUp.getAsBoolean());
            if (givenUp) {
                return true;
            }
        }
        answer();
        return false;
    }

    private void answer() {
        synchronized (lock) {
            // `completeAsync` and `obtrudeValue` end a future without calling the methods above.
            givenUp = givenUp || (!claimed && isDone() && giveUp.getAsBoolean());
            if (givenUp) {
                return;
            }
            if (!claimed) {
                claimed = true;
                try {
                    value = claim.get();
                } catch (RuntimeException e) {
                    error = new CompletionException(e);
                }
            }
        }
        if (error == null) {
            super.complete(value);
        } else {
            super.completeExceptionally(error);
        }
    }
}
