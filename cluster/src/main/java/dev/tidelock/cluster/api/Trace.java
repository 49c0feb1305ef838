package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows a connector's steps. */
public record Trace(String connector) {
    /**
     * A saved step.
     *
     * @param step its id, as clients see it
     * @param skipped steps before this one that were left out, because they came too fast or before their leader was asked
     * @param partition the one that took it, if the trace named a connector with several
     * @param at its time of day; null from release 0.5.0
     */
    public record Step(
            String step,
            boolean negotiated,
            String server,
            List<Use> uses,
            long skipped,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Integer partition,

            @Nullable String at) {
        public Step afterSkipping(long count) {
            return new Step(step, negotiated, server, uses, count, partition, at);
        }

        public Step in(int index) {
            return new Step(step, negotiated, server, uses, skipped, index, at);
        }
    }

    /**
     * An end that the step used.
     *
     * @param kind put, take, push, pop or cell
     * @param value the item's text, cut short if it is long
     * @param client at a port, unless release 0.5.0 runs it
     */
    public record Use(
            String kind,
            String name,
            @Nullable String value,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String client,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long seq) {}
}
