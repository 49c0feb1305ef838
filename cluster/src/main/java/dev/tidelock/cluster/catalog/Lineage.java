package dev.tidelock.cluster.catalog;

import dev.tidelock.model.Buffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a connector cannot tell about the items that a change has handed to it. The maps name the buffers and cells that
 * got such items: a cell with the fingerprint of that content, and a buffer with the number of the first item after them.
 *
 * @param stranded the buffers and cells that no put can reach, but acknowledged items can
 * @param cameOtherwise items that have passed other expressions than this connector has before their place
 * @param metFewer items for which anything else was different on the way to their place, or beside it
 * @param wentElsewhere items that one of {@code formerReaders}, or a branch that was edited since, may have had already
 * @param formerReaders take ports that are gone, or have lost a writer
 * @param dropped how many items the change dropped, or took from the dead letters, as its {@link Overrides} said
 * @param renames of all changes since the connector last had no dead letters, oldest first
 * @param tracedSince the deployment since which {@code renames} also says what is gone. Release 0.4 left that out
 */
public record Lineage(
        List<String> stranded,
        Map<String, Long> cameOtherwise,
        Map<String, Long> metFewer,
        Map<String, Long> wentElsewhere,
        List<String> formerReaders,
        long dropped,
        List<Rename> renames,
        @Nullable Long tracedSince) {
    /** As an heir. No buffer or cell has this name. */
    public static final String GONE = "";

    public static final Lineage NONE = new Lineage(List.of(), Map.of(), Map.of(), Map.of(), List.of());

    /** By their names in that deployment, the buffers and cells whose heirs have another, or are {@link #GONE}.
     *
     * @param editBehind those whose letters may have passed an edit, of this change or an earlier one
     * @param editAhead those to which a letter that has passed an earlier edit cannot go back
     */
    public record Rename(long deployment, Map<String, String> heirs, List<String> editBehind, List<String> editAhead) {
        public Rename {
            editBehind = Objects.requireNonNullElse(editBehind, List.of());
            editAhead = Objects.requireNonNullElse(editAhead, List.of());
        }
    }

    public Lineage {
        renames = Objects.requireNonNullElse(renames, List.of());
        metFewer = Objects.requireNonNullElse(metFewer, Map.of());
    }

    public Lineage(
            List<String> stranded,
            Map<String, Long> cameOtherwise,
            Map<String, Long> metFewer,
            Map<String, Long> wentElsewhere,
            List<String> formerReaders) {
        this(stranded, cameOtherwise, metFewer, wentElsewhere, formerReaders, 0, List.of(), null);
    }

    public Lineage with(long droppedItems, List<Rename> allRenames, @Nullable Long since) {
        return new Lineage(
                stranded, cameOtherwise, metFewer, wentElsewhere, formerReaders, droppedItems, allRenames, since);
    }

    /** What an end of that deployment is called in the running one, or null if a dead letter has no known way back to it. */
    public @Nullable String heirOf(String end, long deployment, long running) {
        if (deployment < Objects.requireNonNullElse(tracedSince, running)) {
            return null;
        }
        // A cell is named after its channel, as in "a->b:$m", and has no other end.
        String holder = end.contains(":$") ? end : Buffer.nameAt(end);
        String side = end.substring(holder.length());
        boolean passedEdit = false;
        for (Rename rename : renames) {
            if (rename.deployment() >= deployment) {
                String heir = rename.heirs().getOrDefault(holder, holder);
                if (heir.equals(GONE) || (passedEdit && rename.editAhead().contains(holder))) {
                    return null;
                }
                passedEdit |= rename.editBehind().contains(holder);
                holder = heir;
            }
        }
        return holder + side;
    }

    /** By their present names, the buffers and cells whose dead letters may have passed an edit. */
    public Set<String> withLettersPastEdits() {
        Set<String> names = new HashSet<>();
        for (Rename rename : renames) {
            names.addAll(rename.editBehind());
            names = names.stream()
                    .map(name -> rename.heirs().getOrDefault(name, name))
                    .collect(Collectors.toCollection(HashSet::new));
        }
        return names;
    }
}
