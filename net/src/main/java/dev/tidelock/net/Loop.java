package dev.tidelock.net;

import java.util.concurrent.Executor;

/**
 * The thread that owns a server's sockets and its copies' Raft state. Each cycle reads the sockets, runs tasks and
 * alarms, and then the strands. It flushes after each stage. Any thread may call these methods.
 */
public interface Loop extends Executor {
    long NEVER = Long.MAX_VALUE;

    /** A monotonic clock that is never negative. */
    long nowNanos();

    /** Runs a task on the loop, in the order of submission. It must be brief. */
    @Override
    void execute(Runnable task);

    /** From the loop only: runs a task when the work of the present stage of the cycle is done. */
    void atEndOfCycle(Runnable task);

    /** An alarm that is not set. Its action runs on the loop. Each cycle looks at every alarm, so keep them few. */
    Alarm alarm(Runnable action);

    /**
     * A sequence of tasks that may take long, or block. They normally run within the cycle, which wakes no thread. But
     * the loop goes on without a task that overstays, and with cores to spare a busy strand gets a thread of its own.
     * So a task must touch nothing that belongs to the loop.
     */
    Executor strand();

    /** One time at which to act. */
    interface Alarm extends AutoCloseable {
        /** Replaces the time. After it has rung, it is {@link #NEVER}. */
        void set(long atNanos);

        @Override
        void close();
    }
}
