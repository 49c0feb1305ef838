package dev.tidelock.sim.servers.world;

import io.netty.util.concurrent.AbstractEventExecutor;
import io.netty.util.concurrent.DefaultPromise;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.Delayed;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A thread that runs tasks in their order: a server's loop, a strand, or a thread for clients. It ends only with its process. */
final class Lane extends AbstractEventExecutor {
    private final Program program;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Thread thread;

    Lane(Program program, String job) {
        this.program = program;
        thread = program.virtualThreads(job).newThread(this::work);
        thread.start();
    }

    private void work() {
        while (true) {
            for (Runnable task; (task = tasks.poll()) != null; ) {
                task.run();
            }
            LockSupport.park();
        }
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (!inEventLoop()) {
            LockSupport.unpark(thread);
        }
    }

    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
        return schedule(Executors.callable(task), delay, unit);
    }

    @Override
    public <V> ScheduledFuture<V> schedule(Callable<V> task, long delay, TimeUnit unit) {
        var timer = new Timer<V>(program.loopNanos() + unit.toNanos(delay));
        program.later(
                unit.toNanos(delay),
                () -> execute(() -> {
                    if (timer.setUncancellable()) {
                        try {
                            var _ = timer.trySuccess(task.call());
                        } catch (Exception e) {
                            throw new IllegalStateException(e);
                        }
                    }
                }));
        return timer;
    }

    private final class Timer<V> extends DefaultPromise<V> implements ScheduledFuture<V> {
        private final long dueNanos;

        Timer(long dueNanos) {
            super(Lane.this);
            this.dueNanos = dueNanos;
        }

        @Override
        public long getDelay(TimeUnit unit) {
            return unit.convert(dueNanos - program.loopNanos(), TimeUnit.NANOSECONDS);
        }

        @Override
        public int compareTo(Delayed other) {
            return Long.compare(getDelay(TimeUnit.NANOSECONDS), other.getDelay(TimeUnit.NANOSECONDS));
        }
    }

    @Override
    public boolean inEventLoop(Thread other) {
        return thread.equals(other);
    }

    @Override
    public boolean isShuttingDown() {
        return program.isDead();
    }

    @Override
    public boolean isShutdown() {
        return program.isDead();
    }

    @Override
    public boolean isTerminated() {
        return program.isDead();
    }

    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Future<?> terminationFuture() {
        throw new UnsupportedOperationException();
    }

    @Override
    @SuppressWarnings("deprecation") // It is abstract.
    public void shutdown() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        throw new UnsupportedOperationException();
    }
}
