package dev.tidelock.cluster.catalog;

import static dev.tidelock.cluster.catalog.Fact.Whole.CLUSTER;

/**
 * How far the latest restore has got. The stamp of its row in the catalog fences the pieces of each stage.
 *
 * <pre>
 * restore  (any) -> EMPTYING -> LOADING -> OVER
 * abandon  EMPTYING, LOADING -> EMPTYING -> OVER
 * </pre>
 */
public record RestoreMark(String id, Stage stage) {
    public static final String UNFINISHED = "a restore into this cluster has not finished."
            + " If it was interrupted, run `tidelock restore` again, or give it up with `tidelock restore --abandon`";
    public static final String REPLACED = "this restore has been ended by another, or by `restore --abandon`";

    private static final RestoreMark NONE = new RestoreMark("", Stage.OVER);

    /** What is being done to the shards. */
    public enum Stage {
        /** All must be empty before any is loaded, or parts of two restores would talk to each other. */
        EMPTYING,
        /** Shards may hold parts that the catalog does not list yet. No client can reach those. */
        LOADING,
        OVER
    }

    public static RestoreMark in(Catalog catalog) {
        return catalog.facts().getOr(Fact.RESTORE, CLUSTER, NONE);
    }

    public static long stampIn(Catalog catalog) {
        return catalog.facts().table(Fact.RESTORE).stamp(CLUSTER);
    }

    /** What a log knew before it had heard of this version is of a state that a restore has given up. */
    public static long restoredAt(Catalog catalog) {
        return catalog.facts().getOr(Fact.RESTORED, CLUSTER, 0L);
    }

    public static boolean isUnfinished(Catalog catalog) {
        return in(catalog).stage() != Stage.OVER;
    }
}
