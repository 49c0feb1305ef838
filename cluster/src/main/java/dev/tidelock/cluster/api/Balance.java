package dev.tidelock.cluster.api;

import org.jspecify.annotations.Nullable;

/** Turns the balancer on or off for the whole cluster, or with null only asks which it is. */
public record Balance(@Nullable Boolean on) {
    /** How it is now, and the version that a change to that names. */
    public record Reply(boolean on, String ifVersion) {}
}
