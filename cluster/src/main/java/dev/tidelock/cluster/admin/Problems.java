package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.api.BufferBacklog;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.control.place.RoomForFive;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.StorageLimit;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What is wrong with a connector whose shards are healthy, in the words of {@code status} and {@code why}. */
final class Problems {
    /** A wide step can fail on very many items. */
    static final int MOST_HOLDERS = 4;

    private Problems() {}

    static String fullPort(Deployment deployment, String port, String cause) {
        return deployment.name() + "/" + port + " turns new clients away: " + cause;
    }

    /** Of the cluster as a whole. A server that is away counts, since it is reported as such. */
    static Optional<String> ofCopies(Catalog catalog) {
        List<Server> staying = catalog.members().stream()
                .filter(enrolment -> enrolment.state() != Enrolment.State.DRAINING)
                .map(Enrolment::server)
                .toList();
        return RoomForFive.obstacle(staying)
                .filter(_ -> catalog.copyCount() == Shard.MOST_COPIES)
                .map(obstacle -> obstacle + "; add servers, or run `tidelock copies 3`");
    }

    /** Of a change that nobody may be waiting for, such as one that a restore brought. */
    static Optional<String> ofChange(Deployment deployment) {
        return switch (deployment.state()) {
            case State.Running running -> Optional.ofNullable(running.mismatch());
            case Changing.Stranded stranded ->
                Optional.of("the change to " + deployment.name() + " is stuck: " + stranded.why());
            default -> Optional.empty();
        };
    }

    /** Of several holders it proposes none, since that would be a guess. */
    static String blocked(Deployment deployment, PartReport.Blockage blockage) {
        return "%s; `tidelock why` or `inspect` shows the items, and `%s` sets a bad one aside"
                .formatted(
                        failure(deployment, blockage),
                        deadAdd(
                                deployment.name(),
                                blockage.holders().size() == 1
                                        ? blockage.holders().getFirst()
                                        : "BUFFER_OR_CELL"));
    }

    static String failure(Deployment deployment, PartReport.Blockage blockage) {
        List<String> holders = blockage.holders();
        String named = String.join(" and ", holders.subList(0, Math.min(holders.size(), MOST_HOLDERS)))
                + (holders.size() > MOST_HOLDERS ? " and " + (holders.size() - MOST_HOLDERS) + " more" : "");
        return (blockage.refusedPut()
                        ? "%s may be blocked at %s: a put was refused there, and nothing shows whose item is at fault: %s"
                        : "%s is blocked at %s: no item is shown to be at fault, but %s")
                .formatted(deployment.name(), named, blockage.error());
    }

    /** The name of a buffer or cell has signs that a shell would read. */
    static String deadAdd(String connector, String holder) {
        return "tidelock dead add " + connector + " '" + holder.replace("'", "'\\''") + "'";
    }

    /** Running out of places is what the connector asks for, and so no problem. */
    static Optional<String> heldBack(Deployment deployment, BufferBacklog backlog) {
        String cause = switch (backlog.limit()) {
            case MAX_BYTES -> "the connector has reached its --max-bytes; take items, or deploy it with more";
            case DISK -> "a disk of its shard is nearly full; take items, `purge` it, or free disk space";
            case MEMORY ->
                "its shard is short of memory; if that lasts, check the disks, take items, or raise the heaps";
            case PLACES -> null;
            case null -> null;
        };
        return Optional.ofNullable(cause)
                .map(text -> "buffer " + backlog.buffer() + " of " + deployment.name()
                        + " holds its writers back, since " + text);
    }

    static String historyFull(Deployment deployment, StorageLimit limit) {
        return "the history of %s holds its clients back, since %s; `tidelock history %s --trim TIME` drops old steps"
                .formatted(
                        deployment.name(),
                        switch (limit) {
                            case MAX_BYTES -> "the connector has reached its --max-bytes";
                            case DISK -> "a shard has no room for more of it";
                        },
                        deployment.name());
    }

    /** It goes by where the catalog has the copies, so a passing failover is none. */
    static Stream<String> outsideSite(Catalog catalog, Deployment deployment) {
        return deployment.layout().parts().stream()
                .filter(part -> part.ties() != null && part.ties().site())
                .flatMap(part -> Stream.ofNullable(catalog.shards().get(part.shard())))
                .flatMap(shard -> outsiders(catalog, shard)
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

    /** Whether a part on it that is placed at its site would have that problem. */
    static boolean isOutsideSite(Catalog catalog, Shard shard) {
        return outsiders(catalog, shard).findAny().isPresent();
    }

    private static Stream<Server> outsiders(Catalog catalog, Shard shard) {
        List<String> meantForSite = shard.siteDurable() ? shard.copies() : List.of(shard.preferred());
        return meantForSite.stream()
                .flatMap(server -> Stream.ofNullable(catalog.server(server)))
                .filter(server -> !server.site().equals(shard.site()));
    }
}
