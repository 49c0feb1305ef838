package dev.tidelock.cluster.catalog;

import com.google.common.base.Ascii;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * What an operator's call changes: a connector, a server or the balancer. Its version is an opaque text that every such call
 * replaces, and nothing else does, so no failover, repair or move by the balancer turns an operator away.
 *
 * @param label names it in messages, and in the catalog's settings
 * @param stamp the version of the catalog that last wrote its row; 0 if it has never existed
 * @param require throws {@code NOT_FOUND} for one that has never existed
 */
public record Subject(String label, ToLongFunction<Catalog> stamp, Consumer<Catalog> require) {
    public static final Subject BALANCER = new Subject("the balancer", _ -> 1, _ -> {});
    public static final Subject RESTORE = new Subject("the restore", _ -> 1, _ -> {});

    public static final Subject UPGRADE = new Subject("the upgrade", _ -> 1, _ -> {});

    private static final int ID_LENGTH = 500;

    /** The version of what exists, and has not been named by a call. */
    private static final String FIRST_VERSION = "0";

    public static Subject connector(String name) {
        return new Subject(
                "the connector " + name,
                catalog -> catalog.deployments().stamp(name),
                catalog -> catalog.requireDeployed(name));
    }

    public static Subject server(String id) {
        return new Subject(
                "the server " + Ascii.truncate(id, ID_LENGTH, "..."),
                catalog -> catalog.servers().stamp(id),
                catalog -> catalog.requireServer(id));
    }

    public boolean existsIn(Catalog catalog) {
        return stamp.applyAsLong(catalog) > 0;
    }

    public String versionIn(Catalog catalog) {
        String noted = catalog.settings().get(key());
        return noted == null ? FIRST_VERSION : noted;
    }

    String key() {
        return "version of " + label;
    }
}
