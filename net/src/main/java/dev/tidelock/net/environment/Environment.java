package dev.tidelock.net.environment;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.random.RandomGenerator;

/**
 * All that a server takes from its process and machine, but for sockets and files, so that a simulation can stand in for it. A thread
 * belongs to one environment, and so do the threads that it starts. {@link Time}, {@link Threads} and {@link Chance} are the
 * short ways to it, and say what each method does.
 */
public abstract class Environment {
    @SuppressWarnings("ClassInitializationDeadlock") // Nothing else names RealEnvironment.
    private static final Environment REAL = new RealEnvironment();

    private static final ScopedValue<Environment> OF_THREAD = ScopedValue.newInstance();

    /** It spares a real server the look-up. A thread that must see it set has set it. */
    private static boolean anyEntered;

    /** A wait that can be had with a limit of time, or without. */
    public interface Wait {
        boolean atMost(long nanos) throws InterruptedException;

        void forEver() throws InterruptedException;
    }

    public static Environment current() {
        return anyEntered ? OF_THREAD.orElse(REAL) : REAL;
    }

    /** Runs a thread's body in this environment. */
    protected final void enter(Runnable body) {
        anyEntered = true;
        ScopedValue.where(OF_THREAD, this).run(body);
    }

    protected abstract long nanos();

    protected abstract long loopNanos();

    protected abstract long epochMillis();

    protected abstract void sleep(Duration duration) throws InterruptedException;

    protected abstract boolean await(Wait wait, Duration patience) throws InterruptedException;

    protected abstract void after(Duration delay, Runnable task);

    /** Runs a brief action unless the future has ended by then. */
    protected abstract void unlessDone(CompletableFuture<?> future, Duration patience, Runnable action);

    protected abstract ThreadFactory virtualThreads(String name);

    protected abstract ThreadFactory platformThreads(String name);

    protected abstract Executor pool(String name, int threads);

    protected abstract Executor diskThreads();

    protected abstract Executor sharedThreads();

    protected abstract RandomGenerator random();

    protected abstract RandomGenerator secureRandom();

    /** See {@link PerServer}. */
    protected abstract <T> T valueOf(PerServer<T> variable);

    public abstract long heapBytes();

    /** The cores that this server is meant to use. */
    public abstract int cores();

    /** More than {@link #cores} on a machine that servers share. */
    public abstract int machineCores();

    /** For what share of the time the machine's cores have lately been busy. Negative if that is not known. */
    public abstract double machineLoad();

    /** The processor time that this process has had. */
    public abstract long processNanos();

    /** The time that the collector has stopped this process for. */
    public abstract long collectingMillis();

    /** The time that has gone into compiling, if there is a compiler. */
    public abstract OptionalLong compilingMillis();

    /** Where the kernel may show its counters. */
    public abstract Optional<Path> procFolder();
}
