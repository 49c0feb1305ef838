package dev.tidelock.server.api;

import dev.tidelock.cluster.Health;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the health checks. Each passes through the server's loop, since the threads that serve clients outlive a loop that is stuck. */
public final class HealthCheck {
    /** The other servers have given this one up long before. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final Health STUCK = new Health(false, "this server's loop stands still; restart it");

    private final Executor loop;
    private final Supplier<Health> health;

    /** Shared, so that checks do not pile up before a stuck loop. Guarded by this. */
    private @Nullable CompletableFuture<Boolean> queued;

    public HealthCheck(Executor loop, Supplier<Health> health) {
        this.loop = loop;
        this.health = health;
    }

    public CompletableFuture<Boolean> isAlive() {
        var passage = new CompletableFuture<Boolean>();
        synchronized (this) {
            if (queued != null) {
                return queued.copy();
            }
            queued = passage.completeOnTimeout(false, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        }
        loop.execute(() -> {
            synchronized (this) {
                queued = null;
            }
            passage.complete(true);
        });
        return passage.copy();
    }

    public CompletableFuture<Health> readiness() {
        return isAlive().thenApply(alive -> alive ? health.get() : STUCK);
    }
}
