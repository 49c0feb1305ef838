package dev.tidelock.cluster.api;

import org.jspecify.annotations.Nullable;

/** Sets how many copies the catalog and the shards have, 3 or 5, or with null only asks. The copies then move by themselves. */
public record CopyCount(@Nullable Integer copies) {
    /**
     * The number that the cluster has or is converting to.
     *
     * @param converting the shards that have another number so far, with the catalog
     * @param ifVersion the version that a change names
     */
    public record Reply(int copies, int converting, String ifVersion) {}
}
