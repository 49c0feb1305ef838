package dev.tidelock.client;

import java.util.concurrent.CompletableFuture;

/**
 * One attempt at a job, as a {@link Worker} gives it to its handler.
 *
 * @param ticket names this attempt, and no other in the cluster
 * @param attempt counts from 1
 * @param value the item that was put
 * @param cancellation completes when a renewal of the lease finds that the job has been cancelled. Its result then counts for nothing.
 */
public record Job(String ticket, int attempt, Payload value, CompletableFuture<Void> cancellation) {
    public Job(String ticket, int attempt, Payload value) {
        this(ticket, attempt, value, new CompletableFuture<>());
    }

    public boolean isCancelled() {
        return cancellation.isDone();
    }
}
