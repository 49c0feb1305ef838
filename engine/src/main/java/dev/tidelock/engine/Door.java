package dev.tidelock.engine;

/** What an engine must know of whom its server lets in. */
public interface Door {
    Door OPEN = new Door() {};

    /** Whether the token with that {@link Bearer#id} is known to be revoked. */
    default boolean isRevoked(long token) {
        return false;
    }

    /** How long ago the server last turned every client away. It is 0 while it does. */
    default long openNanos() {
        return Long.MAX_VALUE;
    }
}
