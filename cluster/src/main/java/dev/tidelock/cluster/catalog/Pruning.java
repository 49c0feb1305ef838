package dev.tidelock.cluster.catalog;

import java.util.Arrays;
import java.util.Objects;

/**
 * Deletes the rows of undeployed names that {@linkplain Deployment#keepsNothing keep nothing}. A delta has only rows that exist,
 * so the catalog's leader writes a <i>horizon</i> instead: a version up to which every server deletes such rows as it
 * {@linkplain Catalog#merge merges}. A server whose view is older than the horizon is sent the whole tables.
 */
public final class Pruning {
    /** So many of the latest stay at least, so that a late copy of an operator's call still meets its name's version. */
    static final int KEPT = 2 * RecentCall.KEPT;

    static final String HORIZON = "pruned-through";

    private Pruning() {}

    /** Moves the horizon on once twice as many rows have gathered as are kept. */
    public static void review(Edit edit) {
        long[] stamps = edit.base().deployments().rows().values().stream()
                .filter(row -> row.value().keepsNothing())
                .mapToLong(Table.Row::stamp)
                .toArray();
        if (stamps.length >= 2 * KEPT) {
            Arrays.sort(stamps);
            edit.set(HORIZON, Long.toString(stamps[stamps.length - KEPT - 1]));
        }
    }

    /** Of a delta, it is 0 unless the horizon has moved. */
    static long horizon(Catalog catalog) {
        return Long.parseLong(Objects.requireNonNullElse(catalog.settings().get(HORIZON), "0"));
    }

    static Catalog apply(Catalog catalog) {
        long horizon = horizon(catalog);
        Table<String, Deployment> deployments = catalog.deployments()
                .without((_, row) -> row.stamp() <= horizon && row.value().keepsNothing());
        String prefix = Subject.connector("").key();
        Table<String, String> settings = catalog.settings()
                .without((key, row) -> row.stamp() <= horizon
                        && key.startsWith(prefix)
                        && deployments.get(key.substring(prefix.length())) == null);
        return new Catalog(
                catalog.format(),
                catalog.clusterId(),
                catalog.version(),
                catalog.servers(),
                catalog.shards(),
                deployments,
                settings);
    }
}
