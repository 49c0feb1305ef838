package dev.tidelock.client;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs the tasks that complete futures, and so the application's handlers, which may block for good. No task waits for
 * another to end: while any is queued, a spare thread is on its way to the queue.
 *
 * <p>A cached pool alone does that too, but wakes or starts a thread for each of a response's thousands of answers.
 */
final class HandlerPool implements Executor {
    private final Executor threads;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean spareIsComing = new AtomicBoolean();

    /** {@code threads} must give each of its own tasks a thread at once. */
    HandlerPool(Executor threads) {
        this.threads = threads;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        callSpare();
    }

    private void callSpare() {
        if (!spareIsComing.get() && !tasks.isEmpty() && !spareIsComing.getAndSet(true)) {
            try {
                threads.execute(this::work);
            } catch (OutOfMemoryError noMoreThreads) {
                // The queue is left to the threads that there are, and the next task tries again.
                spareIsComing.set(false);
            }
        }
    }

    private void work() {
        spareIsComing.set(false);
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            callSpare();
            task.run();
            // One handler's interrupt must not reach the next.
            Thread.interrupted();
        }
    }
}
