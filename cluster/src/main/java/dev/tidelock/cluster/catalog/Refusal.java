package dev.tidelock.cluster.catalog;

import dev.tidelock.cluster.ClusterException;

/** Why an operator's call changed nothing, in the form in which the catalog keeps it. */
public record Refusal(ClusterException.Kind kind, String message) {
    public static Refusal of(ClusterException cause) {
        return new Refusal(cause.kind(), String.valueOf(cause.getMessage()));
    }

    public ClusterException exception() {
        return new ClusterException(kind, message);
    }
}
