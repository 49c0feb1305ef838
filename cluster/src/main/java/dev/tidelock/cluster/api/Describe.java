package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Settings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks for all that a picture of a deployed connector needs. */
public record Describe(String connector) {
    /**
     * The picture.
     *
     * @param nodes one for each node of {@code connector}, in the same order
     * @param unreachable in words, the parts that did not answer; their ends are left out, and so are the ends of a
     *     buffer that has a half there
     * @param ifVersion what a change to the connector names
     * @param unconfirmed as in {@link Status.Reply}
     */
    public record Reply(
            String name,
            Connector connector,
            Settings settings,
            List<Node> nodes,
            List<Flow> ends,
            List<String> unreachable,
            String ifVersion,
            boolean unconfirmed) {}

    /** Where a node runs. Region and shard are -1 for a node that no fragment needs. */
    public record Node(
            String name, int region, int shard, @Nullable String server) {}

    /**
     * One end of a region.
     *
     * @param kind put, take, push, pop or cell
     * @param node its index in the connector, or -1
     * @param flowed steps that used it since its shard's leader was elected
     * @param refused puts that were refused for their items in that time
     * @param lastRefusal the cause of the last of those
     * @param waiting operations at a port, or items in a buffer
     * @param fullness as in {@link Status.BufferStatus}
     * @param contents as in {@link Inspect.BufferContent}
     */
    public record Flow(
            String kind,
            String name,
            int region,
            int node,
            long flowed,
            long refused,
            @Nullable String lastRefusal,
            long waiting,
            int capacity,
            @Nullable Double fullness,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String contents) {}
}
