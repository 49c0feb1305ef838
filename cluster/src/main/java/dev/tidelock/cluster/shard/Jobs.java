package dev.tidelock.cluster.shard;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.tidelock.engine.Host;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Runs one engine's long jobs beside the loop. All engines' jobs share half of the cores, and a deployment gets one at most. */
final class Jobs {
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final Semaphore CORES =
            new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 2), true);
    private static final ThreadFactory THREADS =
            Thread.ofVirtual().name("engine-job").factory();

    private final LoadingCache<Long, Semaphore> deployments =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new Semaphore(1, true)));
    private final BooleanSupplier ended;
    private final Consumer<Runnable> input;

    /** @param input runs work on the engine's thread */
    Jobs(BooleanSupplier ended, Consumer<Runnable> input) {
        this.ended = ended;
        this.input = input;
    }

    void start(long deployment, Host.Job job) {
        Slices slices = new Slices(deployments.getUnchecked(deployment));
        THREADS.newThread(() -> run(job, slices)).start();
    }

    private void run(Host.Job job, Slices slices) {
        slices.begin();
        try {
            job.run(() -> {
                slices.makeWay();
                return ended.getAsBoolean();
            });
            input.accept(job::finish);
        } catch (RuntimeException | Error e) {
            // It ends the term, as it would have within a turn.
            input.accept(() -> {
                throw e;
            });
        } finally {
            slices.end();
        }
    }

    /** One job's time on a core. */
    private static final class Slices {
        private final Semaphore deployment;
        private long endNanos;

        Slices(Semaphore deployment) {
            this.deployment = deployment;
        }

        void begin() {
            deployment.acquireUninterruptibly();
            CORES.acquireUninterruptibly();
            endNanos = EngineHost.nowNanos() + SLICE_NANOS;
        }

        @SuppressWarnings("ThreadPriorityCheck") // Only this makes a busy virtual thread give up its carrier.
        void makeWay() {
            if (EngineHost.nowNanos() >= endNanos) {
                end();
                Thread.yield();
                begin();
            }
        }

        void end() {
            CORES.release();
            deployment.release();
        }
    }
}
