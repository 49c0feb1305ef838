package dev.tidelock.net;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Decides which thread drives a loop. The one that does may lend itself to other work. If it stays away, a standby takes
 * the loop over, so that heartbeats and sockets never wait long for that work.
 */
final class Driver {
    /** A loan that lasts from one look to the next is too long. */
    static final long LOOK_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Runnable drive;
    private final ExecutorService threads;

    /** Counts the beginnings and ends of loans, and so is odd during one. */
    private final AtomicLong loans = new AtomicLong();

    private volatile @Nullable Thread current;
    private volatile @Nullable Thread restingStandby;

    /** {@code drive} returns when the loop has ended, or as soon as {@link #lend} says that it is another's. */
    Driver(String name, Runnable drive) {
        this.drive = drive;
        threads = Executors.newCachedThreadPool(new DefaultThreadFactory(name, true));
    }

    void start() {
        threads.execute(this::takeOver);
    }

    void stop() {
        threads.shutdown();
        LockSupport.unpark(restingStandby);
    }

    /** Whether the thread drives the loop, and is not lent out. */
    boolean isDriving(Thread thread) {
        return thread.equals(current) && loans.get() % 2 == 0 && thread.equals(current);
    }

    /** Whether the loop is sure to look for work before it next sleeps, since the calling thread has it. */
    boolean isHeldByCaller() {
        return Thread.currentThread().equals(current);
    }

    /** Does the work on the driving thread, and returns whether that still has the loop. */
    boolean lend(Runnable work) {
        long loan = loans.incrementAndGet();
        Thread resting = restingStandby;
        if (resting != null) {
            restingStandby = null;
            LockSupport.unpark(resting);
        }
        work.run();
        synchronized (this) {
            return loans.compareAndSet(loan, loan + 1);
        }
    }

    private void takeOver() {
        current = Thread.currentThread();
        threads.execute(this::standBy);
        drive.run();
    }

    private void standBy() {
        for (long seen = -1; !threads.isShutdown(); ) {
            long now = loans.get();
            if (now != seen) {
                seen = now;
                pause();
            } else if (now % 2 == 0) {
                rest(now);
            } else if (recall(now)) {
                takeOver();
                return;
            }
        }
    }

    private static void pause() {
        long untilNanos = System.nanoTime() + LOOK_EVERY_NANOS;
        for (long left = LOOK_EVERY_NANOS; left > 0; left = untilNanos - System.nanoTime()) {
            LockSupport.parkNanos(left);
        }
    }

    /** Until the next loan. */
    private void rest(long seen) {
        restingStandby = Thread.currentThread();
        if (loans.get() == seen && !threads.isShutdown()) {
            LockSupport.park();
        }
    }

    /** The lent thread must stop being the current one before the loan ends, or it would pass for the driver. */
    private synchronized boolean recall(long loan) {
        if (loans.get() != loan) {
            return false;
        }
        current = null;
        loans.incrementAndGet();
        return true;
    }
}
