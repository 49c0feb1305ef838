package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads, a page at a time, the outcomes that a client has left at a port that no longer runs, or at a partition that is gone.
 *
 * @param port {@code CONNECTOR/PORT}, which covers all partitions, or that of one
 * @param after the {@code last} of the reply before
 * @param done whether to say done for the outcomes up to {@code after}
 */
public record Collect(String port, String client, @Nullable Place after, boolean done) {
    /** An outcome, at a {@code port} that names its partition. The operation is {@code put} or {@code take}. */
    public record Place(String port, String operation, long seq) {}

    /** A completed take. Its value is JSON text, or else opaque bytes as {@code {"base64": "…"}}. */
    public record Take(long seq, String step, String value, boolean opaque) {}

    /**
     * The next page, which is from one partition.
     *
     * @param outcomes how many it covers, with refusals and puts
     * @param last null if there are no more
     */
    public record Reply(
            List<Take> takes,
            long outcomes,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Place last) {
        public static final Reply END = new Reply(List.of(), 0, null);
    }
}
