package dev.tidelock.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a deploy chooses for a connector, besides its channels and their places. Every {@link Part} has a copy.
 *
 * @param patienceMs the longest that ends are kept from younger steps, for a request whose partners never wait together.
 *     0 turns that off.
 * @param maxBytes its writers wait once the items in its buffers come to this. Null is no limit.
 * @param partitioning null unless it is a partition. The catalog's leader sets it, and no digest covers it.
 * @param history null unless it records its steps
 */
public record Settings(
        long patienceMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long maxBytes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Partitioning partitioning,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Recording history) {
    private static final long MOST_PATIENCE_MS = 60_000;

    public static final Settings DEFAULT = new Settings(1000, null);

    public Settings {
        if (patienceMs < 0 || patienceMs > MOST_PATIENCE_MS) {
            throw new IllegalArgumentException(
                    "the patience must be from 0 to %d ms, not %d".formatted(MOST_PATIENCE_MS, patienceMs));
        }
        if (maxBytes != null && maxBytes <= 0) {
            throw new IllegalArgumentException(
                    "the most bytes must be above 0, not " + maxBytes + "; leave it out for no limit");
        }
    }

    public Settings(long patienceMs, @Nullable Long maxBytes) {
        this(patienceMs, maxBytes, null, null);
    }

    @JsonCreator
    static Settings read(
            @JsonProperty("patienceMs") @Nullable Long patienceMs,
            @JsonProperty("maxBytes") @Nullable Long maxBytes,
            @JsonProperty("partitioning") @Nullable Partitioning partitioning,
            @JsonProperty("history") @Nullable Recording history) {
        return orDefaults(patienceMs, maxBytes).with(partitioning).withHistory(history);
    }

    public static Settings orDefaults(@Nullable Long patienceMs, @Nullable Long maxBytes) {
        return new Settings(Objects.requireNonNullElse(patienceMs, DEFAULT.patienceMs), maxBytes);
    }

    public Settings withPatienceMs(long millis) {
        return new Settings(millis, maxBytes, partitioning, history);
    }

    public Settings withMaxBytes(long bytes) {
        return new Settings(patienceMs, bytes, partitioning, history);
    }

    public Settings with(@Nullable Partitioning divided) {
        return new Settings(patienceMs, maxBytes, divided, history);
    }

    public Settings withHistory(@Nullable Recording recording) {
        return new Settings(patienceMs, maxBytes, partitioning, recording);
    }

    /** Those that differ from the defaults, in words. Stored digests cover them, so the wording must stay. */
    public List<String> chosen() {
        List<String> chosen = new ArrayList<>();
        if (patienceMs != DEFAULT.patienceMs) {
            chosen.add("patience " + patienceMs + "ms");
        }
        if (maxBytes != null) {
            chosen.add("max-bytes " + maxBytes);
        }
        if (history != null) {
            chosen.add("history " + history.keepMs() + "ms");
            if (history.key() != null) {
                chosen.add("history-key " + history.key());
            }
        }
        return chosen;
    }
}
