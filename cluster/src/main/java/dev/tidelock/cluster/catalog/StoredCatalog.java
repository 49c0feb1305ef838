package dev.tidelock.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Catalog} as it is stored and sent.
 *
 * @param settings its facts in the formats that have {@link OldSettings}. Release 0.1 had none.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record StoredCatalog(
        int format,
        String clusterId,
        long version,
        Table<String, Enrolment> servers,
        Table<Integer, Shard> shards,
        Deployments deployments,
        @Nullable Table<String, String> settings,
        @Nullable Facts facts) {
    static StoredCatalog of(Catalog catalog) {
        boolean typed = catalog.format() > Catalog.LAST_FORMAT_WITH_SETTINGS;
        return new StoredCatalog(
                catalog.format(),
                catalog.clusterId(),
                catalog.version(),
                catalog.servers(),
                catalog.shards(),
                catalog.deployments(),
                typed ? null : OldSettings.write(catalog.facts()),
                typed ? catalog.facts() : null);
    }

    Catalog catalog() {
        Facts all = settings == null ? Objects.requireNonNullElse(facts, Facts.NONE) : OldSettings.read(settings);
        return new Catalog(format, clusterId, version, servers, shards, deployments, all);
    }
}
