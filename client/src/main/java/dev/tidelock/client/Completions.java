package dev.tidelock.client;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Completes a session's futures on the pool, one at a time and in order. A handler that waits for a later future would
 * wait for itself, so that future is completed out of turn.
 */
final class Completions {
    /** Whether this thread is running a handler, of any session. */
    private static final ThreadLocal<Boolean> IN_HANDLER = ThreadLocal.withInitial(() -> false);

    private final Executor inOrder = MoreExecutors.newSequentialExecutor(Futures.POOL);

    /** Learns what becomes of a future. */
    interface Fate {
        /** Someone else would complete it, as by a timeout. Returns false if the answer is on its way, and wins. */
        boolean abandon();

        /** It is cancelled, and will never get the answer. */
        void cancel();

        /** It is about to get the answer, which is null for an error. */
        default void hear(@Nullable Outcome outcome) {}
    }

    /** The caller's side of {@code source}. */
    CompletableFuture<Outcome> of(CompletableFuture<Outcome> source, Fate fate) {
        Answer answer = new Answer(source, fate);
        var unused = source.whenCompleteAsync(answer::tell, inOrder);
        return answer;
    }

    /** An answer, or a stage that depends on one. */
    private static class Stage<T> extends CompletableFuture<T> {
        private final @Nullable Stage<?> parent;

        Stage(@Nullable Stage<?> parent) {
            this.parent = parent;
        }

        void hurry() {
            if (parent != null) {
                parent.hurry();
            }
        }

        @Override
        public <U> CompletableFuture<U> newIncompleteFuture() {
            return new Stage<>(parent == null ? this : parent);
        }

        @Override
        public T join() {
            beforeWaiting();
            return super.join();
        }

        @Override
        public T get() throws InterruptedException, ExecutionException {
            beforeWaiting();
            return super.get();
        }

        @Override
        public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
            beforeWaiting();
            return super.get(timeout, unit);
        }

        private void beforeWaiting() {
            if (!isDone() && IN_HANDLER.get()) {
                hurry();
            }
        }
    }

    private static final class Answer extends Stage<Outcome> {
        private final CompletableFuture<Outcome> source;
        private final Fate fate;
        private boolean decided;

        Answer(CompletableFuture<Outcome> source, Fate fate) {
            super(null);
            this.source = source;
            this.fate = fate;
        }

        @Override
        void hurry() {
            var unused = source.whenCompleteAsync(this::tell, Futures.POOL);
        }

        @Override
        public boolean cancel(boolean mayInterrupt) {
            if (!decide(() -> true)) {
                return isCancelled();
            }
            fate.cancel();
            return super.cancel(mayInterrupt);
        }

        @Override
        public boolean complete(Outcome other) {
            return decide(fate::abandon) && super.complete(other);
        }

        @Override
        public boolean completeExceptionally(Throwable other) {
            return decide(fate::abandon) && super.completeExceptionally(other);
        }

        /** Only one of those who would complete the future may. */
        private synchronized boolean decide(BooleanSupplier wins) {
            if (decided) {
                return false;
            }
            decided = wins.getAsBoolean();
            return decided;
        }

        void tell(@Nullable Outcome outcome, @Nullable Throwable error) {
            if (!decide(() -> true)) {
                return;
            }
            fate.hear(outcome);
            IN_HANDLER.set(true);
            try {
                if (error == null) {
                    super.complete(outcome);
                } else {
                    super.completeExceptionally(new CompletionException(error));
                }
            } finally {
                IN_HANDLER.set(false);
            }
        }
    }
}
