package dev.tidelock.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.DefaultPromise;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import io.netty.util.internal.PlatformDependent;
import io.netty.util.internal.ThreadExecutorMap;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The real {@link Loop}, which is also a Netty event loop. Netty's own cannot change threads, as a {@link Driver} needs. */
public final class ServerLoop extends AbstractScheduledEventExecutor implements IoEventLoop, Loop {
    /** Strands with more work than this leave the rest until the loop has flushed and read again. */
    static final long STRANDS_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final int TASKS_AT_A_TIME = 4096;

    /** With no more than this, waking another thread costs more than it gives. See journal/one-loop.md. */
    private static final int FEW_CORES = 2;

    /** A strand that works for more of the time than this would keep the loop's sockets and other strands waiting. */
    private static final double BUSY_SHARE = 0.1;

    /** On two cores, only a strand that works this much repays the waking. See journal/cheap-gains.md. */
    private static final double HEAVY_SHARE = 0.3;

    /** Past this much of a core, all that is on the loop queues, and a strand that is merely busy repays the waking too. */
    private static final double CROWDED_SHARE = 0.6;

    private final int cores;
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Utilisation utilisation = new Utilisation();
    private final ThreadFactory strandThreads = new DefaultThreadFactory("strand", true);

    private final Queue<Runnable> tasks = PlatformDependent.newMpscQueue();
    private final Queue<Runnable> readyStrands = PlatformDependent.newMpscQueue();
    private final Queue<Runnable> atEndOfCycle = new ArrayDeque<>();
    private final Driver driver = new Driver("loop", this::drive);
    private final Alarms alarms = new Alarms(this::reconsiderSleep);
    private final IoHandler io = Sockets.handlers().newHandler(this);
    private final Sleep sleep = new Sleep();
    private final Promise<Boolean> termination = new DefaultPromise<>(GlobalEventExecutor.INSTANCE);
    private final WakingClock clock = new WakingClock(this::nowNanos);
    private final Alarm ticks = alarms.add(this::tick);
    private volatile boolean stopping;
    private boolean initialised;

    private final class Sleep implements IoHandlerContext {
        @Override
        public boolean canBlock() {
            return tasks.isEmpty() && readyStrands.isEmpty() && atEndOfCycle.isEmpty() && !stopping;
        }

        @Override
        public long delayNanos(long unused) {
            return Math.clamp(dueNanos() - nowNanos(), 0, TimeUnit.DAYS.toNanos(1));
        }

        @Override
        public long deadlineNanos() {
            long due = dueNanos();
            return due == NEVER ? -1 : Math.max(0, due);
        }

        private long dueNanos() {
            long scheduled = nextScheduledTaskDeadlineNanos();
            return Math.min(alarms.nextNanos(), scheduled < 0 ? NEVER : scheduled);
        }
    }

    private ServerLoop(int cores) {
        this.cores = cores;
    }

    public static ServerLoop start() {
        return start(Runtime.getRuntime().availableProcessors());
    }

    static ServerLoop start(int cores) {
        var loop = new ServerLoop(cores);
        loop.execute(loop::tick);
        loop.driver.start();
        return loop;
    }

    public WakingClock wakingClock() {
        return clock;
    }

    private void tick() {
        try {
            clock.tick();
        } finally {
            ticks.set(clock.nextTickNanos());
        }
    }

    private void drive() {
        // Netty's allocators keep their caches only for the threads of event loops.
        var _ = ThreadExecutorMap.setCurrentExecutor(this);
        if (!initialised) {
            initialised = true;
            io.initialize();
        }
        long cpuNanos = threads.getCurrentThreadCpuTime();
        while (!stopping) {
            io.run(sleep);
            if (!hasSpareCores()) {
                long beforeNanos = cpuNanos;
                cpuNanos = threads.getCurrentThreadCpuTime();
                utilisation.add(cpuNanos - beforeNanos);
            }
            fetchFromScheduledTaskQueue(tasks);
            alarms.ring(nowNanos(), tasks::add);
            runWaitingTasks();
            // Before the strands, so that a follower's disk and its replies do not wait for this server's engine.
            flush();
            if (!runStrands()) {
                return;
            }
            // Before what the strands' tasks have set off, which is mostly many small writes to clients.
            flush();
            runTasks();
            flush();
        }
        finish();
    }

    /** Returns whether this thread still has the loop. */
    private boolean runStrands() {
        long untilNanos = nowNanos() + STRANDS_NANOS;
        for (Runnable strand; nowNanos() < untilNanos && (strand = readyStrands.poll()) != null; ) {
            if (!driver.lend(strand)) {
                return false;
            }
            runWaitingTasks();
        }
        return true;
    }

    private void flush() {
        for (int left = atEndOfCycle.size(); left > 0; left--) {
            Bugs.contain(atEndOfCycle.remove());
        }
    }

    /** Leaves the tasks that these submit. */
    private void runWaitingTasks() {
        runTasks(Math.min(tasks.size(), TASKS_AT_A_TIME));
    }

    private void runTasks() {
        runTasks(TASKS_AT_A_TIME);
    }

    private void runTasks(int most) {
        Runnable task;
        for (int left = most; left > 0 && (task = tasks.poll()) != null; left--) {
            Bugs.contain(task);
        }
    }

    private void finish() {
        runTasks();
        io.prepareToDestroy();
        runTasks();
        cancelScheduledTasks();
        io.destroy();
        driver.stop();
        termination.setSuccess(true);
    }

    @Override
    public long nowNanos() {
        return ticker().nanoTime();
    }

    @Override
    public void execute(Runnable task) {
        if (isTerminated()) {
            throw new RejectedExecutionException("the server has stopped");
        }
        tasks.add(task);
        wake();
    }

    @Override
    public void atEndOfCycle(Runnable task) {
        atEndOfCycle.add(task);
    }

    @Override
    public Alarm alarm(Runnable action) {
        return alarms.add(action);
    }

    @Override
    public Executor strand() {
        Executor inCycle = batch -> {
            readyStrands.add(batch);
            wake();
        };
        if (hasSpareCores()) {
            return new Strand(inCycle, ownThread(), () -> BUSY_SHARE, System::nanoTime);
        }
        // Waiting for a core is not work that a second thread could take over.
        return new Strand(
                inCycle,
                cores > 1 ? ownThread() : inCycle,
                () -> utilisation.share() > CROWDED_SHARE ? BUSY_SHARE : HEAVY_SHARE,
                threads::getCurrentThreadCpuTime);
    }

    /** The thread ends when it has no work, so nobody need close it. */
    private Executor ownThread() {
        return new ThreadPoolExecutor(0, 1, 1, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), strandThreads);
    }

    /** Whether work that keeps a thread busy is better done beside the loop. */
    public boolean hasSpareCores() {
        return cores > FEW_CORES;
    }

    private void reconsiderSleep() {
        if (!driver.isHeldByCaller()) {
            tasks.add(() -> {});
            wake();
        }
    }

    private void wake() {
        if (!driver.isHeldByCaller() && !isTerminated()) {
            io.wakeup();
        }
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return driver.isDriving(thread);
    }

    @Override
    public ServerLoop next() {
        return this;
    }

    @Override
    public IoEventLoopGroup parent() {
        return this;
    }

    @Override
    public Future<IoRegistration> register(IoHandle handle) {
        Promise<IoRegistration> registered = newPromise();
        Runnable register = () -> {
            try {
                registered.setSuccess(io.register(handle));
            } catch (Exception e) {
                registered.setFailure(e);
            }
        };
        if (inEventLoop()) {
            register.run();
        } else {
            execute(register);
        }
        return registered;
    }

    @Override
    @SuppressWarnings("deprecation")
    public ChannelFuture register(Channel channel) {
        return register(new DefaultChannelPromise(channel, this));
    }

    @Override
    @SuppressWarnings("deprecation")
    public ChannelFuture register(ChannelPromise promise) {
        return register(promise.channel(), promise);
    }

    @Override
    @SuppressWarnings("deprecation")
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
        channel.unsafe().register(this, promise);
        return promise;
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return io.isCompatible(type);
    }

    @Override
    public boolean isIoType(Class<? extends IoHandler> type) {
        return io.getClass().equals(type);
    }

    /** Closes the sockets and ends the thread. Strands run no more, so stop their users first. */
    @Override
    public void close() {
        shutdownGracefully().awaitUninterruptibly();
    }

    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        stopping = true;
        wake();
        return termination;
    }

    @Override
    @SuppressWarnings("deprecation")
    public void shutdown() {
        var _ = shutdownGracefully();
    }

    @Override
    public Future<?> terminationFuture() {
        return termination;
    }

    @Override
    public boolean isShuttingDown() {
        return stopping;
    }

    @Override
    public boolean isShutdown() {
        return isTerminated();
    }

    @Override
    public boolean isTerminated() {
        return termination.isDone();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
        return termination.await(timeout, unit);
    }
}
