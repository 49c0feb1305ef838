package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks what a port, written {@code CONNECTOR/PORT}, waits for. */
public record Why(String port) {
    /** The one kind of cause that blocks nothing. */
    public static final String OUTSIDE_SITE = "outside-site";

    /** The causes, nearest first; none if an operation at the port can complete. The backlogs are all the connector's.
     * See {@link Status.Reply} for {@code unconfirmed}. */
    public record Reply(String port, List<Cause> causes, List<BufferBacklog> backlogs, boolean unconfirmed) {}

    /**
     * One thing that is missing.
     *
     * @param kind no-put, no-take, earlier-seq, buffer-full, buffer-empty, buffer-unread, in-doubt, over-limit, unreachable, structure,
     *     blocked for a failure in which no item is shown to be at fault, suspect for each item of that,
     *     incomplete if there was no time to follow every buffer, or hidden if the token does not cover it
     * @param name of the port, buffer, cell or shard
     * @param server where the cause lies
     * @param client whose request it is about, if one's
     */
    public record Cause(
            String kind,
            String name,
            @Nullable String server,
            String text,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String client) {
        public Cause(String kind, String name, @Nullable String server, String text) {
            this(kind, name, server, text, null);
        }
    }
}
