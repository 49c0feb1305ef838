package dev.tidelock.cluster.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows a connector's steps. */
public record Trace(String connector) {
    /**
     * A saved step.
     *
     * @param step its id, as clients see it
     * @param skipped steps before this one that were left out, because they came too fast or before their leader was asked
     */
    public record Step(String step, boolean negotiated, String server, List<Use> uses, long skipped) {}

    /**
     * An end that the step used.
     *
     * @param kind put, take, push, pop or cell
     * @param value the item's text, cut short if it is long
     */
    public record Use(String kind, String name, @Nullable String value) {}
}
