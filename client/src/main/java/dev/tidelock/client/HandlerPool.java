package dev.tidelock.client;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs the tasks that complete futures, and so the application's handlers, which may block for good. No task waits for
 * another to end: while any is queued, a spare thread is on its way to the queue.
 *
 * <p>A cached pool alone does that too, but wakes or starts a thread for each of a response's thousands of answers.
 */
final class HandlerPool implements Executor {
    /** How long a task may keep the next one waiting. Quicker ones lose more to each other's locks than threads gain. */
    private static final long QUICK_NANOS = 100_000;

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
        callSpare(this::work);
    }

    private void callSpare(Runnable spare) {
        if (!spareIsComing.get() && !tasks.isEmpty() && !spareIsComing.getAndSet(true)) {
            try {
                threads.execute(spare);
            } catch (OutOfMemoryError noMoreThreads) {
                // The queue is left to the threads that there are, and the next task tries again.
                spareIsComing.set(false);
            }
        }
    }

    private void workOnceHeldUp() {
        Runnable before = null;
        for (Runnable next = tasks.peek(); next != null && !next.equals(before); next = tasks.peek()) {
            before = next;
            LockSupport.parkNanos(QUICK_NANOS);
        }
        work();
    }

    private void work() {
        spareIsComing.set(false);
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            callSpare(this::workOnceHeldUp);
            task.run();
            // One handler's interrupt must not reach the next.
            Thread.interrupted();
        }
    }
}
