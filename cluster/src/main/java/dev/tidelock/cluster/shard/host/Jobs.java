package dev.tidelock.cluster.shard.host;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.tidelock.automaton.Patience;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.memory.WorkPool;
import dev.tidelock.engine.Host;
import dev.tidelock.net.environment.Environment;
import dev.tidelock.net.environment.PerServer;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs one engine's long jobs beside the loop. All engines' jobs share half of the cores, and the permits for large
 * evaluations and the reservations for their results that the heap affords. A deployment gets one of each at most.
 */
final class Jobs {
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final Duration POLL = Duration.ofMillis(50);

    private static final PerServer<Semaphore> CORES = new PerServer<>(() ->
            new Semaphore(Math.max(1, Environment.current().cores() / 2), true));
    private static final PerServer<Semaphore> PERMITS =
            new PerServer<>(() -> new Semaphore(MemoryPlan.ofServer().largeEvaluations(), true));

    private final LoadingCache<Long, Shares> deployments =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(Shares::new));
    private final BooleanSupplier ended;
    private final Consumer<Runnable> input;

    /** @param input runs work on the engine's thread */
    Jobs(BooleanSupplier ended, Consumer<Runnable> input) {
        this.ended = ended;
        this.input = input;
    }

    void start(long deployment, Host.Job job) {
        Slices slices = new Slices(deployments.getUnchecked(deployment));
        Threads.startVirtual("engine-job", () -> run(job, slices));
    }

    private void run(Host.Job job, Slices slices) {
        CountDownLatch takenIn = new CountDownLatch(1);
        slices.begin();
        try {
            job.run(slices);
            input.accept(() -> {
                takenIn.countDown();
                job.finish();
            });
        } catch (RuntimeException | Error e) {
            // It ends the term, as it would have within a turn.
            takenIn.countDown();
            input.accept(() -> {
                throw e;
            });
        } finally {
            slices.end();
        }
        // Or large results would pile up before an engine that is behind.
        while (slices.reservationIsDue) {
            if (Time.awaitUninterruptibly(takenIn, POLL) || ended.getAsBoolean()) {
                slices.settleReservation();
            }
        }
    }

    /** One deployment's claim to one of a pool's permits. */
    private static final class Share {
        private final Semaphore own = new Semaphore(1, true);
        private final Semaphore pool;

        Share(Semaphore pool) {
            this.pool = pool;
        }

        void take() {
            own.acquireUninterruptibly();
            pool.acquireUninterruptibly();
        }

        void giveBack() {
            pool.release();
            own.release();
        }
    }

    private static final class Shares {
        final Share core = new Share(CORES.get());
        final Share permit = new Share(PERMITS.get());
        final Semaphore reservation = new Semaphore(1, true);
    }

    /** One job's time on a core. */
    private final class Slices implements Patience {
        private final Shares shares;
        private final WorkPool.Lease results = MemoryPlan.ofServer().work.new Lease(WorkPool.Task.SEARCH, 0);
        private long endNanos;
        private boolean hasReservation;

        /** A reservation goes back only if the job goes on, or once the engine has its result. */
        private boolean reservationIsDue;

        Slices(Shares shares) {
            this.shares = shares;
        }

        void begin() {
            shares.core.take();
            endNanos = EngineHost.nowNanos() + SLICE_NANOS;
        }

        @Override
        @SuppressWarnings("ThreadPriorityCheck") // Only this makes a busy virtual thread give up its carrier.
        public boolean runsOut(long aheadNanos) {
            settleReservation();
            if (EngineHost.nowNanos() >= endNanos) {
                end();
                Thread.yield();
                begin();
            }
            return ended.getAsBoolean();
        }

        /** It waits without its core, which those who have the permits need. */
        @Override
        public void takePermit() {
            settleReservation();
            end();
            shares.permit.take();
            begin();
        }

        @Override
        public void returnPermit() {
            shares.permit.giveBack();
        }

        @Override
        public void reserveResults(long bytes) {
            settleReservation();
            end();
            if (!hasReservation) {
                shares.reservation.acquireUninterruptibly();
                hasReservation = true;
            }
            results.resize(bytes);
            begin();
        }

        @Override
        public void releaseResults() {
            reservationIsDue = true;
        }

        void settleReservation() {
            if (reservationIsDue) {
                reservationIsDue = false;
                results.close();
                hasReservation = false;
                shares.reservation.release();
            }
        }

        void end() {
            shares.core.giveBack();
        }
    }
}
