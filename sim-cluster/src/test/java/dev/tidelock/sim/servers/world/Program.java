package dev.tidelock.sim.servers.world;

import static dev.tidelock.sim.cluster.Clock.MILLISECOND;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import com.google.common.util.concurrent.Runnables;
import dev.tidelock.net.environment.Environment;
import dev.tidelock.net.environment.PerServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One run of a process. Its threads are virtual, and the seed says when each goes on. A stretch between two waits takes no time.
 * Once the process is killed, none of its threads ever runs again.
 */
public final class Program extends Environment {
    private static final long WAKING_NANOS = 50_000;
    private static final long LONGEST_DELAY_MILLIS = 2000;
    private static final int MOST_NAPS = 100_000;
    private static final int MOST_READINGS = 1_000_000;
    private static final Runnable AT_REST = Runnables.doNothing();
    private static final long SOME_EPOCH_MILLIS = 1_800_000_000_000L;

    private final World world;
    private final String name;
    private final RandomGenerator random;
    private final long originNanos;
    private final long skewMillis;
    private final Map<PerServer<?>, Object> values = new HashMap<>();
    private long pausedUntilNanos;
    private long diskStalledUntilNanos;
    private long lastReadNanos;
    private int readings;
    private int threadsMade;
    private boolean dead;

    Program(World world, String name) {
        this.world = world;
        this.name = name;
        random = world.random.split();
        originNanos = random.nextLong() / 4;
        skewMillis = random.nextLong(1000);
    }

    public void start(String thread, Runnable body) {
        virtualThreads(thread).newThread(body).start();
    }

    /** Asks at once, from any thread of the run, what needs no wait. */
    public <T> T look(Supplier<T> question) {
        List<T> answer = new ArrayList<>();
        enter(() -> answer.add(question.get()));
        return answer.getFirst();
    }

    boolean isDead() {
        return dead;
    }

    boolean isRunning() {
        return !dead && world.clock.nanos() >= pausedUntilNanos;
    }

    void kill() {
        dead = true;
    }

    public void pause(long nanos) {
        pausedUntilNanos = Math.max(pausedUntilNanos, world.clock.nanos() + nanos);
    }

    public void stallDisk(long nanos) {
        diskStalledUntilNanos = world.clock.nanos() + nanos;
    }

    /** Does something on the carrier after the delay, or when a pause ends, unless the process is dead by then. */
    void later(long delayNanos, Runnable action) {
        if (world.strayWake() != null) {
            return;
        }
        world.clock.at(LongMath.saturatedAdd(world.clock.nanos(), delayNanos), () -> {
            if (isRunning()) {
                action.run();
            } else if (!dead) {
                later(pausedUntilNanos - world.clock.nanos(), action);
            }
        });
    }

    private long delayNanos(long usualNanos) {
        boolean late = world.stormy && !equals(world.outside) && world.chance(world.mix.lateness);
        return late ? world.span(LONGEST_DELAY_MILLIS) : usualNanos;
    }

    private long diskNanos() {
        return Math.max(0, diskStalledUntilNanos - world.clock.nanos()) + delayNanos(world.span(world.mix.diskMillis));
    }

    /** A thread, and the scheduler's view of it. */
    final class Fibre implements Executor {
        private final Thread thread;

        /** Null while it runs. */
        private final AtomicReference<@Nullable Runnable> handedBack = new AtomicReference<>(AT_REST);

        private boolean due;
        private boolean goesOnAtOnce;
        private @Nullable Timeout timeout;

        Fibre(String job, Runnable body) {
            thread = Jdk.virtualThread(this, name + " " + job, ++threadsMade, () -> enter(body));
            thread.setUncaughtExceptionHandler((_, thrown) -> {
                if (!dead) {
                    world.fail(thrown);
                }
            });
        }

        @Override
        public void execute(Runnable stretch) {
            Thread waker = Thread.currentThread();
            Fibre running = world.running;
            if (handedBack.compareAndSet(null, stretch)) {
                return;
            }
            boolean inTurn = waker.equals(world.carrier) || (running != null && waker.equals(running.thread));
            if (!inTurn || world.strayWake() != null) {
                world.noteStrayWake(thread, stretch);
            } else if (goesOnAtOnce) {
                goesOnAtOnce = false;
                run(stretch);
            } else {
                due = true;
                later(delayNanos(world.random.nextLong(WAKING_NANOS)), () -> run(stretch));
            }
        }

        private void run(Runnable stretch) {
            due = false;
            world.running = this;
            for (Runnable next = stretch; next != null; next = awaitHandBack()) {
                handedBack.set(null);
                next.run();
            }
            world.running = null;
        }

        /** A thread that has only yielded, or has met another run at a library's monitor, goes on as if it had never stopped. */
        private @Nullable Runnable awaitHandBack() {
            for (int naps = 0; handedBack.get() == null && isAboutToGoOn(); naps++) {
                if (naps == MOST_NAPS) {
                    throw new AssertionError("a thread waits for a monitor whose holder waits inside it: "
                            + List.of(thread.getStackTrace()));
                }
                LockSupport.parkNanos(MILLISECOND / 10);
            }
            return handedBack.getAndSet(AT_REST);
        }

        private boolean isAboutToGoOn() {
            Thread.State state = thread.getState();
            return state == Thread.State.BLOCKED || state == Thread.State.RUNNABLE;
        }
    }

    /** Ends a wait by an interrupt. The thread goes on at once, so that no other interrupt can be taken for this one. */
    private final class Timeout {
        private final Fibre fibre;
        private boolean passed;

        Timeout(Fibre fibre) {
            this.fibre = fibre;
        }

        void pass() {
            if (!equals(fibre.timeout)) {
                return;
            }
            if (fibre.due) {
                later(MILLISECOND, this::pass);
            } else {
                passed = true;
                fibre.goesOnAtOnce = true;
                fibre.thread.interrupt();
            }
        }
    }

    /** A thread that spins until a deadline would never end here, since it takes no time. */
    @Override
    protected long nanos() {
        readings = lastReadNanos == world.clock.nanos() ? readings + 1 : 0;
        lastReadNanos = world.clock.nanos();
        if (readings >= MOST_READINGS) {
            var spin = new AssertionError("a thread spins on the clock");
            world.fail(spin);
            throw spin;
        }
        return originNanos + world.clock.nanos();
    }

    @Override
    protected long loopNanos() {
        return world.clock.nanos();
    }

    @Override
    protected long epochMillis() {
        return SOME_EPOCH_MILLIS + skewMillis + world.clock.nanos() / MILLISECOND;
    }

    @Override
    protected void sleep(Duration duration) throws InterruptedException {
        Thread thread = Thread.currentThread();
        boolean[] ended = {false};
        later(TimeUnit.NANOSECONDS.convert(duration), () -> {
            if (!ended[0]) {
                ended[0] = true;
                LockSupport.unpark(thread);
            }
        });
        while (!ended[0] && !thread.isInterrupted()) {
            LockSupport.park();
        }
        ended[0] = true;
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
    }

    @Override
    protected boolean await(Wait wait, Duration patience) throws InterruptedException {
        if (wait.atMost(0)) {
            return true;
        }
        Fibre fibre = requireNonNull(world.running);
        var timeout = new Timeout(fibre);
        fibre.timeout = timeout;
        later(TimeUnit.NANOSECONDS.convert(patience), timeout::pass);
        try {
            wait.forEver();
            return true;
        } catch (InterruptedException e) {
            if (timeout.passed) {
                return false;
            }
            throw e;
        } finally {
            fibre.timeout = null;
            if (timeout.passed) {
                var _ = Thread.interrupted();
            }
        }
    }

    @Override
    protected void after(Duration delay, Runnable task) {
        later(TimeUnit.NANOSECONDS.convert(delay), () -> start("timer", task));
    }

    @Override
    protected void unlessDone(CompletableFuture<?> future, Duration patience, Runnable action) {
        later(TimeUnit.NANOSECONDS.convert(patience), () -> {
            if (!future.isDone()) {
                start("timer", action);
            }
        });
    }

    @Override
    protected ThreadFactory virtualThreads(String job) {
        return body -> new Fibre(job, body).thread;
    }

    @Override
    protected ThreadFactory platformThreads(String job) {
        return virtualThreads(job);
    }

    @Override
    protected Executor pool(String job, int threads) {
        return new Pool(job, threads);
    }

    /** Each task begins as late as a disk would answer. */
    private final class Pool implements Executor {
        private final String job;
        private final Queue<Runnable> tasks = new ArrayDeque<>();
        private int idleThreads;

        Pool(String job, int threads) {
            this.job = job;
            idleThreads = threads;
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
            beginNext();
        }

        private void beginNext() {
            if (idleThreads > 0 && !tasks.isEmpty()) {
                idleThreads--;
                Runnable task = tasks.remove();
                later(
                        diskNanos(),
                        () -> start(job, () -> {
                            task.run();
                            idleThreads++;
                            beginNext();
                        }));
            }
        }
    }

    @Override
    protected Executor diskThreads() {
        return pool("disk", Integer.MAX_VALUE);
    }

    @Override
    protected Executor sharedThreads() {
        return task -> start("shared", task);
    }

    @Override
    protected RandomGenerator random() {
        return random;
    }

    @Override
    protected RandomGenerator secureRandom() {
        return random;
    }

    @Override
    @SuppressWarnings("unchecked") // Each value was made by its key.
    protected <T> T valueOf(PerServer<T> variable) {
        T value = (T) values.get(variable);
        if (value == null) {
            value = variable.make();
            values.put(variable, value);
        }
        return value;
    }

    @Override
    public long heapBytes() {
        return world.mix.heapBytes;
    }

    @Override
    public int cores() {
        return 2;
    }

    @Override
    public int machineCores() {
        return cores();
    }

    @Override
    public double machineLoad() {
        return -1;
    }

    @Override
    public long processNanos() {
        return 0;
    }

    @Override
    public long collectingMillis() {
        return 0;
    }

    @Override
    public OptionalLong compilingMillis() {
        return OptionalLong.empty();
    }

    @Override
    public Optional<Path> procFolder() {
        return Optional.empty();
    }
}
