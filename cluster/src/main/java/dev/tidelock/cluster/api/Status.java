package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks how the cluster is, with the one connector that is named, or else a {@linkplain Pages#SIZE page} of them, in the order of their names.
 *
 * @param match only the connectors whose names match this pattern
 * @param after only those whose names follow this one
 */
public record Status(
        @Nullable String connector,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String match,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String after) {
    public Status(@Nullable String connector) {
        this(connector, null, null);
    }

    /**
     * The cluster as the asked server can see it. The counts include the catalog.
     *
     * @param answeredBy the id of that server
     * @param level of the formats in use
     * @param copies how many the catalog and the shards are to have, but for those with {@code durability: site}
     * @param underReplicated shards with a copy that is missing or has not caught up
     * @param unavailable shards that can commit nothing
     * @param unconfirmed whether the catalog has not confirmed that server's view, so that connectors may have been deployed,
     *     changed or undeployed without its knowing
     * @param setAside the copies that hold what their shards lack, until an operator dismisses them
     * @param problems what an operator should mend that is of no one shard or connector, in words. They include those copies.
     * @param rest null on the last page
     */
    public record Reply(
            String answeredBy,
            int level,
            Integer copies,
            List<ServerStatus> servers,
            int underReplicated,
            int unavailable,
            ShardStatus catalog,
            List<ShardStatus> shards,
            List<ConnectorStatus> connectors,
            boolean unconfirmed,
            List<SetAside> setAside,
            List<String> problems,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Rest rest) {
        public Reply {
            // Release 0.5.0 sends none of these.
            copies = Objects.requireNonNullElse(copies, 3);
            setAside = Objects.requireNonNullElse(setAside, List.of());
            problems = Objects.requireNonNullElse(problems, List.of());
        }
    }

    /**
     * The connectors on the later pages.
     *
     * @param after what asks for the next page
     * @param problems some of theirs, if they have any
     */
    public record Rest(int connectors, String after, List<String> problems) {}

    /**
     * One server.
     *
     * @param state "active", "slow", "demoted", "draining" or "away". A slow or demoted server leads only where no other
     *     can, and an away server's copies are being made again elsewhere.
     * @param reason why it is slow, in words; null if it is not
     * @param newestLevel of the formats that its release has; null if it did not answer
     * @param certificate null without TLS, or if it did not answer
     * @param bugs null if it has met none, or did not answer
     */
    public record ServerStatus(
            String id,
            String site,
            String machine,
            String address,
            String http,
            boolean up,
            String state,
            @Nullable String reason,
            String version,
            @Nullable Integer newestLevel,
            @Nullable Certificate certificate,
            @Nullable BugsMet bugs,
            String ifVersion) {}

    /** The unexpected exceptions in a server since it started. Its log has each. */
    public record BugsMet(long count, String latest) {}

    /**
     * The certificate that a server shows.
     *
     * @param problem why it does not take the one that is now in its folder; null if that is the one
     */
    public record Certificate(String expires, @Nullable String problem) {}

    /**
     * One replicated group.
     *
     * @param copies server ids, the preferred leader first
     * @param waitingFor in words; null if the shard has a leader and every copy has caught up
     * @param onlyMoving whether it has a leader and all its copies, and waits for nothing but its move to other servers
     */
    public record ShardStatus(
            int id,
            @Nullable String leader,
            List<String> copies,
            @Nullable String waitingFor,
            boolean onlyMoving) {}

    /**
     * One connector.
     *
     * @param state "running", "installing", "changing" or "stopping"
     * @param partition null unless it is one
     * @param bufferedItems in the buffers that answered, without dead letters and the connector's own tokens; null from release 0.5.0
     * @param problems what an operator should mend, in words
     * @param historyBytes in the parts that answered; null unless it has a history
     */
    public record ConnectorStatus(
            String name,
            String state,
            List<Port> ports,
            List<FragmentStatus> fragments,
            List<BufferStatus> buffers,
            @Nullable Long bufferedItems,
            List<BufferBacklog> backlogs,
            String ifVersion,
            List<String> problems,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Partition partition,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long historyBytes) {}

    /**
     * Which partition a connector is.
     *
     * @param of the name that stands for them all
     * @param key null for the writer's name
     * @param version the same in all that run the same deploy
     */
    public record Partition(
            String of, int index, int count, @Nullable String key, String version) {}

    /**
     * One fragment, or several on one shard that have only hidden nodes. Those are listed singly only if the request
     * names their connector.
     *
     * @param nodes those of the main component
     * @param server null while the shard has no leader
     * @param region the first one, if {@code count} is above 1
     */
    public record FragmentStatus(
            List<String> nodes, @Nullable String server, List<String> copies, int region, int shard, int count) {}

    /**
     * One buffer. Its figures are null if its shard did not answer.
     *
     * @param fill its items, or with {@code groups} the groups of a join
     * @param fullness from 0 to 1: the greater of the shares of its places and of its bytes that are in use
     * @param items as {@code fill}, but each group counts as its items
     */
    public record BufferStatus(
            String name,
            @Nullable Long fill,
            int capacity,
            @Nullable Double fullness,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean groups,
            @Nullable Long items,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            LogStatus log) {}
}
