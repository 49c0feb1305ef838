package dev.tidelock.net.environment;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The clocks and timers of this thread's {@link Environment}. */
public final class Time {
    /** For Guava's stopwatches and expiring caches. */
    public static final Ticker TICKER = new Ticker() {
        @Override
        public long read() {
            return nanos();
        }
    };

    /** A wait that an interrupt would end. */
    @FunctionalInterface
    private interface Interruptible {
        boolean await(Duration patience) throws InterruptedException;
    }

    private Time() {}

    /** A monotonic clock of any origin, as {@link System#nanoTime} is. */
    public static long nanos() {
        return Environment.current().nanos();
    }

    /** The clock of {@link dev.tidelock.net.Loop#nowNanos}, which is never negative. */
    public static long loopNanos() {
        return Environment.current().loopNanos();
    }

    /** The time of day, which may be wrong, and may jump. */
    public static long epochMillis() {
        return Environment.current().epochMillis();
    }

    public static void sleep(Duration duration) throws InterruptedException {
        Environment.current().sleep(duration);
    }

    /** Runs a task later, on {@link Threads#SHARED}. */
    public static void after(Duration delay, Runnable task) {
        Environment.current().after(delay, task);
    }

    /** As {@link CompletableFuture#completeOnTimeout}. */
    @CanIgnoreReturnValue
    public static <T extends @Nullable Object> CompletableFuture<T> completeOnTimeout(
            CompletableFuture<T> future, T value, Duration patience) {
        return unlessDone(future, patience, () -> future.complete(value));
    }

    /** The same for a future without a value. */
    @CanIgnoreReturnValue
    public static CompletableFuture<Void> completeOnTimeout(CompletableFuture<Void> future, Duration patience) {
        return unlessDone(future, patience, () -> future.complete(null));
    }

    /** As {@link CompletableFuture#orTimeout}. */
    @CanIgnoreReturnValue
    public static <T extends @Nullable Object> CompletableFuture<T> orTimeout(
            CompletableFuture<T> future, Duration patience) {
        return unlessDone(future, patience, () -> future.completeExceptionally(new TimeoutException()));
    }

    private static <T extends @Nullable Object> CompletableFuture<T> unlessDone(
            CompletableFuture<T> future, Duration patience, Runnable action) {
        if (!future.isDone()) {
            Environment.current().unlessDone(future, patience, action);
        }
        return future;
    }

    /** Whether the future ended, either way, in time. */
    public static boolean await(Future<?> future, Duration patience) throws InterruptedException {
        return Environment.current().await(new ForFuture(future), patience);
    }

    /** Whether the latch opened in time. */
    public static boolean await(CountDownLatch latch, Duration patience) throws InterruptedException {
        return Environment.current().await(new ForLatch(latch), patience);
    }

    /** Whether a permit was had in time. */
    public static boolean tryAcquire(Semaphore semaphore, Duration patience) throws InterruptedException {
        return Environment.current().await(new ForPermit(semaphore), patience);
    }

    public static boolean awaitUninterruptibly(CountDownLatch latch, Duration patience) {
        return uninterruptibly(left -> await(latch, left), patience);
    }

    public static boolean tryAcquireUninterruptibly(Semaphore semaphore, Duration patience) {
        return uninterruptibly(left -> tryAcquire(semaphore, left), patience);
    }

    public static void sleepUninterruptibly(Duration duration) {
        var _ = awaitUninterruptibly(new CountDownLatch(1), duration);
    }

    private static boolean uninterruptibly(Interruptible wait, Duration patience) {
        long beganNanos = nanos();
        boolean interrupted = false;
        try {
            while (true) {
                try {
                    return wait.await(patience.minusNanos(nanos() - beganNanos));
                } catch (InterruptedException e) {
                    interrupted = true;
                }
            }
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private record ForFuture(Future<?> future) implements Environment.Wait {
        @Override
        public boolean atMost(long nanos) throws InterruptedException {
            if (nanos <= 0) {
                return future.isDone();
            }
            try {
                future.get(nanos, TimeUnit.NANOSECONDS);
                return true;
            } catch (ExecutionException | CancellationException e) {
                return true;
            } catch (TimeoutException e) {
                return false;
            }
        }

        @Override
        public void forEver() throws InterruptedException {
            try {
                future.get();
            } catch (ExecutionException | CancellationException _) {
                // It has ended.
            }
        }
    }

    private record ForLatch(CountDownLatch latch) implements Environment.Wait {
        @Override
        public boolean atMost(long nanos) throws InterruptedException {
            return latch.await(nanos, TimeUnit.NANOSECONDS);
        }

        @Override
        public void forEver() throws InterruptedException {
            latch.await();
        }
    }

    private record ForPermit(Semaphore semaphore) implements Environment.Wait {
        @Override
        public boolean atMost(long nanos) throws InterruptedException {
            return semaphore.tryAcquire(nanos, TimeUnit.NANOSECONDS);
        }

        @Override
        public void forEver() throws InterruptedException {
            semaphore.acquire();
        }
    }
}
