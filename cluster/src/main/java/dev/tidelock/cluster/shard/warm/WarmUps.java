package dev.tidelock.cluster.shard.warm;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.cluster.shard.host.Tally;
import dev.tidelock.cluster.shard.state.ShardMachine;
import dev.tidelock.net.Bugs;
import dev.tidelock.net.environment.Environment;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Prepares a copy for a planned handover, while the old leader still serves, and an idle server for its first load.
 * A server that has just started may have its whole log to replay, and has neither loaded the engine's code nor compiled an expression.
 */
public final class WarmUps {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration POLL_EVERY = Duration.ofMillis(20);

    private static final Duration WATCH_FOR = Duration.ofMillis(250);

    /** A shard that applies this many records in that time gets one drill. */
    private static final int BUSY_RECORDS = 12;

    /** The more bytes it applies in that time, the longer the drills may go on: 5 s for 1 MiB a second. */
    private static final Duration DRILLING_PER_BYTE = Duration.ofNanos(20_000);

    private static final Duration LONGEST_DRILLING = Duration.ofSeconds(15);

    private static final Duration LONGEST_IDLE_DRILLING = Duration.ofSeconds(30);

    /** Deploys alone have a server's copies apply less than this. */
    private static final long IDLE_BYTES = 8L << 20;

    /** The code is compiled once the compiler has worked for less than this part of a drill. */
    private static final double QUIET_COMPILER = 0.25;

    /** A server that has written this many records as a leader has compiled its code. */
    private static final int WARM_RECORDS = 1_000;

    /** One that has written so many bytes has load of its own, which a drill would only slow. Its records may be few and large. */
    private static final long WARM_BYTES = 8L << 20;

    private record Request(int shard, long appliedIndex) {}

    private static final Method<Request, Boolean> WARM_UP = new Method<>("warm-up", Request.class, Boolean.class);

    private final Copies copies;
    private final Calls calls;
    private final Tally tally;
    /** It belongs to the steward's thread. */
    private final Map<Copy, Standby> standbys = new HashMap<>();

    private volatile Consumer<BooleanSupplier> drill = _ -> {};
    private volatile boolean loadComes;

    // Guarded by this, so that a second shard's warm-up waits for the first one's drills.
    private Duration drilled = Duration.ZERO;
    private boolean compiled;

    public WarmUps(Copies copies, Calls calls, Tally tally) {
        this.tally = tally;
        this.copies = copies;
        this.calls = calls;
    }

    /** See {@link dev.tidelock.cluster.Member#onWarmUp}. */
    public void setDrill(Consumer<BooleanSupplier> action) {
        drill = action;
    }

    /** From the steward's thread, now and then. See {@link Standby}. */
    public void prepareForFailovers() {
        List<Copy> all = copies.all();
        standbys.keySet().retainAll(all);
        for (Copy copy : all) {
            if (copy.machine() instanceof ShardMachine data
                    && standbys.computeIfAbsent(copy, _ -> new Standby())
                            .isRehearsalDue(data.installs(), copy.leads())) {
                Thread thread = Threads.platform("warm-up-" + copy.shard()).newThread(copy::warmUp);
                thread.setUncaughtExceptionHandler((_, e) -> Bugs.report("Could not warm up shard " + copy.shard(), e));
                thread.start();
            }
        }
    }

    public void serve() {
        calls.serve(WARM_UP, request -> {
            Copy copy = copies.get(request.shard());
            Deadline deadline = Deadline.after(PATIENCE);
            while (copy == null || copy.group().status().appliedIndex() < request.appliedIndex()) {
                if (copy == null || deadline.passed() || Waiting.stopping()) {
                    throw Waiting.unavailable("the copy of shard " + request.shard() + " is not ready to lead");
                }
                Waiting.sleep(POLL_EVERY);
            }
            if (copy.report().used()) {
                // Even a warm server takes this look, during which the shard's clients connect to it.
                drillingWorth(copy).filter(_ -> isCold()).ifPresent(this::drillFor);
            }
            copy.warmUp();
            return true;
        });
    }

    public void drillIfCold() {
        if (isCold()) {
            drillFor(Duration.ZERO);
        }
    }

    public static boolean isBusy(Copy copy) {
        return drillingWorth(copy).isPresent();
    }

    /** Empty if the shard is not busy. */
    private static Optional<Duration> drillingWorth(Copy copy) {
        long index = copy.position();
        long bytes = copy.appliedBytes();
        Waiting.sleep(WATCH_FOR);
        Duration worth = DRILLING_PER_BYTE.multipliedBy(copy.appliedBytes() - bytes);
        boolean busy = copy.position() - index >= BUSY_RECORDS || worth.toSeconds() > 0;
        return busy ? Optional.of(Comparators.min(worth, LONGEST_DRILLING)) : Optional.empty();
    }

    /** At least once. Each drill connects afresh and starts new engines, so the code of a takeover is compiled too. */
    private void drillFor(Duration budget) {
        loadComes = true;
        synchronized (this) {
            long terms = tally.terms.sum();
            // A real takeover or real load needs the processor, and warms the same code.
            BooleanSupplier mustStop = () -> tally.terms.sum() != terms || !isCold() || Waiting.stopping();
            drilled = drilled.plus(drillUntilCompiled(budget.minus(drilled), mustStop));
        }
    }

    /** See {@link dev.tidelock.cluster.Member#drillWhileIdle}. */
    public void drillWhileIdle(BooleanSupplier mustStop) {
        var _ = drillUntilCompiled(LONGEST_IDLE_DRILLING, () -> mustStop.getAsBoolean() || !isIdle());
    }

    private boolean isIdle() {
        return !loadComes
                && isCold()
                && copies.all().stream().mapToLong(Copy::appliedBytes).sum() < IDLE_BYTES;
    }

    /** Returns how long it took. */
    private synchronized Duration drillUntilCompiled(Duration budget, BooleanSupplier mustStop) {
        Environment environment = Environment.current();
        Duration spent = Duration.ZERO;
        while (environment.compilingMillis().isPresent()
                && !compiled
                && spent.compareTo(budget) <= 0
                && !mustStop.getAsBoolean()) {
            long compilingMillis = environment.compilingMillis().orElseThrow();
            Stopwatch watch = Stopwatch.createStarted(Time.TICKER);
            drill.accept(mustStop);
            Duration took = watch.elapsed();
            spent = spent.plus(took);
            compiled = !mustStop.getAsBoolean()
                    && environment.compilingMillis().orElseThrow() - compilingMillis
                            <= QUIET_COMPILER * took.toMillis();
        }
        return spent;
    }

    private boolean isCold() {
        return tally.records.sum() < WARM_RECORDS && tally.recordBytes.sum() < WARM_BYTES;
    }

    /** Completes when the server's copy has applied all that this one has now, and has warmed up. */
    public CompletableFuture<Boolean> ask(String server, Copy own) {
        return calls.start(
                server,
                WARM_UP,
                new Request(own.shard(), own.group().status().appliedIndex()),
                PATIENCE.plus(LONGEST_DRILLING));
    }
}
