package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import dev.tidelock.engine.Admin.Bookmark;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Lists what a connector holds.
 *
 * @param limit the most items to show of each buffer; 0 for the default
 * @param asText gives each value as a string with its JSON text, which no parser on the way can alter
 * @param key if not null, only what buffers with keys hold for this key is listed, and what logs hold from this offset on. It is read as JSON if it is a number or has quotation marks.
 * @param after the {@code next} of the last reply for that key
 */
public record Inspect(
        String connector,
        int limit,
        boolean asText,
        @Nullable String key,
        @Nullable Rest after) {
    public Inspect(String connector, int limit, boolean asText) {
        this(connector, limit, asText, null, null);
    }

    /** Where the search for a key goes on in long backlogs. */
    public record Rest(String deployment, Map<String, Bookmark> byBuffer) {}

    /**
     * See {@link Status.Reply} for {@code unconfirmed}.
     *
     * @param cells those that hold something other than their initial content
     * @param closedPorts the clients that have outcomes at ports that no longer run, each named as {@code CONNECTOR/PORT}. The first
     *     partition that runs also lists those of the partitions that do not.
     * @param unreachable in words, the parts that did not answer. Their ports and cells are left out.
     */
    public record Reply(
            String connector,
            List<BufferContent> buffers,
            List<BufferContent> cells,
            BufferContent deadLetters,
            List<PortClients> ports,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<PortClients> closedPorts,
            List<String> unreachable,
            boolean unconfirmed,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Rest next,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long historyBytes) {
        public Reply {
            closedPorts = Objects.requireNonNullElse(closedPorts, List.of());
        }
    }

    /**
     * A buffer and its oldest items.
     *
     * @param fill null if a shard that may hold some did not answer
     * @param itemsInGroups null unless it is a join, whose {@code fill} counts groups
     * @param contents of a keyed buffer, counted by their states, such as "2 due, 5 not due yet"
     * @param searched null unless a key was asked for. Only buffers with keys are searched, and only while the reply has room.
     */
    public record BufferContent(
            String name,
            @Nullable Long fill,
            int capacity,
            List<Item> items,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long itemsInGroups,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Boolean searched,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            LogStatus log,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String contents) {}

    /** {@code value} is JSON text, and is written as it stands. Opaque bytes are {@code {"base64": "…"}}. */
    public record Item(
            @JsonRawValue String value,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean opaque) {}

    /** The clients that a port remembers. */
    public record PortClients(String name, String operation, List<Client> clients) {}

    /**
     * Outcomes are kept for {@code done < seq < nextSeq}.
     *
     * @param missingSeq the operation that has not arrived although later ones wait for it, or 0
     */
    public record Client(String client, long done, long nextSeq, int waiting, long missingSeq, long keptBytes) {}
}
