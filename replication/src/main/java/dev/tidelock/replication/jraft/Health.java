package dev.tidelock.replication.jraft;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The first failure of a {@link Run}. From then on, the run neither votes nor acknowledges, because the
 * library carries on after some failed writes. An {@link IOException} calls for another run; anything else is a bug.
 */
final class Health {
    private final AtomicReference<Exception> failure = new AtomicReference<>();
    private final Semaphore alarm = new Semaphore(0);

    /** Work on the disk. */
    @FunctionalInterface
    interface DiskWork {
        void run() throws IOException;
    }

    void fail(Exception cause) {
        failure.compareAndSet(null, cause);
        wake();
    }

    /** Does the work unless the run has failed, and says whether it is done. */
    boolean attempt(DiskWork work) {
        try {
            if (!failed()) {
                work.run();
                return true;
            }
        } catch (IOException | RuntimeException e) {
            fail(e);
        }
        return false;
    }

    boolean failed() {
        return failure.get() != null;
    }

    @Nullable
    Exception failure() {
        return failure.get();
    }

    /** Ends the current or next {@link #sleep} of the run's own thread. */
    void wake() {
        alarm.release();
    }

    void sleep(long nanos) throws InterruptedException {
        if (alarm.tryAcquire(nanos, TimeUnit.NANOSECONDS)) {
            alarm.drainPermits();
        }
    }
}
