package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.engine.StorageLimit;
import java.util.List;
import java.util.stream.Stream;

/** What is wrong with a connector whose shards are healthy, in the words of {@code status} and {@code why}. */
final class Problems {
    private Problems() {}

    static String fullPort(Deployment deployment, String port, String cause) {
        return deployment.name() + "/" + port + " turns new clients away: " + cause;
    }

    static String heldBack(String buffer, StorageLimit limit) {
        return "buffer " + buffer + " holds its writers back, since "
                + switch (limit) {
                    case MAX_BYTES -> "the connector has reached its --max-bytes; take items, or deploy it with more";
                    case DISK -> "a disk of its shard is nearly full; take items, `purge` it, or free disk space";
                };
    }

    /** It goes by where the catalog has the copies, so a passing failover is none. */
    static Stream<String> outsideSite(Catalog catalog, Deployment deployment) {
        return deployment.layout().parts().stream()
                .filter(part -> part.ties() != null && part.ties().site())
                .flatMap(part -> Stream.ofNullable(catalog.shards().get(part.shard())))
                .flatMap(shard -> meantForSite(shard).stream()
                        .flatMap(server -> Stream.ofNullable(catalog.server(server)))
                        .filter(server -> !server.site().equals(shard.site()))
                        .map(server ->
                                "%s is placed at site %s, but is on %s at site %s; add a server at %s, or deploy it with another site"
                                        .formatted(
                                                deployment.name(),
                                                shard.site(),
                                                server.id(),
                                                server.site(),
                                                shard.site())))
                .distinct();
    }

    private static List<String> meantForSite(Shard shard) {
        return shard.siteDurable() ? shard.copies() : List.of(shard.preferred());
    }
}
