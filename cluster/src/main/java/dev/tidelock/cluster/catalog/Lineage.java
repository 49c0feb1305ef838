package dev.tidelock.cluster.catalog;

import dev.tidelock.model.Buffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What a connector cannot tell about the items that a change has handed to it. The maps name the buffers and cells that
 * got such items: a cell with the fingerprint of that content, and a buffer with the number of the first item after them.
 *
 * @param stranded the buffers and cells that no put can reach, but acknowledged items can
 * @param cameOtherwise items that have passed other expressions than this connector has before their place
 * @param metFewer items that have not met an expression which this connector has beside the way to their place
 * @param wentElsewhere items that one of {@code formerReaders} may have had already
 * @param formerReaders take ports that are gone, or have lost a writer
 * @param dropped how many items the change dropped, or took from the dead letters, as its {@link Overrides} said
 * @param renames of all changes since the connector last had no dead letters, oldest first
 */
public record Lineage(
        List<String> stranded,
        Map<String, Long> cameOtherwise,
        Map<String, Long> metFewer,
        Map<String, Long> wentElsewhere,
        List<String> formerReaders,
        long dropped,
        List<Rename> renames) {
    public static final Lineage NONE = new Lineage(List.of(), Map.of(), Map.of(), Map.of(), List.of());

    /** By their names in that deployment, the buffers and cells whose heirs have another. */
    public record Rename(long deployment, Map<String, String> heirs) {}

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
        this(stranded, cameOtherwise, metFewer, wentElsewhere, formerReaders, 0, List.of());
    }

    public Lineage with(long droppedItems, List<Rename> allRenames) {
        return new Lineage(stranded, cameOtherwise, metFewer, wentElsewhere, formerReaders, droppedItems, allRenames);
    }

    /** What an end of that deployment is called now, for a dead letter that came from it. */
    public String heirOf(String end, long deployment) {
        String name = end;
        for (Rename rename : renames) {
            if (rename.deployment() >= deployment) {
                String holder = rename.heirs().containsKey(name) ? name : Buffer.nameAt(name);
                name = rename.heirs().getOrDefault(holder, holder) + name.substring(holder.length());
            }
        }
        return name;
    }
}
