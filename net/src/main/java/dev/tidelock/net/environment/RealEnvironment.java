package dev.tidelock.net.environment;

import com.google.common.base.Suppliers;
import com.sun.management.OperatingSystemMXBean;
import dev.tidelock.net.StallLog;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Ticker;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** This process and its machine. */
final class RealEnvironment extends Environment {
    private final Executor diskThreads = Executors.newCachedThreadPool(new DefaultThreadFactory("disk", true));
    private final Supplier<SecureRandom> secureRandom = Suppliers.memoize(SecureRandom::new);

    @Override
    protected long nanos() {
        return System.nanoTime();
    }

    @Override
    protected long loopNanos() {
        return Ticker.systemTicker().nanoTime();
    }

    @Override
    protected long epochMillis() {
        return System.currentTimeMillis();
    }

    @Override
    protected void sleep(Duration duration) throws InterruptedException {
        Thread.sleep(duration);
    }

    @Override
    protected boolean await(Wait wait, Duration patience) throws InterruptedException {
        return wait.atMost(TimeUnit.NANOSECONDS.convert(patience));
    }

    @Override
    protected void after(Duration delay, Runnable task) {
        CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS).execute(task);
    }

    /** The JDK's one timer thread runs the action, as it does its own timeouts, so a busy pool cannot delay it. */
    @Override
    protected void unlessDone(CompletableFuture<?> future, Duration patience, Runnable action) {
        var timer = new CompletableFuture<Boolean>().completeOnTimeout(true, patience.toNanos(), TimeUnit.NANOSECONDS);
        var _ = timer.thenAccept(late -> {
            if (late) {
                action.run();
            }
        });
        Future<?> _ = future.handle((_, _) -> timer.complete(false));
    }

    @Override
    protected ThreadFactory virtualThreads(String name) {
        return Thread.ofVirtual().name(name).factory();
    }

    @Override
    protected ThreadFactory platformThreads(String name) {
        return Thread.ofPlatform().name(name).daemon().factory();
    }

    @Override
    protected Executor pool(String name, int threads) {
        var pool = new ThreadPoolExecutor(
                threads,
                threads,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(name + "-", 1).daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    @Override
    protected Executor diskThreads() {
        return diskThreads;
    }

    @Override
    protected Executor sharedThreads() {
        return ForkJoinPool.commonPool();
    }

    @Override
    protected RandomGenerator random() {
        return ThreadLocalRandom.current();
    }

    @Override
    protected RandomGenerator secureRandom() {
        return secureRandom.get();
    }

    @Override
    protected <T> T valueOf(PerServer<T> variable) {
        return variable.ofProcess();
    }

    @Override
    public long heapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    @Override
    public int cores() {
        return Runtime.getRuntime().availableProcessors();
    }

    /** The launcher sets the property, because it tells each server of a shared machine that it has only its share. */
    @Override
    public int machineCores() {
        return Integer.getInteger("tidelock.machine.cores", cores());
    }

    @Override
    public double machineLoad() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
    }

    @Override
    public long processNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    }

    @Override
    public long collectingMillis() {
        return StallLog.collectingMillis();
    }

    @Override
    public OptionalLong compilingMillis() {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        return compiler == null ? OptionalLong.empty() : OptionalLong.of(compiler.getTotalCompilationTime());
    }

    @Override
    public Optional<Path> procFolder() {
        return Optional.of(Path.of("/proc"));
    }
}
