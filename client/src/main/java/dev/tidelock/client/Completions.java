package dev.tidelock.client;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Completes a session's futures on the pool, one at a time and in order. A handler that waits for a later future would
 * wait for itself, so that future is completed out of turn.
 *
 * <p>A future is not told of a wait for a combination, as from {@code allOf}. So while answers queue behind handlers that
 * all wait for futures, it {@linkplain Waiters looks} for the first that the latest handler's wait depends on.
 * Any other handler, of this session or another, may just be waiting for that one to end. Its wait counts only if that one
 * waits for it in turn.
 */
final class Completions {
    /** The threads that are running handlers, of any session, and the answers whose handlers those are. */
    private static final Map<Thread, Answer> IN_HANDLERS = new ConcurrentHashMap<>();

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
            awaitHandlers();
            next = due.poll();
        }
        if (next != null) {
            next.tellNow();
        }
    }

    /** One that ran out of turn may outlast the one that waited for its answer. */
    private synchronized void awaitHandlers() {
        while (!handlers.isEmpty()) {
            try {
                wait();
            } catch (InterruptedException e) {
                // An earlier handler has left the flag set on this thread of the pool.
            }
        }
    }

    private void watch(long afterMillis) {
        if (!due.isEmpty() && !watching.getAndSet(true)) {
            after(afterMillis).execute(() -> look(afterMillis));
        }
    }

    private static Executor after(long millis) {
        return CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, Futures.POOL);
    }

    private void look(long afterMillis) {
        Answer awaited = takeAwaited();
        watching.set(false);
        watch(awaited == null ? Math.min(2 * afterMillis, RAREST_LOOK_MILLIS) : FIRST_LOOK_MILLIS);
        tellAwaited(awaited);
    }

    private void tellAwaited(@Nullable Answer first) {
        for (Answer awaited = first; awaited != null; awaited = takeAwaited()) {
            awaited.tellNow();
        }
    }

    /** As {@link #takeAwaited}, for a wait that is known. While a later handler runs, it is left to the search. */
    private synchronized boolean take(Answer answer, Thread waiter) {
        if (!waiter.equals(handlers.peekLast())) {
            // The search may have become rare by now.
            after(FIRST_LOOK_MILLIS).execute(() -> tellAwaited(takeAwaited()));
            return false;
        }
        due.remove(answer);
        handlers.add(Thread.currentThread());
        return true;
    }

    /** The caller counts as a handler from now on, so that those out of turn still run one at a time. */
    private synchronized @Nullable Answer takeAwaited() {
        Thread latest = handlers.peekLast();
        if (latest == null || !waitsForFuture(latest) || !handlers.stream().allMatch(Completions::waitsForFuture)) {
            return null;
        }
        Waiters waiters = new Waiters(latest, Completions::heldUpBy);
        for (Iterator<Answer> answers = due.iterator(); answers.hasNext(); ) {
            Answer answer = answers.next();
            if (waiters.waitsFor(answer)) {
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

    /**
     * The waits that the library knows of. A handler holds up the stages of its answer, and a session's latest holds up all
     * that the session has yet to complete.
     */
    private static Collection<?> heldUpBy(Object node) {
        if (node instanceof Stage<?> stage) {
            return stage.dependants();
        }
        Answer told = node instanceof Thread thread ? IN_HANDLERS.get(thread) : null;
        if (told == null) {
            return List.of();
        }
        return node.equals(told.session().handlers.peekLast()) ? told.session().unfinished() : told.dependants();
    }

    private List<Object> unfinished() {
        List<Object> futures = new ArrayList<>(due);
        handlers.stream()
                .map(IN_HANDLERS::get)
                .filter(Objects::nonNull)
                .forEach(told -> futures.addAll(told.dependants()));
        return futures;
    }

    private static boolean waitsForFuture(Thread thread) {
        return LockSupport.getBlocker(thread) instanceof CompletableFuture.AsynchronousCompletionTask;
    }

    private static boolean aHandlerWaitsForForeignFuture() {
        for (Map.Entry<Thread, Answer> handler : IN_HANDLERS.entrySet()) {
            if (waitsForFuture(handler.getKey()) && !handler.getValue().joinsStage) {
                return true;
            }
        }
        return false;
    }

    /** An answer, or a stage that depends on one. */
    private abstract static class Stage<T> extends UnsharedFuture<T> {
        /** The stages of an answer whose handlers have yet to end, and the threads of the handlers that join this one. */
        private final List<Object> dependants = new ArrayList<>(0);

        abstract Answer answer();

        @Override
        public <U> CompletableFuture<U> newIncompleteFuture() {
            Stage<U> stage = new Later<>(answer());
            answer().adopt(stage);
            return stage;
        }

        @Override
        public T join() {
            beginWait();
            try {
                return super.join();
            } finally {
                endWait();
            }
        }

        @Override
        public T get() throws InterruptedException, ExecutionException {
            beginWait();
            try {
                return super.get();
            } finally {
                endWait();
            }
        }

        @Override
        public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
            beginWait();
            try {
                return super.get(timeout, unit);
            } finally {
                endWait();
            }
        }

        private void beginWait() {
            Answer told = isDone() ? null : IN_HANDLERS.get(Thread.currentThread());
            if (told != null) {
                Thread thread = Thread.currentThread();
                told.joinsStage = true;
                change(all -> all.add(thread));
                if (told.session().equals(answer().session())) {
                    answer().hurry(thread, () -> dependants().contains(thread));
                }
            }
        }

        private void endWait() {
            Answer told = IN_HANDLERS.get(Thread.currentThread());
            if (told != null) {
                told.joinsStage = false;
                change(all -> all.remove(Thread.currentThread()));
            }
        }

        final List<Object> dependants() {
            synchronized (dependants) {
                return List.copyOf(dependants);
            }
        }

        final void change(Consumer<List<Object>> how) {
            synchronized (dependants) {
                how.accept(dependants);
            }
        }
    }

    private static final class Later<T> extends Stage<T> {
        private final Answer answer;

        Later(Answer answer) {
            this.answer = answer;
        }

        @Override
        Answer answer() {
            return answer;
        }
    }

    private final class Answer extends Stage<Outcome> {
        private final CompletableFuture<Outcome> source;
        private final Fate fate;
        private boolean decided;
        private volatile boolean handled;

        /** Whether its handler waits for one of the library's own futures. */
        private volatile boolean joinsStage;

        Answer(CompletableFuture<Outcome> source, Fate fate) {
            this.source = source;
            this.fate = fate;
        }

        @Override
        Answer answer() {
            return this;
        }

        Completions session() {
            return Completions.this;
        }

        void adopt(Stage<?> stage) {
            change(all -> {
                if (!handled) {
                    all.add(stage);
                }
            });
        }

        /** A wait may have timed out by the time that the answer comes. */
        void hurry(Thread waiter, BooleanSupplier stillAwaited) {
            if (!isDone()) {
                var unused = source.whenCompleteAsync(
                        (outcome, error) -> {
                            if (stillAwaited.getAsBoolean() && take(this, waiter)) {
                                tellAwaited(this);
                            }
                        },
                        Futures.POOL);
            }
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
            IN_HANDLERS.put(thread, this);
            try {
                if (!decide(() -> true)) {
                    return;
                }
                Outcome heard = fate.hear(outcome);
                if (getNumberOfDependents() > 0 && aHandlerWaitsForForeignFuture()) {
                    // That one may wait for a stage after a combination, which this thread is about to run.
                    List<Object> foreign = Waiters.after(this);
                    change(all -> all.addAll(foreign));
                }
                if (error == null) {
                    super.complete(heard);
                } else {
                    super.completeExceptionally(new CompletionException(error));
                }
            } finally {
                handled = true;
                change(List::clear);
                IN_HANDLERS.remove(thread);
                synchronized (Completions.this) {
                    handlers.remove(thread);
                    Completions.this.notifyAll();
                }
            }
        }
    }
}
