package dev.tidelock.cluster.api;

/**
 * Stops a connector.
 *
 * @param force drop the items that it has not delivered
 */
public record Undeploy(String name, boolean force) {
    /** The connector has stopped, and {@code dropped} items went with it. */
    public record Reply(String name, long dropped) {}
}
