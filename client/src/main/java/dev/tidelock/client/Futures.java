package dev.tidelock.client;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** The border between the network threads and the application's. */
final class Futures {
    static final Executor POOL = new HandlerPool(Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setDaemon(true)
            .setNameFormat("tidelock-future-%d")
            .build()));

    private Futures() {}

    /** A future whose dependants run on {@code executor}, where they cannot hold up the network. */
    static <T> CompletableFuture<T> offLoop(CompletableFuture<T> future, Executor executor) {
        return future.whenCompleteAsync((result, error) -> {}, executor);
    }

    static <T> T await(CompletableFuture<T> future) {
        Loop.refuseToBlock();
        try {
            return future.get();
        } catch (InterruptedException e) {
            throw interrupted();
        } catch (ExecutionException e) {
            throw unwrap(e);
        }
    }

    static <T> T await(CompletableFuture<T> future, Duration patience, Supplier<TidelockException> late) {
        Loop.refuseToBlock();
        try {
            return future.get(TimeUnit.NANOSECONDS.convert(patience), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            throw interrupted();
        } catch (ExecutionException e) {
            throw unwrap(e);
        } catch (TimeoutException e) {
            throw late.get();
        }
    }

    static <T> T awaitUninterruptibly(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw unwrap(e);
        }
    }

    private static RuntimeException unwrap(Exception e) {
        Throwable cause = e.getCause() == null ? e : e.getCause();
        Throwables.throwIfUnchecked(cause);
        return new IllegalStateException(cause);
    }

    static TidelockException interrupted() {
        Thread.currentThread().interrupt();
        return new TidelockException(TidelockException.Code.CLOSED, "interrupted while waiting for the cluster");
    }
}
