package dev.tidelock.cluster.api;

/** Drops the items of one buffer of a running connector. */
public record Purge(String connector, String buffer) {
    /** So many items were dropped. */
    public record Reply(String connector, String buffer, long dropped) {}
}
