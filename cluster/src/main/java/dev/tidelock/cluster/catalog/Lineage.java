package dev.tidelock.cluster.catalog;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tidelock.compiler.compare.EditKind;
import dev.tidelock.compiler.compare.Position;
import dev.tidelock.model.Buffer;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a connector cannot tell about the items that a change has handed to it. Its <i>marks</i> name the buffers and cells that
 * got items with an edit behind them: a cell with the fingerprint of that content, and a buffer with the number of the first
 * item after them. Release 0.4 knows the marks of three kinds of edit, so those have fields of their own.
 *
 * @param stranded the buffers and cells that no put can reach, but acknowledged items can
 * @param formerReaders take ports that have left a running total
 * @param suspects by the end at which a letter would leave. Null if release 0.4 wrote this
 * @param dropped how many items the change dropped, or took from the dead letters, as its {@link Intent} said
 * @param renames of all changes since the connector last had no dead letters, oldest first
 * @param tracedSince the deployment since which {@code renames} also says what is gone. Release 0.4 left that out
 */
public record Lineage(
        List<String> stranded,
        Map<String, Long> cameOtherwise,
        Map<String, Long> metFewer,
        Map<String, Long> wentElsewhere,
        Map<EditKind, Map<String, Long>> otherMarks,
        List<String> formerReaders,
        @Nullable Map<String, Suspects> suspects,
        long dropped,
        List<Rename> renames,
        @Nullable Long tracedSince) {
    /** As an heir. No buffer or cell has this name. */
    public static final String GONE = "";

    public static final Lineage NONE = of(List.of(), Map.of(), List.of(), null);

    /** The items that leave a buffer or cell with numbers below {@code until} may have passed these edits. */
    public record Suspects(Set<EditKind> past, long until) {
        public static final long FOR_EVER = Long.MAX_VALUE;

        static final Suspects NONE = new Suspects(Set.of(), FOR_EVER);

        /** The number is null if it is not known. */
        Set<EditKind> pastOf(@Nullable Long number) {
            return number == null || number < until ? past : Set.of();
        }
    }

    /**
     * What a change means for dead letters, by the names that their buffers and cells had in the deployment that it ended.
     *
     * @param heirs those that have another name, or are {@link #GONE}
     * @param suspects of that deployment
     */
    public record Rename(
            long deployment,
            Map<String, String> heirs,
            Map<String, Position> positions,
            Map<String, Suspects> suspects) {
        public Rename {
            positions = Objects.requireNonNullElse(positions, Map.of());
            suspects = Objects.requireNonNullElse(suspects, Map.of());
        }
    }

    /** The end by which a dead letter goes back, and the edits that its item may have passed. */
    public record WayBack(String end, Set<EditKind> past) {}

    public Lineage {
        renames = Objects.requireNonNullElse(renames, List.of());
        metFewer = Objects.requireNonNullElse(metFewer, Map.of());
        otherMarks = Objects.requireNonNullElse(otherMarks, Map.of());
    }

    public static Lineage of(
            List<String> stranded,
            Map<EditKind, Map<String, Long>> marks,
            List<String> formerReaders,
            @Nullable Map<String, Suspects> suspects) {
        Map<EditKind, Map<String, Long>> others = new EnumMap<>(EditKind.class);
        others.putAll(Maps.filterValues(marks, holders -> !holders.isEmpty()));
        others.keySet().removeAll(Set.of(EditKind.OTHER, EditKind.NEW_CHECK, EditKind.LOST_READER));
        return new Lineage(
                stranded,
                marks.getOrDefault(EditKind.OTHER, Map.of()),
                marks.getOrDefault(EditKind.NEW_CHECK, Map.of()),
                marks.getOrDefault(EditKind.LOST_READER, Map.of()),
                others,
                formerReaders,
                suspects,
                0,
                List.of(),
                null);
    }

    public Lineage with(long droppedItems, List<Rename> allRenames, @Nullable Long since) {
        return new Lineage(
                stranded,
                cameOtherwise,
                metFewer,
                wentElsewhere,
                otherMarks,
                formerReaders,
                suspects,
                droppedItems,
                allRenames,
                since);
    }

    public Lineage alsoStranded(Set<String> more) {
        List<String> all = Stream.concat(stranded.stream(), more.stream())
                .distinct()
                .sorted()
                .toList();
        return of(all, marks(), formerReaders, suspects).with(dropped, renames, tracedSince);
    }

    /** For the kinds that have any. */
    public Map<EditKind, Map<String, Long>> marks() {
        Map<EditKind, Map<String, Long>> marks = new EnumMap<>(Map.of(
                EditKind.OTHER, cameOtherwise, EditKind.NEW_CHECK, metFewer, EditKind.LOST_READER, wentElsewhere));
        marks.putAll(otherMarks);
        marks.values().removeIf(Map::isEmpty);
        return marks;
    }

    public Suspects suspectsIn(String holder) {
        return suspects == null
                ? new Suspects(marks().keySet(), Suspects.FOR_EVER)
                : suspects.getOrDefault(holder, Suspects.NONE);
    }

    /**
     * For a letter that left an end of that deployment. Empty if an item that had stayed there would not have been carried to
     * the running one, or if that is not known.
     *
     * @param number its item's in that buffer, if that is known
     */
    public Optional<WayBack> wayBack(String end, long deployment, @Nullable Long number, long running) {
        if (deployment < Objects.requireNonNullElse(tracedSince, running)) {
            return Optional.empty();
        }
        // A cell is named after its channel, as in "a->b:$m", and has no other end.
        String holder = end.contains(":$") ? end : Buffer.nameAt(end);
        String side = end.substring(holder.length());
        Set<EditKind> past = deployment == running ? suspectsIn(holder).pastOf(number) : Set.of();
        for (Rename rename : renames) {
            if (rename.deployment() == deployment) {
                past = ofLetter(
                        past,
                        rename.suspects().getOrDefault(holder, Suspects.NONE).pastOf(number));
            }
            if (rename.deployment() >= deployment) {
                Position position = rename.positions().getOrDefault(holder, Position.APART);
                holder = rename.heirs().getOrDefault(holder, holder);
                if (holder.equals(GONE) || position.isPartway(past)) {
                    return Optional.empty();
                }
                past = ofLetter(past, position.behind());
            }
        }
        return Optional.of(new WayBack(holder + side, past));
    }

    /** By the present name of each buffer and cell, all that its letters of earlier deployments may have passed. */
    public Map<String, Set<EditKind>> pastsOfLetters() {
        Map<String, Set<EditKind>> pasts = new HashMap<>();
        for (Rename rename : renames) {
            Map<String, Set<EditKind>> before = new HashMap<>(pasts);
            rename.suspects().forEach((name, own) -> before.merge(name, own.past(), Lineage::ofLetter));
            rename.positions().forEach((name, own) -> before.merge(name, own.behind(), Lineage::ofLetter));
            pasts.clear();
            before.forEach((name, past) ->
                    pasts.merge(rename.heirs().getOrDefault(name, name), ofLetter(past, Set.of()), Lineage::ofLetter));
        }
        return pasts;
    }

    /** Both together. A letter is on its way to no reader, so nothing is taken from it if it misses a new one. */
    public static Set<EditKind> ofLetter(Set<EditKind> past, Set<EditKind> more) {
        Set<EditKind> all = Sets.newEnumSet(Sets.union(past, more), EditKind.class);
        all.removeAll(EnumSet.of(EditKind.NEW_READER, EditKind.NEW_CHECK));
        return all;
    }
}
