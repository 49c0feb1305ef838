package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;

/** Drops the items of one buffer of a running connector. */
public record Purge(String connector, String buffer) {
    /**
     * So many items were dropped.
     *
     * @param refusals why some partitions have kept theirs
     */
    public record Reply(
            String connector,
            String buffer,
            long dropped,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> refusals) {
        public Reply {
            refusals = Objects.requireNonNullElse(refusals, List.of());
        }

        public Reply(String connector, String buffer, long dropped) {
            this(connector, buffer, dropped, List.of());
        }
    }
}
