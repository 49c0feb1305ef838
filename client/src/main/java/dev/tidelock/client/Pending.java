package dev.tidelock.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Turns one operation's callback into a future. After an unknown outcome, the last word goes to a second future. */
final class Pending implements Callback {
    final CompletableFuture<Outcome> outcome = new CompletableFuture<>();

    private final BiConsumer<Long, CompletableFuture<Outcome>> onUnknown;
    private CompletableFuture<Outcome> next = outcome;

    Pending(BiConsumer<Long, CompletableFuture<Outcome>> onUnknown) {
        this.onUnknown = onUnknown;
    }

    /** Waits again for an operation whose outcome was unknown. */
    static CompletableFuture<Outcome> within(CompletableFuture<Outcome> settled, long seq, @Nullable Duration timeout) {
        Outcome unknown = new Outcome.Unknown(seq, "the cluster has still not settled it");
        return timeout == null
                ? settled.copy()
                : settled.copy().completeOnTimeout(unknown, timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void onOutcome(Outcome answer) {
        CompletableFuture<Outcome> waiting = next;
        if (answer instanceof Outcome.Unknown) {
            next = new CompletableFuture<>();
            onUnknown.accept(answer.seq(), next);
        }
        waiting.complete(answer);
    }

    @Override
    public void onError(long seq, TidelockException error) {
        next.completeExceptionally(error);
    }
}
