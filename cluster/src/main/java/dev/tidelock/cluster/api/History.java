package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import dev.tidelock.model.Operation;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks for a page of the steps that a connector has recorded, oldest first. Times are of RFC 3339, or ages such as {@code 1d}.
 *
 * @param key a number, or a string. One that spells a number stands for both, unless it is in JSON's quotation marks.
 * @param since the first time that is wanted
 * @param until the last
 * @param after the {@code next} of the page before. The pages end with the newest step that there was at the first.
 * @param limit the most steps in the page
 * @param asText as in {@link Inspect}
 */
public record History(
        String connector,
        @Nullable Object key,
        @Nullable String step,
        @Nullable String since,
        @Nullable String until,
        @Nullable String after,
        @Nullable Integer limit,
        boolean asText) {
    public static final int USUAL_STEPS = 1000;
    public static final int MOST_STEPS = 10_000;

    /** Asks for all steps. */
    public History(String connector) {
        this(connector, null, null, null, null, null, null, false);
    }

    public History following(Page page) {
        return new History(connector, key, step, since, until, page.next(), limit, asText);
    }

    /**
     * What a token without an admin right sees: its own clients' operations, at ports that it may use so.
     *
     * @param allows is given a port as {@code CONNECTOR/PORT}
     * @param clients patterns
     * @param puts the patterns behind {@code allows}, for ports that a connector no longer has
     */
    public record Scope(
            BiPredicate<Operation, String> allows, List<String> clients, List<String> puts, List<String> takes) {}

    /** {@code next} is null on the last page. One before that may be empty. */
    public record Page(List<Step> steps, @Nullable String next) {}

    /** One step, with its id as clients see it. */
    public record Step(String step, String at, List<Entry> operations) {}

    /**
     * An operation that a step completed, or an item that it set aside.
     *
     * @param op put, take or aside
     * @param port as {@code CONNECTOR/PORT}, with a partition's own name. For an item that was set aside, its connector's dead-letter port.
     * @param buffer the buffer or cell from which an item was set aside
     * @param value as in {@link Inspect.Item}
     * @param omitted whether the value is left out, since the step's values are too large together
     */
    public record Entry(
            String op,
            String port,
            @Nullable String client,
            @Nullable Long seq,
            @JsonRawValue String value,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String buffer,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean opaque,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean omitted) {}

    /** Drops the steps from before that time. */
    public record Trim(String connector, String before) {}

    /** Names the time that was meant, in RFC 3339. */
    public record Trimmed(String connector, String before) {}
}
