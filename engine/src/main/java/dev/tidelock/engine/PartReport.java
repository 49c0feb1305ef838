package dev.tidelock.engine;

import dev.tidelock.model.End;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One part as its leader sees it.
 *
 * @param drained frozen, with no round unfinished and no item on its way to another shard
 * @param outOfStep a buffer's halves disagree about what was saved. If that lasts, one of their shards has lost records.
 * @param inDoubt prepared rounds that wait for their decision
 * @param steps those decided here since the term began
 */
public record PartReport(
        String connector,
        long deployment,
        boolean frozen,
        boolean drained,
        boolean outOfStep,
        int inDoubt,
        long steps,
        List<EndReport> ends) {
    /**
     * One end.
     *
     * @param flowed steps that used it since the term began
     * @param flowedBytes of the values in those uses
     * @param waiting operations at a port, items in a buffer as this end knows them, or 1 for a cell whose content is
     *     not its initial one
     * @param heldBytes of the items in a buffer as this end knows them
     * @param capacity of a buffer; otherwise 0
     * @param overLimit whether it holds as many bytes as it may
     * @param nextItem for a half of a split buffer, the number of the next item that it will store; both count alike
     * @param clients of a port
     */
    public record EndReport(
            int region,
            End.Kind kind,
            String name,
            long flowed,
            long flowedBytes,
            long waiting,
            long heldBytes,
            int capacity,
            boolean overLimit,
            @Nullable Long nextItem,
            List<ClientReport> clients) {}

    /**
     * Outcomes are kept for {@code done < seq < nextSeq}.
     *
     * @param missingSeq the operation that has not arrived although later ones wait for it, or 0
     */
    public record ClientReport(String client, long done, long nextSeq, int waiting, long missingSeq, long keptBytes) {}
}
