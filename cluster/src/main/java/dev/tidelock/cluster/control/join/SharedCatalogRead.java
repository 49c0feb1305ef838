package dev.tidelock.cluster.control.join;

import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.net.environment.Time;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A look at the catalog for many callers. It must begin after it was asked for, so they share the next one, not the running one. */
final class SharedCatalogRead {
    private final Calls calls;
    private final Duration patience;
    private final BooleanSupplier look;

    // Guarded by this.
    private @Nullable CompletableFuture<Boolean> next;
    private boolean looking;

    SharedCatalogRead(Calls calls, Duration patience, BooleanSupplier look) {
        this.calls = calls;
        this.patience = patience;
        this.look = look;
    }

    /** What the look gives, or false once the patience is spent. */
    synchronized CompletableFuture<Boolean> ask() {
        CompletableFuture<Boolean> shared = next;
        if (shared == null) {
            shared = Time.completeOnTimeout(new CompletableFuture<>(), false, patience);
            next = shared;
        }
        if (!looking) {
            looking = true;
            var _ = calls.background(this::lookWhileAsked);
        }
        return shared.copy();
    }

    private void lookWhileAsked() {
        for (CompletableFuture<Boolean> asked; (asked = take()) != null; ) {
            asked.complete(look.getAsBoolean());
        }
    }

    private synchronized @Nullable CompletableFuture<Boolean> take() {
        CompletableFuture<Boolean> asked = next;
        next = null;
        looking = asked != null;
        return asked;
    }
}
