package dev.tidelock.cluster;

import java.util.UUID;

/**
 * One call of an operator, however many copies of it are sent.
 *
 * @param arrivedNanos when this copy reached this server, by {@link System#nanoTime}
 */
public record AdminCall(String id, long arrivedNanos) {
    public static AdminCall fresh() {
        return new AdminCall(UUID.randomUUID().toString(), System.nanoTime());
    }
}
