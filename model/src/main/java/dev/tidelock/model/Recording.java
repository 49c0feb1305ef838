package dev.tidelock.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.tidelock.keys.KeyPath;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How a connector keeps the history of its steps. It needs level 3.
 *
 * @param keepMs a step is kept at least so long
 * @param key the dotted paths, with commas between them, at which values have the keys that steps are found by
 * @param resultPorts the put ports that lead only to a {@code result}, and so stay open at the connector's limit. The server that
 *     gets the deploy sets them, and no digest covers them.
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Recording(long keepMs, @Nullable String key, List<String> resultPorts) {
    private static final long MOST_DAYS = 36_500;
    private static final int KEY_LENGTH = 256;

    public Recording {
        if (keepMs <= 0 || keepMs > TimeUnit.DAYS.toMillis(MOST_DAYS)) {
            throw new IllegalArgumentException(
                    "a history is kept for 1 ms to %d days, not %d ms".formatted(MOST_DAYS, keepMs));
        }
        if (key != null
                && (key.length() > KEY_LENGTH || CharMatcher.javaIsoControl().matchesAnyOf(key))) {
            throw new IllegalArgumentException(
                    "a history's key has at most " + KEY_LENGTH + " characters, and no control character");
        }
        var _ = paths(key);
        resultPorts = resultPorts == null ? List.of() : List.copyOf(resultPorts);
    }

    public Recording(long keepMs, @Nullable String key) {
        this(keepMs, key, List.of());
    }

    /** Of a {@link #key}. */
    public static List<KeyPath> paths(@Nullable String key) {
        return key == null ? List.of() : fields(key).stream().map(KeyPath::of).toList();
    }

    /** Of a {@link #key}, without the spaces around them. */
    public static List<String> fields(String key) {
        return Splitter.on(',').trimResults().splitToList(key);
    }
}
