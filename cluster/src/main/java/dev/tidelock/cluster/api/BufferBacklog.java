package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A buffer whose items wait, or whose writers are held back. {@code status}, {@code top} and {@code why} list them alike.
 *
 * @param groups that those items are in; null unless it is a join
 * @param oldestMs how long its first item has been ready to leave
 * @param growthPerSecond in items, over the last few seconds; null until its leader has measured that
 * @param limit the one that holds its writers back, if any does
 * @param laggard of a log, the subscriber that is furthest behind, if any is
 */
public record BufferBacklog(
        String buffer,
        long items,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long groups,
        long bytes,
        long oldestMs,
        @Nullable Double growthPerSecond,
        @Nullable Limit limit,
        @JsonInclude(JsonInclude.Include.NON_NULL) LogStatus.@Nullable Subscriber laggard) {

    /** Those at a limit come first, and then the largest. */
    public static final Comparator<BufferBacklog> WORST_FIRST = Top.greatestFirst(BufferBacklog::limit)
            .thenComparing(Top.greatestFirst(BufferBacklog::bytes))
            .thenComparing(BufferBacklog::buffer);

    /** What can hold a buffer's writers back. The later ones concern more than the buffer. */
    public enum Limit {
        PLACES,
        MEMORY,
        MAX_BYTES,
        DISK;

        @JsonValue
        public String word() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }
}
