package dev.tidelock.cluster.catalog;

import com.google.common.cache.CacheBuilder;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where ports have been in the last versions of the catalog that this server heard of. Any thread may call it. */
public final class Whereabouts {
    private static final int VERSIONS = 64;

    /** Versions share their unchanged rows. */
    private final Map<Long, Table<String, Deployment>> recent = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(VERSIONS)
            .softValues()
            .<Long, Table<String, Deployment>>build()
            .asMap();

    void note(Catalog catalog) {
        recent.put(catalog.version(), catalog.deployments());
    }

    /** The shards that have had the port's clients. */
    public Set<Integer> shards(String connector, String port) {
        return recent.values().stream()
                .map(deployments -> deployments.get(connector))
                .filter(Objects::nonNull)
                .flatMap(deployment ->
                        Stream.concat(Stream.of(deployment.layout()), Stream.ofNullable(deployment.other())))
                .flatMap(layout -> layout.shardsOf(port))
                .collect(Collectors.toSet());
    }
}
