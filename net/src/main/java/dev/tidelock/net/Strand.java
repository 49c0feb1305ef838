package dev.tidelock.net;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/** See {@link Loop#strand}. */
final class Strand implements Executor {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinished = new AtomicInteger();
    private final Runnable batch = this::runBatch;
    private final Utilisation utilisation = new Utilisation();
    private final DoubleSupplier busyShare;
    private final LongSupplier workClock;
    private final Executor whenLight;
    private final Executor whenBusy;

    /** Each batch of tasks goes to one of the two executors, and the next only when it has ended. {@code workClock} times it, in nanoseconds. */
    Strand(Executor whenLight, Executor whenBusy, DoubleSupplier busyShare, LongSupplier workClock) {
        this.workClock = workClock;
        this.busyShare = busyShare;
        this.whenLight = whenLight;
        this.whenBusy = whenBusy;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (unfinished.getAndIncrement() == 0) {
            schedule();
        }
    }

    private void schedule() {
        (utilisation.share() > busyShare.getAsDouble() ? whenBusy : whenLight).execute(batch);
    }

    /** Runs the tasks that are waiting now. */
    private void runBatch() {
        long beganNanos = workClock.getAsLong();
        int count = unfinished.get();
        for (int left = count; left > 0; left--) {
            Bugs.contain(tasks.remove());
        }
        utilisation.add(workClock.getAsLong() - beganNanos);
        if (unfinished.addAndGet(-count) > 0) {
            schedule();
        }
    }
}
