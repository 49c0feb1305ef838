package dev.tidelock.cluster;

import java.util.UUID;

/**
 * One call of an operator, however many copies of it are sent.
 *
 * @param arrivedNanos when this copy reached this server, by {@link System#nanoTime}
 */
public record AdminCall(String id, long arrivedNanos) {
    private static final String UNNAMED = "unnamed:";

    public static AdminCall fresh() {
        return of("", System.nanoTime());
    }

    /** If the caller gave no id, as none does over HTTP, this copy gets its own. */
    public static AdminCall of(String givenId, long arrivedNanos) {
        return new AdminCall(givenId.isEmpty() ? UNNAMED + UUID.randomUUID() : givenId, arrivedNanos);
    }

    /** The same for all that may be repeats of one call. Any call without an id may repeat any other. */
    public static String series(String id) {
        return id.startsWith(UNNAMED) ? UNNAMED : id;
    }
}
