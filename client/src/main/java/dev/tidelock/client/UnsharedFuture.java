package dev.tidelock.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A future whose handlers are run by the thread that completes it, and so are over when that call returns.
 *
 * <p>The JDK shares them out: a thread that has waited for a future, or has run one of its {@code Async} handlers, goes on to
 * run any that are left. Here such threads deal only with a relay, which has none.
 */
abstract class UnsharedFuture<T> extends CompletableFuture<T> {
    /** For the {@code Async} stages of other futures. They share it, so that those that have ended keep nothing here. */
    private volatile @Nullable CompletableFuture<T> foreignRelay;

    /** The JDK calls nothing else on the argument of a {@code thenCombineAsync}. All other callers need this very future. */
    @Override
    public CompletableFuture<T> toCompletableFuture() {
        if (!StackWalker.getInstance().walk(UnsharedFuture::attachesAsyncStage)) {
            return this;
        }
        if (isDone()) {
            // Handlers may be left, and the shared relay among them.
            return relay();
        }
        CompletableFuture<T> shared = foreignRelay;
        if (shared == null) {
            shared = relay();
            foreignRelay = shared;
        }
        return shared;
    }

    private static boolean attachesAsyncStage(Stream<StackWalker.StackFrame> frames) {
        return frames.skip(1)
                .takeWhile(frame -> frame.getClassName().equals(CompletableFuture.class.getName()))
                .anyMatch(frame -> frame.getMethodName().endsWith("Async"));
    }

    @Override
    public T join() {
        if (!isDone()) {
            end(new CompletableFuture<>()).join();
        }
        return super.join();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        await(Long.MAX_VALUE);
        return super.get();
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        await(unit.toNanos(timeout));
        if (!isDone()) {
            throw new TimeoutException();
        }
        return super.get();
    }

    private void await(long nanos) throws InterruptedException, ExecutionException {
        if (!isDone()) {
            CompletableFuture<Void> givenUp = new CompletableFuture<>();
            try {
                end(givenUp).get(nanos, TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                // The caller looks at this future itself.
            } finally {
                givenUp.complete(null);
            }
        }
    }

    /** Of all ways to attach a relay, only {@code anyOf} runs no handler if this future completes meanwhile. */
    private CompletableFuture<Boolean> end(CompletableFuture<Void> givenUp) {
        return anyOf(this, givenUp).handle((value, error) -> true);
    }

    /**
     * One for each handler, so that the completing thread also hands each to its executor. The JDK links it to this future,
     * and so completes a long chain without recursion.
     */
    private CompletableFuture<T> relay() {
        return relay(this);
    }

    private <R> CompletableFuture<R> relay(CompletableFuture<R> source) {
        CompletableFuture<Boolean> maker = new CompletableFuture<>() {
            @Override
            public <U> CompletableFuture<U> newIncompleteFuture() {
                return new Relay<>();
            }
        };
        maker.complete(true);
        return maker.thenCompose(made -> source);
    }

    /** One relay for both, since the one that loses may last long, and must keep nothing. */
    @SuppressWarnings("unchecked") // Its value is that of one of them.
    private <R> CompletableFuture<R> either(CompletionStage<? extends R> one, CompletionStage<? extends R> other) {
        return (CompletableFuture<R>) relay(anyOf(one.toCompletableFuture(), other.toCompletableFuture()));
    }

    /** Its stages are like this future's own. */
    private final class Relay<R> extends CompletableFuture<R> {
        @Override
        public <U> CompletableFuture<U> newIncompleteFuture() {
            return UnsharedFuture.this.newIncompleteFuture();
        }
    }

    /** The error that this future ended with, or null. A relay would wrap it. */
    private Throwable ownError() {
        return handle((value, error) -> error).join();
    }

    private static <U> CompletionStage<U> relayOf(CompletionStage<U> stage) {
        return stage instanceof UnsharedFuture<U> unshared ? unshared.relay() : stage;
    }

    @Override
    public <U> CompletableFuture<U> thenApplyAsync(Function<? super T, ? extends U> action) {
        return relay().thenApplyAsync(action);
    }

    @Override
    public <U> CompletableFuture<U> thenApplyAsync(Function<? super T, ? extends U> action, Executor executor) {
        return relay().thenApplyAsync(action, executor);
    }

    @Override
    public CompletableFuture<Void> thenAcceptAsync(Consumer<? super T> action) {
        return relay().thenAcceptAsync(action);
    }

    @Override
    public CompletableFuture<Void> thenAcceptAsync(Consumer<? super T> action, Executor executor) {
        return relay().thenAcceptAsync(action, executor);
    }

    @Override
    public CompletableFuture<Void> thenRunAsync(Runnable action) {
        return relay().thenRunAsync(action);
    }

    @Override
    public CompletableFuture<Void> thenRunAsync(Runnable action, Executor executor) {
        return relay().thenRunAsync(action, executor);
    }

    @Override
    public <U> CompletableFuture<U> thenComposeAsync(Function<? super T, ? extends CompletionStage<U>> action) {
        return relay().thenComposeAsync(action);
    }

    @Override
    public <U> CompletableFuture<U> thenComposeAsync(
            Function<? super T, ? extends CompletionStage<U>> action, Executor executor) {
        return relay().thenComposeAsync(action, executor);
    }

    @Override
    public CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> action) {
        return relay().whenCompleteAsync((value, error) -> action.accept(value, ownError()));
    }

    @Override
    public CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> action, Executor executor) {
        return relay().whenCompleteAsync((value, error) -> action.accept(value, ownError()), executor);
    }

    @Override
    public <U> CompletableFuture<U> handleAsync(BiFunction<? super T, Throwable, ? extends U> action) {
        return relay().handleAsync((value, error) -> action.apply(value, ownError()));
    }

    @Override
    public <U> CompletableFuture<U> handleAsync(
            BiFunction<? super T, Throwable, ? extends U> action, Executor executor) {
        return relay().handleAsync((value, error) -> action.apply(value, ownError()), executor);
    }

    @Override
    public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> action) {
        return relay().exceptionallyAsync(error -> action.apply(ownError()));
    }

    @Override
    public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> action, Executor executor) {
        return relay().exceptionallyAsync(error -> action.apply(ownError()), executor);
    }

    @Override
    public CompletableFuture<T> exceptionallyComposeAsync(Function<Throwable, ? extends CompletionStage<T>> action) {
        return relay().exceptionallyComposeAsync(error -> action.apply(ownError()));
    }

    @Override
    public CompletableFuture<T> exceptionallyComposeAsync(
            Function<Throwable, ? extends CompletionStage<T>> action, Executor executor) {
        return relay().exceptionallyComposeAsync(error -> action.apply(ownError()), executor);
    }

    @Override
    public <U, V> CompletableFuture<V> thenCombineAsync(
            CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> action) {
        return relay().thenCombineAsync(relayOf(other), action);
    }

    @Override
    public <U, V> CompletableFuture<V> thenCombineAsync(
            CompletionStage<? extends U> other,
            BiFunction<? super T, ? super U, ? extends V> action,
            Executor executor) {
        return relay().thenCombineAsync(relayOf(other), action, executor);
    }

    @Override
    public <U> CompletableFuture<Void> thenAcceptBothAsync(
            CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action) {
        return relay().thenAcceptBothAsync(relayOf(other), action);
    }

    @Override
    public <U> CompletableFuture<Void> thenAcceptBothAsync(
            CompletionStage<? extends U> other, BiConsumer<? super T, ? super U> action, Executor executor) {
        return relay().thenAcceptBothAsync(relayOf(other), action, executor);
    }

    @Override
    public CompletableFuture<Void> runAfterBothAsync(CompletionStage<?> other, Runnable action) {
        return relay().runAfterBothAsync(relayOf(other), action);
    }

    @Override
    public CompletableFuture<Void> runAfterBothAsync(CompletionStage<?> other, Runnable action, Executor executor) {
        return relay().runAfterBothAsync(relayOf(other), action, executor);
    }

    @Override
    public <U> CompletableFuture<U> applyToEitherAsync(
            CompletionStage<? extends T> other, Function<? super T, U> action) {
        return either(this, other).thenApplyAsync(action);
    }

    @Override
    public <U> CompletableFuture<U> applyToEitherAsync(
            CompletionStage<? extends T> other, Function<? super T, U> action, Executor executor) {
        return either(this, other).thenApplyAsync(action, executor);
    }

    @Override
    public CompletableFuture<Void> acceptEitherAsync(CompletionStage<? extends T> other, Consumer<? super T> action) {
        return either(this, other).thenAcceptAsync(action);
    }

    @Override
    public CompletableFuture<Void> acceptEitherAsync(
            CompletionStage<? extends T> other, Consumer<? super T> action, Executor executor) {
        return either(this, other).thenAcceptAsync(action, executor);
    }

    @Override
    public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable action) {
        return either(this, other).thenRunAsync(action);
    }

    @Override
    public CompletableFuture<Void> runAfterEitherAsync(CompletionStage<?> other, Runnable action, Executor executor) {
        return either(this, other).thenRunAsync(action, executor);
    }
}
