package dev.tidelock.server.api;

/**
 * When a request reached this server, by {@link System#nanoTime}.
 *
 * @param arrivedNanos before {@code latestNanos} if the whole machine may have stood still, and so not noted its arrival
 * @param latestNanos by when it had surely arrived
 * @param mayBeLate whether it was read just after a stall
 */
public record Receipt(long arrivedNanos, long latestNanos, boolean mayBeLate) {
    public static Receipt now() {
        return after(0, 0);
    }

    static Receipt after(long inSocketNanos, long stallNanos) {
        long now = System.nanoTime();
        return new Receipt(now - Math.max(inSocketNanos, stallNanos), now - inSocketNanos, stallNanos > 0);
    }
}
