package dev.tidelock.net.environment;

import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/**
 * Starts threads in this thread's {@link Environment}. None of them keeps the process alive. A thread must not wait inside {@code
 * synchronized}, where a simulation cannot choose who goes on next: use a {@code ReentrantLock} there.
 */
public final class Threads {
    /** For brief work, such as a future's next stage. */
    public static final Executor SHARED =
            task -> Environment.current().sharedThreads().execute(task);

    /** Gives each task a virtual thread. */
    public static final Executor VIRTUAL = task -> startVirtual("", task);

    private Threads() {}

    public static ThreadFactory virtual(String name) {
        return Environment.current().virtualThreads(name);
    }

    /** For work that may wait for a disk, since a virtual thread would hold its carrier for as long as that hangs. */
    public static ThreadFactory platform(String name) {
        return Environment.current().platformThreads(name);
    }

    public static void startVirtual(String name, Runnable body) {
        virtual(name).newThread(body).start();
    }

    public static void startPlatform(String name, Runnable body) {
        platform(name).newThread(body).start();
    }

    /** At most so many platform threads. It has none while it is idle, so it need not be closed. */
    public static Executor pool(String name, int threads) {
        return Environment.current().pool(name, threads);
    }

    /** As many platform threads as have lately been busy at once. */
    public static Executor forDisks() {
        return Environment.current().diskThreads();
    }
}
