package dev.tidelock.cluster.catalog;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The form in which an {@link Intent} is stored. Earlier releases left the last two out.
 *
 * @param purge the id of the call, for any {@link Intent.Upkeep}
 */
public record StoredIntent(
        List<String> keep,
        List<String> drop,
        @Nullable String purge,
        @Nullable List<Intent.Letter> letters,
        Intent.@Nullable Progress progress) {
    static StoredIntent of(Intent intent) {
        return switch (intent) {
            case Intent.Flagged flags ->
                new StoredIntent(flags.keep(), flags.drop(), null, List.of(), Intent.Progress.NONE);
            case Intent.Upkeep upkeep ->
                new StoredIntent(
                        List.of(),
                        upkeep.drop(),
                        upkeep.callId(),
                        upkeep instanceof Intent.Release release ? release.letters() : List.of(),
                        upkeep.progress());
        };
    }

    Intent typed() {
        if (purge == null) {
            return new Intent.Flagged(keep, drop);
        }
        if (!drop.isEmpty()) {
            return new Intent.Purge(purge, drop.getFirst());
        }
        Intent.Progress known = Objects.requireNonNullElse(progress, Intent.Progress.NONE);
        return letters == null || letters.isEmpty()
                ? new Intent.Spent(purge, known)
                : new Intent.Release(purge, letters, known);
    }
}
