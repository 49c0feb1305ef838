package dev.tidelock.cluster.catalog;

import java.util.Objects;

/**
 * How far the latest restore has got. It is a setting of the catalog, whose stamp fences the pieces of each stage.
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

    static final String ID = "restore";
    static final String STAGE = "restore-stage";

    /** What is being done to the shards. */
    public enum Stage {
        /** All must be empty before any is loaded, or parts of two restores would talk to each other. */
        EMPTYING,
        /** Shards may hold parts that the catalog does not list yet. No client can reach those. */
        LOADING,
        OVER
    }

    public static RestoreMark in(Catalog catalog) {
        Table<String, String> settings = catalog.settings();
        String stage = settings.get(STAGE);
        return new RestoreMark(
                Objects.requireNonNullElse(settings.get(ID), ""), stage == null ? Stage.OVER : Stage.valueOf(stage));
    }

    public static long stampIn(Catalog catalog) {
        return catalog.settings().stamp(STAGE);
    }

    public static boolean isUnfinished(Catalog catalog) {
        return in(catalog).stage() != Stage.OVER;
    }
}
