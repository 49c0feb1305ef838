package dev.tidelock.cluster.catalog;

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
 */
public record Lineage(
        List<String> stranded,
        Map<String, Long> cameOtherwise,
        Map<String, Long> metFewer,
        Map<String, Long> wentElsewhere,
        List<String> formerReaders,
        long dropped) {
    public static final Lineage NONE = new Lineage(List.of(), Map.of(), Map.of(), Map.of(), List.of());

    public Lineage {
        metFewer = Objects.requireNonNullElse(metFewer, Map.of());
    }

    public Lineage(
            List<String> stranded,
            Map<String, Long> cameOtherwise,
            Map<String, Long> metFewer,
            Map<String, Long> wentElsewhere,
            List<String> formerReaders) {
        this(stranded, cameOtherwise, metFewer, wentElsewhere, formerReaders, 0);
    }

    public Lineage withDropped(long items) {
        return new Lineage(stranded, cameOtherwise, metFewer, wentElsewhere, formerReaders, items);
    }
}
