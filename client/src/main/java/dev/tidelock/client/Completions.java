package dev.tidelock.client;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import com.google.common.util.concurrent.MoreExecutors;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Completes a session's futures on the pool, one at a time and in order. A handler that waits for a later future would
 * wait for itself, so that future is completed out of turn.
 *
 * <p>A future is not told of a wait for a combination, as from {@code allOf}. So while answers queue, their handler's
 * thread is watched. If it waits for a future, those that it may have combined are completed.
 */
final class Completions {
    /** The answer whose handlers this thread is running, of any session. */
    private static final ThreadLocal<@Nullable Answer> HANDLED = new ThreadLocal<>();

    private static final Executor SOON = CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS, Futures.POOL);

    private final Executor inOrder = MoreExecutors.newSequentialExecutor(Futures.POOL);

    /** The first has its turn. */
    private final Queue<Answer> due = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean watching = new AtomicBoolean();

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
        var unused = source.whenComplete((outcome, error) -> {
            due.add(answer);
            inOrder.execute(this::tellNext);
            if (due.peek() != answer) {
                watch();
            }
        });
        return answer;
    }

    private void tellNext() {
        due.element().tellNow();
        due.remove();
    }

    private void watch() {
        if (!watching.getAndSet(true)) {
            SOON.execute(this::unblock);
        }
    }

    private void unblock() {
        watching.set(false);
        Answer first = due.peek();
        if (first != null) {
            if (first.handlerWaits()) {
                due.stream().filter(Answer::mayBeAwaited).forEach(Answer::hurry);
            }
            watch();
        }
    }

    /** An answer, or a stage that depends on one. */
    private static class Stage<T> extends CompletableFuture<T> {
        private final @Nullable Stage<?> parent;

        /** The stages that were made from this one, until the answer comes. */
        final Queue<Stage<?>> children = new ConcurrentLinkedQueue<>();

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
            Stage<?> root = parent == null ? this : parent;
            Stage<U> child = new Stage<>(root);
            if (!root.isDone()) {
                children.add(child);
            }
            return child;
        }

        /** Whether something depends on this or a later stage that was not made from it. */
        boolean isCombined() {
            return Iterables.any(
                    Traverser.<Stage<?>>forTree(stage -> stage.children).breadthFirst(this),
                    stage -> stage.getNumberOfDependents() > stage.children.size());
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
            if (!isDone() && HANDLED.get() != null) {
                hurry();
            }
        }
    }

    private static final class Answer extends Stage<Outcome> {
        private final CompletableFuture<Outcome> source;
        private final Fate fate;
        private boolean decided;

        /** The answer whose handler asked for this one, until this one has come. */
        private volatile @Nullable Answer cause = HANDLED.get();

        private volatile @Nullable Thread handler;

        Answer(CompletableFuture<Outcome> source, Fate fate) {
            super(null);
            this.source = source;
            this.fate = fate;
        }

        @Override
        void hurry() {
            var unused = source.whenCompleteAsync(this::tell, Futures.POOL);
        }

        boolean handlerWaits() {
            Thread thread = handler;
            return thread != null && LockSupport.getBlocker(thread) instanceof AsynchronousCompletionTask;
        }

        /** An answer with handlers of its own keeps its turn, unless a handler that still runs has asked for it. */
        boolean mayBeAwaited() {
            Answer asker = cause;
            return !isDone() && (children.isEmpty() || (asker != null && asker.handler != null)) && isCombined();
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

        void tellNow() {
            var unused = source.whenComplete(this::tell);
        }

        private void tell(@Nullable Outcome outcome, @Nullable Throwable error) {
            cause = null;
            children.clear();
            if (!decide(() -> true)) {
                return;
            }
            fate.hear(outcome);
            HANDLED.set(this);
            handler = Thread.currentThread();
            try {
                if (error == null) {
                    super.complete(outcome);
                } else {
                    super.completeExceptionally(new CompletionException(error));
                }
            } finally {
                handler = null;
                HANDLED.remove();
            }
        }
    }
}
