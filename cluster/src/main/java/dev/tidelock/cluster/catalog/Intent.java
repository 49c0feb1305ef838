package dev.tidelock.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Splitter;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.compiler.compare.EditKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a change is made for, and so what becomes of the items that it finds, in place of the rules. It is saved with the new
 * {@link Definition}, so any leader of the catalog can go on with the change.
 */
public sealed interface Intent {
    /** The buffers and cells whose items are dropped. */
    default List<String> drop() {
        return List.of();
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Intent read(StoredIntent stored) {
        return stored.typed();
    }

    @JsonValue
    default StoredIntent stored() {
        return StoredIntent.of(this);
    }

    /**
     * A deploy, with an operator's flags.
     *
     * @param keep buffers and cells whose items are kept though they may end otherwise. {@code OLD=NEW} also says where they go.
     */
    record Flagged(List<String> keep, List<String> drop) implements Intent {
        public static final Flagged NONE = new Flagged(List.of(), List.of());

        /** The buffers and cells that are kept, in the order of their flags. */
        public List<String> kept() {
            return keep.stream().map(entry -> names(entry).getFirst()).toList();
        }

        /** For those that are kept as {@code OLD=NEW}, the one that gets their items. */
        public Map<String, String> namedHeirs() {
            Map<String, String> heirs = new LinkedHashMap<>();
            for (String entry : keep) {
                List<String> names = names(entry);
                if (names.size() > 1
                        && !names.getLast().equals(heirs.computeIfAbsent(names.getFirst(), _ -> names.getLast()))) {
                    throw new ClusterException(
                            ClusterException.Kind.BAD_REQUEST, "--keep names two heirs for " + names.getFirst());
                }
            }
            return heirs;
        }

        private static List<String> names(String entry) {
            return Splitter.on('=').limit(2).splitToList(entry);
        }
    }

    /** A change to the same connector, for a call that takes items out. Its answer commits with it, so a repeat can give that. */
    sealed interface Upkeep extends Intent {
        String callId();

        /** Of the call, before this change. */
        Progress progress();

        /** What is left of it once its change has taken so many out. */
        default Spent after(long dropped) {
            return new Spent(
                    callId(),
                    new Progress(progress().count() + dropped, progress().found()));
        }
    }

    /** Empties one buffer. */
    record Purge(String callId, String buffer) implements Upkeep {
        @Override
        public List<String> drop() {
            return List.of(buffer);
        }

        @Override
        public Progress progress() {
            return Progress.NONE;
        }
    }

    /** Retries or drops a run of dead letters. */
    record Release(String callId, List<Letter> letters, Progress progress) implements Upkeep {}

    /** Only places the connector again, and keeps the answer to the last such call. */
    record Spent(String callId, Progress progress) implements Upkeep {}

    /**
     * A dead letter, by its place in the deployment that is changed.
     *
     * @param origin the end by which it left the buffer or cell to which it goes back, or null if it is dropped
     * @param past the edits that its item may have passed
     */
    record Letter(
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
     * @param count the items or letters that its changes have taken out
     * @param found the ids of the letters that it has come across, with those of the change under way
     */
    record Progress(long count, List<String> found) {
        public static final Progress NONE = new Progress(0, List.of());
    }
}
