package dev.tidelock.client;

/**
 * Hears how operations end. One callback can serve any number of them.
 *
 * <p>It runs on the connection's network thread, so it must not block. Completions arrive in order of {@code seq}. An
 * {@link Outcome.Unknown} is not the last word: the client goes on asking, and calls again when the operation settles.
 */
public interface Callback {
    void onOutcome(Outcome outcome);

    /** The request was rejected, or the session ended before the outcome was known. */
    void onError(long seq, TidelockException error);
}
