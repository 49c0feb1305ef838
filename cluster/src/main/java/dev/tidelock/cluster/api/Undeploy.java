package dev.tidelock.cluster.api;

/**
 * Stops a connector.
 *
 * @param force drop the items that it has not delivered
 * @param forget also erase what the name keeps of its clients. It may have been stopped before.
 */
public record Undeploy(String name, boolean force, boolean forget) {
    public Undeploy(String name, boolean force) {
        this(name, force, false);
    }

    /** The connector has stopped, and {@code dropped} items went with it. */
    public record Reply(String name, long dropped) {}
}
