package dev.tidelock.server.api;

/**
 * When a request reached this server, by {@link System#nanoTime}.
 *
 * @param arrivedNanos before {@code readNanos} if it may have lain unread while the server stood still
 */
public record Receipt(long arrivedNanos, long readNanos) {
    public static Receipt now() {
        return after(0);
    }

    static Receipt after(long unreadNanos) {
        long now = System.nanoTime();
        return new Receipt(now - unreadNanos, now);
    }

    public boolean mayBeLate() {
        return arrivedNanos != readNanos;
    }
}
