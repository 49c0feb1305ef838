package dev.tidelock.cluster.shard.copy;

/**
 * The version of the catalog at which a copy last took an order about a connector.
 *
 * @param runs whether the copy leads, and so has applied its whole log, and has a part of the connector that is not frozen
 */
public record LastOrder(String connector, long version, boolean runs) {
    /** Stands for what else a shard has logged under versions of the catalog, none of which may be given out again. */
    static LastOrder aboutShard(long version) {
        return new LastOrder("", version, false);
    }
}
