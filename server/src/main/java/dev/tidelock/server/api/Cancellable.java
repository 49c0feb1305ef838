package dev.tidelock.server.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Chains futures so that cancelling the last reaches the first, which is how a closed connection withdraws its work. */
public final class Cancellable {
    private Cancellable() {}

    public static <T, R> CompletableFuture<R> map(CompletableFuture<T> source, Function<T, R> function) {
        CompletableFuture<R> mapped = source.thenApply(function);
        endWith(mapped, source);
        return mapped;
    }

    /** Turns one kind of failure into a result. */
    public static <T> CompletableFuture<T> recover(
            CompletableFuture<T> source, Failure expected, Function<ApiException, T> function) {
        CompletableFuture<T> recovered = source.exceptionallyCompose(thrown -> {
            Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
            return cause instanceof ApiException known && known.failure() == expected
                    ? CompletableFuture.completedFuture(function.apply(known))
                    : CompletableFuture.failedFuture(thrown);
        });
        endWith(recovered, source);
        return recovered;
    }

    public static <T, R> CompletableFuture<R> compose(
            CompletableFuture<T> source, Function<T, CompletableFuture<R>> next) {
        var result = new CompletableFuture<R>();
        var _ = endWith(result, source)
                .thenCompose(value -> endWith(result, next.apply(value)))
                .whenComplete((value, thrown) -> {
                    if (thrown == null) {
                        result.complete(value);
                    } else {
                        result.completeExceptionally(thrown);
                    }
                });
        return result;
    }

    /** Cancels {@code inner} if it is still running when {@code outer} ends, and returns it. */
    @CanIgnoreReturnValue
    private static <T> CompletableFuture<T> endWith(CompletableFuture<?> outer, CompletableFuture<T> inner) {
        var _ = outer.whenComplete((_, _) -> {
            // Cancelling builds an exception even when it comes too late.
            if (!inner.isDone()) {
                inner.cancel(false);
            }
        });
        return inner;
    }
}
