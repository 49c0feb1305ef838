package dev.tidelock.cluster.shard;

import com.google.common.base.Suppliers;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Prepares a copy for a planned handover, while the old leader still serves. A server that has just started may have
 * its whole log to replay, and has neither loaded the engine's code nor compiled an expression.
 */
public final class WarmUps {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration POLL_EVERY = Duration.ofMillis(20);

    /** A shard is busy if it applies this many records in that time. */
    private static final int BUSY_RECORDS = 10;

    private static final Duration BUSY_WITHIN = Duration.ofMillis(200);

    /** A server that has written this many records as a leader has compiled its code. */
    private static final int WARM_RECORDS = 1_000;

    private record Request(int shard, long appliedIndex) {}

    private static final Method<Request, Boolean> WARM_UP = new Method<>("warm-up", Request.class, Boolean.class);

    private final Copies copies;
    private final Calls calls;
    private final Tally tally;
    private volatile Supplier<Boolean> drilled = () -> true;

    public WarmUps(Copies copies, Calls calls, Tally tally) {
        this.tally = tally;
        this.copies = copies;
        this.calls = calls;
    }

    /** See {@link dev.tidelock.cluster.Member#onWarmUp}. */
    public void setDrill(Runnable action) {
        // Memoized, so that a second shard's warm-up waits for the first one's drill.
        drilled = Suppliers.memoize(() -> {
            action.run();
            return true;
        });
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
            if (isCold() && copy.report().used() && isBusy(copy)) {
                drillIfCold();
            }
            copy.warmUp();
            return true;
        });
    }

    void drillIfCold() {
        if (isCold()) {
            var _ = drilled.get();
        }
    }

    private boolean isCold() {
        return tally.records.sum() < WARM_RECORDS;
    }

    static boolean isBusy(Copy copy) {
        long before = copy.group().status().appliedIndex();
        Waiting.sleep(BUSY_WITHIN);
        return copy.group().status().appliedIndex() - before >= BUSY_RECORDS;
    }

    /** Completes when the server's copy has applied all that this one has now, and has warmed up. */
    CompletableFuture<Boolean> ask(String server, Copy own) {
        return calls.start(
                server, WARM_UP, new Request(own.shard(), own.group().status().appliedIndex()), PATIENCE);
    }
}
