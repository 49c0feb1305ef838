package dev.tidelock.cluster.api;

import org.jspecify.annotations.Nullable;

/**
 * Moves a running connector to a server, and keeps it there.
 *
 * @param to null with {@code release}
 * @param release let the balancer move it again
 */
public record Move(String connector, @Nullable String to, boolean release) {
    /**
     * What was done.
     *
     * @param keptAt the server on which the balancer now leaves it, if any
     * @param moved false if nothing had to move, or could
     */
    public record Reply(String connector, @Nullable String keptAt, boolean moved, String message) {}
}
