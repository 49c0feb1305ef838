package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests about a connector's dead letters. */
public final class Dead {
    private Dead() {}

    /**
     * Lists about a megabyte of them.
     *
     * @param after the {@code next} of the page before
     * @param asText as in {@link Inspect}
     */
    public record Listing(String connector, @Nullable String after, boolean asText) {}

    /** {@code next} is null on the last page. */
    public record Page(List<Letter> letters, @Nullable String next) {}

    /**
     * The cause is null in the letters of earlier releases.
     *
     * @param value as in {@link Inspect.Item}
     * @param omitted whether the value is too large for this server's heap to list
     */
    public record Letter(
            String id,
            @JsonRawValue String value,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean opaque,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean omitted,
            @Nullable String buffer,
            @Nullable String expression,
            @Nullable String error,
            @Nullable String at) {}

    /** The letters to retry or to drop. */
    public record Choice(String connector, List<String> ids) {}

    /**
     * What became of them. Any others were taken from their port meanwhile.
     *
     * @param done how many were retried or dropped
     * @param stayed how many could not go back
     * @param unknown the ids that no letter has
     */
    public record Outcome(long done, long stayed, List<String> unknown) {}
}
