package dev.tidelock.server.api;

/**
 * When a request reached this server, by {@link System#nanoTime}.
 *
 * @param arrivedNanos the earliest that it can have been, unless it was read at once
 * @param mayBeLate whether it was read just after a stall
 */
public record Receipt(long arrivedNanos, boolean mayBeLate) {
    public static Receipt now() {
        return new Receipt(System.nanoTime(), false);
    }
}
