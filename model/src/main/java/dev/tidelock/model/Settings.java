package dev.tidelock.model;

import com.fasterxml.jackson.annotation.JsonCreator;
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
 */
public record Settings(long patienceMs) {
    private static final long MOST_PATIENCE_MS = 60_000;

    public static final Settings DEFAULT = new Settings(1000);

    public Settings {
        if (patienceMs < 0 || patienceMs > MOST_PATIENCE_MS) {
            throw new IllegalArgumentException(
                    "the patience must be from 0 to %d ms, not %d".formatted(MOST_PATIENCE_MS, patienceMs));
        }
    }

    @JsonCreator
    public static Settings orDefaults(@JsonProperty("patienceMs") @Nullable Long patienceMs) {
        return new Settings(Objects.requireNonNullElse(patienceMs, DEFAULT.patienceMs));
    }

    public Settings withPatienceMs(long millis) {
        return new Settings(millis);
    }

    /** Those that differ from the defaults, in words. Stored digests cover them, so the wording must stay. */
    public List<String> chosen() {
        List<String> chosen = new ArrayList<>();
        if (patienceMs != DEFAULT.patienceMs) {
            chosen.add("patience " + patienceMs + "ms");
        }
        return chosen;
    }
}
