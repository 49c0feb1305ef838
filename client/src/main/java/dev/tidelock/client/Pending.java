package dev.tidelock.client;

import java.util.concurrent.CompletableFuture;

/** Turns one operation's callback into a future. After an unknown outcome, the last word goes to {@link #settled}. */
final class Pending implements Callback {
    final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    final CompletableFuture<Outcome> settled = new CompletableFuture<>();

    @Override
    public void onOutcome(Outcome answer) {
        if (!(answer instanceof Outcome.Unknown)) {
            settled.complete(answer);
        }
        outcome.complete(answer);
    }

    @Override
    public void onError(long seq, TidelockException error) {
        settled.completeExceptionally(error);
        outcome.completeExceptionally(error);
    }
}
