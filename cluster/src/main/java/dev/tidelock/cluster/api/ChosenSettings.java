package dev.tidelock.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Strings;
import dev.tidelock.model.Partitioning;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Settings;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Settings} that a deploy names. Each that is null stays as it runs, or else has its default.
 *
 * @param maxBytes {@link #NONE} for no limit
 * @param partitioning only the catalog's leader sets it
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ChosenSettings(
        @Nullable Long patienceMs,
        @Nullable Long maxBytes,
        @Nullable Partitioning partitioning,
        @Nullable History history) {
    public static final long NONE = 0;

    /**
     * As in {@link Recording}.
     *
     * @param keepMs {@link #NONE} to record no more steps
     * @param key empty for none
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record History(
            @Nullable Long keepMs,
            @Nullable String key,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
            List<String> resultPorts) {}

    /** Throws {@link IllegalArgumentException} for a value that is out of range. */
    public ChosenSettings {
        var _ = Settings.orDefaults(patienceMs, Objects.equals(maxBytes, NONE) ? null : maxBytes);
        if (history != null) {
            Long keepMs = history.keepMs();
            var _ = new Recording(keepMs == null || keepMs == NONE ? 1 : keepMs, Strings.emptyToNull(history.key()));
        }
    }

    /** Names those that it has. Release 0.6.0 reads it as the same settings. */
    public static ChosenSettings of(Settings settings) {
        Recording recording = settings.history();
        return new ChosenSettings(
                settings.patienceMs(),
                settings.maxBytes(),
                settings.partitioning(),
                recording == null ? null : new History(recording.keepMs(), recording.key(), recording.resultPorts()));
    }

    /** What it makes of those that run. A key for a history that has no time is left out. */
    public Settings over(Settings running) {
        Long limit = maxBytes == null ? running.maxBytes() : maxBytes;
        return new Settings(
                Objects.requireNonNullElse(patienceMs, running.patienceMs()),
                Objects.equals(limit, NONE) ? null : limit,
                partitioning,
                recordingOver(running.history()));
    }

    public boolean namesHistoryKey() {
        return history != null && !Strings.isNullOrEmpty(history.key());
    }

    private @Nullable Recording recordingOver(@Nullable Recording running) {
        if (history == null) {
            return running;
        }
        long keepMs = Objects.requireNonNullElse(history.keepMs(), running == null ? NONE : running.keepMs());
        String key = history.key() == null && running != null ? running.key() : Strings.emptyToNull(history.key());
        return keepMs == NONE
                ? null
                : new Recording(keepMs, key, Objects.requireNonNullElse(history.resultPorts(), List.of()));
    }
}
