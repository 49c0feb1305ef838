package dev.tidelock.cluster.catalog;

import com.google.common.base.Ascii;
import dev.tidelock.keys.PartitionNames;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * What an operator's call changes: a connector, a server or the balancer. Its version is an opaque text that every such call
 * replaces, and nothing else does, so no failover, repair or move by the balancer turns an operator away.
 *
 * @param label names it in messages
 * @param versions the fact that has its version, under {@code key}
 * @param stamp the version of the catalog that last wrote its row; 0 if it has never existed
 * @param require throws {@code NOT_FOUND} for one that has never existed
 */
public record Subject(
        String label,
        Fact<String, String> versions,
        String key,
        ToLongFunction<Catalog> stamp,
        Consumer<Catalog> require) {
    public static final Subject BALANCER = ofCluster("the balancer");
    public static final Subject COPIES = ofCluster("the number of copies");
    public static final Subject RESTORE = ofCluster("the restore");

    public static final Subject UPGRADE = ofCluster("the upgrade");

    private static final int ID_LENGTH = 500;

    /** The version of what exists, and has not been named by a call. */
    private static final String FIRST_VERSION = "0";

    /** One that always exists. */
    private static Subject ofCluster(String label) {
        return new Subject(label, Fact.SUBJECT_VERSION, label, _ -> 1, _ -> {});
    }

    /** A connector's partitions are one subject with it, so that a call about one cannot overtake a call about all. */
    public static Subject connector(String name) {
        String whole = PartitionNames.wholeOf(name);
        return new Subject(
                "the connector " + whole,
                Fact.CONNECTOR_VERSION,
                whole,
                catalog -> catalog.deployments().family(whole).stream()
                        .mapToLong(row -> catalog.deployments().stamp(row.name()))
                        .max()
                        .orElse(0),
                catalog -> catalog.requireDeployed(name));
    }

    public static Subject server(String id) {
        String shortId = Ascii.truncate(id, ID_LENGTH, "...");
        return new Subject(
                "the server " + shortId,
                Fact.SERVER_VERSION,
                shortId,
                catalog -> catalog.servers().stamp(id),
                catalog -> catalog.requireServer(id));
    }

    public boolean existsIn(Catalog catalog) {
        return stamp.applyAsLong(catalog) > 0;
    }

    public String versionIn(Catalog catalog) {
        return catalog.facts().getOr(versions, key, FIRST_VERSION);
    }
}
