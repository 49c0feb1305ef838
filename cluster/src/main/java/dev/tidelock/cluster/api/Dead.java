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
     * @param partition the one that has it, if the listing named a connector with several
     */
    public record Letter(
            String id,
            @JsonRawValue String value,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean opaque,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean omitted,
            @Nullable String buffer,
            @Nullable String expression,
            @Nullable String error,
            @Nullable String at,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Integer partition) {
        public Letter in(int index) {
            return new Letter(id, value, opaque, omitted, buffer, expression, error, at, index);
        }
    }

    /**
     * Asks for the first item of a buffer, or a cell's.
     *
     * @param buffer a buffer, an output of a keyed one, or a cell
     * @param asText as in {@link Inspect}
     */
    public record Look(String connector, String buffer, boolean asText) {}

    /**
     * That item.
     *
     * @param buffer the output, if a keyed buffer was named
     * @param item its id, which no later item has. A change of the connector gives it another.
     * @param omitted whether the value is too large to show
     */
    public record First(
            String buffer,
            String item,
            @JsonRawValue String value,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean opaque,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean omitted) {}

    /** Sets aside the item that has this id of a {@link First}, if it is still the first. */
    public record Addition(String connector, String buffer, String item) {}

    /** The item is a dead letter, by this call or by an earlier one. */
    public record Added(String buffer, String item) {}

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
