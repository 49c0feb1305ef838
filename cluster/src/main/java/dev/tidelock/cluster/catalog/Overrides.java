package dev.tidelock.cluster.catalog;

import com.google.common.base.Splitter;
import dev.tidelock.compiler.compare.EditKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an operator has decided about the items that a change finds, in place of the rules. It is saved with the new
 * {@link Definition}, so any leader of the catalog can go on with the change.
 *
 * @param keep buffers and cells whose items are kept though they may end otherwise. {@code OLD=NEW} also says where they go.
 * @param drop those whose items are dropped
 * @param purge the id of the call, if the change is made only to drop them, or for the letters
 * @param letters the dead letters that leave
 * @param progress of that call. It commits with the change, so a repeat can give the whole answer.
 */
public record Overrides(
        List<String> keep, List<String> drop, @Nullable String purge, List<Letter> letters, Progress progress) {
    public static final Overrides NONE = new Overrides(List.of(), List.of(), null);

    /**
     * A dead letter, by its place in the deployment that is changed.
     *
     * @param origin the end by which it left the buffer or cell to which it goes back, or null if it is dropped
     * @param past the edits that its item may have passed
     */
    public record Letter(
            long deployment,
            String buffer,
            long number,
            @Nullable String origin,
            Set<EditKind> past) {
        public Letter {
            past = Objects.requireNonNullElse(past, Set.of());
        }

        public Letter(long deployment, String buffer, long number, @Nullable String origin) {
            this(deployment, buffer, number, origin, Set.of());
        }
    }

    /**
     * How far a call has got.
     *
     * @param count the items or letters that its changes before this one took out
     * @param found the ids of the letters that it has come across, with this change's
     */
    public record Progress(long count, List<String> found) {
        public static final Progress NONE = new Progress(0, List.of());
    }

    public Overrides {
        progress = Objects.requireNonNullElse(progress, Progress.NONE);
        letters = Objects.requireNonNullElse(letters, List.of());
    }

    public Overrides(List<String> keep, List<String> drop, @Nullable String purge) {
        this(keep, drop, purge, List.of(), Progress.NONE);
    }

    /** What is left of these once their change has dropped so many: only the answer to their call. */
    public Overrides spent(long dropped) {
        return purge == null
                ? NONE
                : new Overrides(
                        List.of(),
                        List.of(),
                        purge,
                        List.of(),
                        new Progress(progress.count() + dropped, progress.found()));
    }

    /** The buffers and cells that are kept, in the order of their flags. */
    public List<String> kept() {
        return keep.stream().map(entry -> names(entry).getFirst()).toList();
    }

    /** For those that are kept as {@code OLD=NEW}, the one that gets their items. */
    public Map<String, String> namedHeirs() {
        Map<String, String> heirs = new LinkedHashMap<>();
        for (String entry : keep) {
            List<String> names = names(entry);
            if (names.size() > 1) {
                heirs.put(names.getFirst(), names.getLast());
            }
        }
        return heirs;
    }

    private static List<String> names(String entry) {
        return Splitter.on('=').limit(2).splitToList(entry);
    }
}
