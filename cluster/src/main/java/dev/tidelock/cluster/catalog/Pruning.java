package dev.tidelock.cluster.catalog;

import static dev.tidelock.cluster.catalog.Fact.Whole.CLUSTER;

import dev.tidelock.keys.PartitionNames;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Deletes the rows of undeployed names that {@linkplain Deployment#keepsNothing keep nothing}. A delta has only rows that exist,
 * so the catalog's leader writes a <i>horizon</i> instead: a version up to which every server deletes such rows as it
 * {@linkplain Catalog#merge merges}. A server whose view is older than the horizon is sent the whole tables.
 */
public final class Pruning {
    /** So many of the latest stay at least, so that a late copy of an operator's call still meets its name's version. */
    static final int KEPT = 2 * RecentCall.KEPT;

    private Pruning() {}

    /** Moves the horizon on once twice as many rows have gathered as are kept. */
    public static void review(Edit edit) {
        Deployments deployments = edit.base().deployments();
        if (deployments.keepingNothing().size() >= 2 * KEPT) {
            long[] stamps = deployments.keepingNothing().stream()
                    .mapToLong(deployments::stamp)
                    .sorted()
                    .toArray();
            edit.set(Fact.PRUNED_THROUGH, CLUSTER, stamps[stamps.length - KEPT - 1]);
        }
    }

    /** Of a delta, it is 0 unless the horizon has moved. */
    static long horizon(Catalog catalog) {
        return catalog.facts().getOr(Fact.PRUNED_THROUGH, CLUSTER, 0L);
    }

    /** Deletes what lies between an earlier horizon and the catalog's own. A name's version goes with its row, or if it has none. */
    static Catalog apply(Catalog catalog, long earlierHorizon) {
        long horizon = horizon(catalog);
        List<String> names = catalog.deployments().keepingNothing().stream()
                .filter(name -> catalog.deployments().stamp(name) <= horizon)
                .toList();
        Deployments deployments = catalog.deployments().without(names);
        Table<String, String> versions = catalog.facts().table(Fact.CONNECTOR_VERSION);
        Predicate<String> isOld = name -> versions.stamp(name) <= horizon;
        List<String> unneeded = Stream.concat(
                        names.stream().map(PartitionNames::wholeOf).distinct().filter(isOld),
                        versions.keysAfter(earlierHorizon).takeWhile(isOld))
                .filter(name -> deployments.get(name) == null && !deployments.hasPartitionRows(name))
                .toList();
        return new Catalog(
                catalog.format(),
                catalog.clusterId(),
                catalog.version(),
                catalog.servers(),
                catalog.shards(),
                deployments,
                catalog.facts().with(Fact.CONNECTOR_VERSION, versions.without(unneeded)));
    }
}
