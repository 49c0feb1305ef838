package dev.tidelock.cluster.shard;

import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Prepares a copy for a planned handover, while the old leader still serves. A server that has just started may have
 * its whole log to replay, and has neither loaded the engine's code nor compiled an expression.
 */
public final class WarmUps {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration POLL_EVERY = Duration.ofMillis(20);

    private record Request(int shard, long appliedIndex) {}

    private static final Method<Request, Boolean> WARM_UP = new Method<>("warm-up", Request.class, Boolean.class);

    private final Copies copies;
    private final Calls calls;

    public WarmUps(Copies copies, Calls calls) {
        this.copies = copies;
        this.calls = calls;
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
            copy.warmUp();
            return true;
        });
    }

    /** Completes when the server's copy has applied all that this one has now, and has warmed up. */
    CompletableFuture<Boolean> ask(String server, Copy own) {
        return calls.start(
                server, WARM_UP, new Request(own.shard(), own.group().status().appliedIndex()), PATIENCE);
    }
}
