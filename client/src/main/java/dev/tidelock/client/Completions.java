package dev.tidelock.client;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.Deque;
import java.util.Iterator;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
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
 * <p>A future is not told of a wait for a combination, as from {@code allOf}. So while answers queue behind handlers that
 * all wait for futures, it {@linkplain Waiters looks} for the first that the latest handler's wait depends on.
 * Any other handler, of this session or another, may just be waiting for that one to end.
 */
final class Completions {
    /** The threads that are running handlers, of any session. */
    private static final Set<Thread> IN_HANDLERS = ConcurrentHashMap.newKeySet();

    private static final long FIRST_LOOK_MILLIS = 2;
    private static final long RAREST_LOOK_MILLIS = 100;

    private final Executor inOrder = MoreExecutors.newSequentialExecutor(Futures.POOL);

    /** Those that have come and wait for their turn, in order. */
    private final Queue<Answer> due = new ConcurrentLinkedQueue<>();

    /** The threads that are running this session's handlers, in the order in which they began. */
    private final Deque<Thread> handlers = new ConcurrentLinkedDeque<>();

    private final AtomicBoolean watching = new AtomicBoolean();

    /** Learns what becomes of a future. */
    interface Fate {
        /** Someone else would complete it, as by a timeout. Returns false if the answer is on its way, and wins. */
        boolean abandon();

        /** It is cancelled, and will never get the answer. */
        void cancel();

        /** It is about to get the answer, which is null for an error. Returns what it gets. */
        @Nullable
        Outcome hear(@Nullable Outcome outcome);
    }

    /** The caller's side of {@code source}. */
    CompletableFuture<Outcome> of(CompletableFuture<Outcome> source, Fate fate) {
        Answer answer = new Answer(source, fate);
        var unused = source.whenComplete((outcome, error) -> {
            due.add(answer);
            inOrder.execute(this::tellNext);
            watch(FIRST_LOOK_MILLIS);
        });
        return answer;
    }

    /** Those that went out of turn leave calls with nothing to do. */
    private void tellNext() {
        Answer next;
        synchronized (this) {
            next = due.poll();
        }
        if (next != null) {
            next.tellNow();
        }
    }

    private void watch(long afterMillis) {
        if (!due.isEmpty() && !watching.getAndSet(true)) {
            CompletableFuture.delayedExecutor(afterMillis, TimeUnit.MILLISECONDS, Futures.POOL)
                    .execute(() -> look(afterMillis));
        }
    }

    private void look(long afterMillis) {
        Answer awaited = takeAwaited();
        watching.set(false);
        watch(awaited == null ? Math.min(2 * afterMillis, RAREST_LOOK_MILLIS) : FIRST_LOOK_MILLIS);
        while (awaited != null) {
            awaited.tellNow();
            awaited = takeAwaited();
        }
    }

    /** The caller counts as a handler from now on, so that those out of turn still run one at a time. */
    private synchronized @Nullable Answer takeAwaited() {
        Thread latest = handlers.peekLast();
        if (latest == null || !waitsForFuture(latest) || !handlers.stream().allMatch(Completions::waitsForFuture)) {
            return null;
        }
        Waiters waiters = new Waiters(latest::equals);
        for (Iterator<Answer> answers = due.iterator(); answers.hasNext(); ) {
            Answer answer = answers.next();
            if (waiters.anyWaitsFor(answer)) {
                if (!latest.equals(handlers.peekLast())) {
                    return null;
                }
                answers.remove();
                handlers.add(Thread.currentThread());
                return answer;
            }
        }
        return null;
    }

    private static boolean waitsForFuture(Thread thread) {
        return LockSupport.getBlocker(thread) instanceof CompletableFuture.AsynchronousCompletionTask;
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
            if (!isDone() && IN_HANDLERS.contains(Thread.currentThread())) {
                hurry();
            }
        }
    }

    private final class Answer extends Stage<Outcome> {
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
            // Within the decision, so that the next future is not completed first.
            boolean wins = decide(() -> {
                fate.cancel();
                return true;
            });
            return wins ? super.cancel(mayInterrupt) : isCancelled();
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
            Thread thread = Thread.currentThread();
            if (!handlers.contains(thread)) {
                handlers.add(thread);
            }
            IN_HANDLERS.add(thread);
            try {
                if (!decide(() -> true)) {
                    return;
                }
                Outcome heard = fate.hear(outcome);
                if (error == null) {
                    super.complete(heard);
                } else {
                    super.completeExceptionally(new CompletionException(error));
                }
            } finally {
                IN_HANDLERS.remove(thread);
                handlers.remove(thread);
            }
        }
    }
}
